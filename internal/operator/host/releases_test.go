package host

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestReleaseIsComparedByHashWithinAPlatformAndByVersionAcross(t *testing.T) {
	describe := func(hash byte, platform, version string) Description {
		return Description{Releases: []Release{{Name: "v2", SHA256: chain.Hash{hash}, Platform: platform, Version: version}}}
	}
	common, failures := CheckRelease(map[string]Description{
		"a": describe(1, "linux/amd64", "v2"), "b": describe(1, "linux/amd64", "v2"), "arm": describe(2, "linux/arm64", "v2"), "load": {LoadOnly: true},
		"other-hash": describe(3, "linux/amd64", "v2"), "other-version": describe(4, "darwin/arm64", "v3"), "old-agent": describe(0, "", ""), "missing": {},
	}, "v2")
	require.Equal(t, chain.Hash{1}, common.SHA256)
	require.Equal(t, []string{"missing", "old-agent", "other-hash", "other-version"}, slices.Sorted(maps.Keys(failures)))
}
