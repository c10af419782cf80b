package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
)

func TestNewNetworkDoesNotReuseTheLinkedReleaseOfADeletedOne(t *testing.T) {
	require.NoError(t, findStaleRelease(t, false))
	knownissue.ExpectFailure(t, "linked-releases-outlast-deletion", findStaleRelease(t, true))
}

// findStaleRelease creates and deletes two networks with different binaries under one release name.
// If isLinked is true, both releases directories are symbolic links to the same target.
func findStaleRelease(t *testing.T, isLinked bool) error {
	directory, targetDirectory := t.TempDir(), t.TempDir()
	releasesPath, binaryPath := filepath.Join(directory, "releases"), filepath.Join(t.TempDir(), "snownet")
	createAndReadRelease := func(program string) string {
		require.NoError(t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(binaryPath, []byte(program), 0o600)))
		if _, err := os.Readlink(releasesPath); isLinked && err != nil {
			require.NoError(t, os.Symlink(targetDirectory, releasesPath))
		}
		network, err := New(directory)
		require.NoError(t, err)
		require.NoError(t, network.Create(t.Context(), UpOptions{NodeCount: 1, AccountCount: 2, Release: "candidate", Executable: binaryPath}))
		stored, err := os.ReadFile(filepath.Join(releasesPath, "candidate"))
		require.NoError(t, errors.Join(err, network.deleteNetwork(t.Context(), false)))
		return string(stored)
	}
	require.Equal(t, "first", createAndReadRelease("first"))
	if createAndReadRelease("second") != "second" {
		return errors.New(`release "candidate" is not the binary that created the second network`)
	}
	return nil
}
