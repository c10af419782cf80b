package statesync

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetirementAtAPositionSparesALaterRegistration(t *testing.T) {
	registry, err := OpenArchiveRegistry(filepath.Join(t.TempDir(), "archives"))
	require.NoError(t, err)
	registry.ApplyOperatorNames([]string{"n0"}, nil)
	registry.RetireAtPosition("n0", 1, 20)
	require.Empty(t, registry.ListNames())
	registry.mergeCoverage(Coverage{ArchiveRecords: map[string]ArchiveRecord{"n0": {Epoch: 1, Height: 30}}})
	registry.RetireAtPosition("n0", 1, 20)
	require.Equal(t, []string{"n0"}, registry.ListNames())
}
