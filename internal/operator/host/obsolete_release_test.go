package host

import (
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// addOlderRelease adds a release of an earlier peer protocol, whose process exits at once.
func addOlderRelease(t *testing.T, local *Local, name string, peerProtocol int) {
	binary := []byte("#!/bin/sh\n")
	require.NoError(t, errors.Join(
		os.WriteFile(local.getPath(releasesDirectoryName, name), binary, 0o700),
		statefile.WriteJSON(vfs.OS{}, local.getMetadataPath(name), releaseMetadata{releaseMetadataVersion, chain.ComputeHash(binary), ProgramVersion{PeerProtocol: peerProtocol}})))
}

func TestNoNodeRunsAReleaseOfAnEarlierPeerProtocol(t *testing.T) {
	for peerProtocol := 1; peerProtocol < p2p.ProtocolVersion; peerProtocol++ {
		local := newInstalledHost(t, Options{})
		_, err := createNodes(t, local, "n0")
		require.NoError(t, err)
		addOlderRelease(t, local, "older", peerProtocol)
		addOlderRelease(t, local, "alias", peerProtocol)
		_, err = local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n9", Site: "site0", Release: "older"}}})
		require.ErrorIs(t, err, ErrObsoleteRelease)
		require.ErrorIs(t, local.SetRelease(t.Context(), "n0", "older"), ErrObsoleteRelease)

		// A record from an older machine image names the release.
		current, err := local.readRecord("n0")
		require.NoError(t, err)
		current.Release, current.ShouldRun = "older", true
		require.NoError(t, current.write())
		require.True(t, local.restoreNode(t.Context(), "n0", slog.New(slog.DiscardHandler)))
		for _, release := range []string{"", "older", "alias"} {
			current, err = local.readRecord("n0")
			require.NoError(t, err)
			require.Zero(t, current.Process.PID)
			require.Contains(t, current.StartFailure, "up --to-release")
			failures, err := local.ApplyAction(t.Context(), ActionRequest{Action: Start, Names: []string{"n0"}, Release: release})
			require.NoError(t, err)
			require.Len(t, failures, 1)
		}
	}
}
