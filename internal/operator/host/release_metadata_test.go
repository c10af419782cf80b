package host

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/statefile"
)

func TestReleaseThatRelease2AddedKeepsUnarchivedBlocks(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "snownet")
	syscall.ForkLock.RLock() // A forked child would keep the script open for writing.
	err := os.WriteFile(binaryPath, []byte("#!/bin/sh\necho '"+`{"program":"snownet","peer_protocol":2,"keeps_unarchived_blocks":true}`+"'\n"), 0o700)
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	local := NewLocal(Options{RootDirectory: t.TempDir()})
	require.NoError(t, os.MkdirAll(local.getPath(releasesDirectoryName), 0o700))
	require.NoError(t, os.Link(binaryPath, local.getPath(releasesDirectoryName, "next")))
	hash, err := HashFile(binaryPath)
	require.NoError(t, err)
	require.NoError(t, statefile.WriteJSON(local.getMetadataPath("next"), releaseMetadata{releaseMetadataVersion, hash, ProgramVersion{PeerProtocol: 2}}))

	release, err := local.inspectRelease("next")
	require.NoError(t, err)
	require.True(t, release.KeepsUnarchivedBlocks)
}
