package host

import (
	"crypto/ed25519"
	"crypto/sha256"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostStoresAndRunsOnlyWhatItsReleaseKeyHasSigned(t *testing.T) {
	key, otherKey := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed([]byte(strings.Repeat("1", 32)))
	markerPath := t.TempDir() + "/has-run"
	program := "#!/bin/sh\ntouch " + markerPath + "\necho '{\"program\": \"snownet\", \"version\": \"v2\"}'\n"
	signed := SignRelease(key, "v2", sha256.Sum256([]byte(program)))
	renamed := signed
	renamed.Name = "v3"
	local := NewLocal(Options{RootDirectory: t.TempDir(), ReleaseKey: key.Public().(ed25519.PublicKey)})
	write := func(file File, contents string) error {
		return local.WriteFile(t.Context(), file, strings.NewReader(contents))
	}

	require.ErrorContains(t, NewLocal(Options{RootDirectory: t.TempDir()}).WriteFile(t.Context(), signed, strings.NewReader(program)), "--release-key")
	require.ErrorContains(t, write(SignRelease(otherKey, "v2", signed.Hash), program), "not signed")
	require.ErrorContains(t, write(renamed, program), "not signed")
	require.ErrorContains(t, write(SignRelease(key, "../v2", signed.Hash), program), "release name")
	require.ErrorContains(t, write(signed, program+"\n"), "has hash")
	require.NoFileExists(t, markerPath)
	require.ErrorContains(t, write(SignRelease(key, "v2", sha256.Sum256([]byte("text"))), "text"), "not a snownet binary")
	entries, err := os.ReadDir(local.getPath(releasesDirectoryName))
	require.NoError(t, err)
	require.Empty(t, entries)

	require.NoError(t, write(signed, program))
	require.NoError(t, write(signed, program))
	require.ErrorContains(t, write(SignRelease(key, "v2", sha256.Sum256([]byte("text"))), "text"), "already exists")
	releases, err := local.ListReleases()
	require.NoError(t, err)
	require.Equal(t, []any{1, "v2", signed.Hash}, []any{len(releases), releases[0].Version, releases[0].SHA256})
}
