package host

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/storage/store"
)

// An image with the agent of release 2 runs no code of this release. Its node prunes any data directory whose frames have format version 1.
func TestRelease2ImageRefusesADataDirectoryOfThisRelease(t *testing.T) {
	const frameVersionOffset = 2
	dataDirectory := t.TempDir()
	require.NoError(t, store.CreateIdentity(dataDirectory, 7))
	frame, err := os.ReadFile(filepath.Join(dataDirectory, "log", "identity"))
	require.NoError(t, err)
	var violation error
	if frame[frameVersionOffset] == 1 {
		violation = errors.New("the format version is 1, so release 2 opens the data directory and prunes its unarchived blocks")
	}
	knownissue.ExpectFailure(t, "release-2-image-prunes-history", violation)
}
