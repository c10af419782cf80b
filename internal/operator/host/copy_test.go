package host

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newCopiedHost returns two hosts with the same stopped nodes n0 and n1.
func newCopiedHost(t *testing.T) (original, copied *Local) {
	original = newInstalledHost(t, Options{})
	_, err := createNodes(t, original, "n0", "n1")
	require.NoError(t, err)
	copied = NewLocal(Options{RootDirectory: t.TempDir()})
	require.NoError(t, os.CopyFS(copied.options.RootDirectory, os.DirFS(original.options.RootDirectory)))
	t.Cleanup(func() { require.NoError(t, copied.Uninstall(context.Background())) })
	return original, copied
}

func TestCopyStartsNoNodeWhileAnyOfTheOriginalRuns(t *testing.T) {
	original, copied := newCopiedHost(t)
	_, err := createNodes(t, original, "n2")
	require.NoError(t, err)
	for _, name := range []string{"n0", "n2"} {
		applyAction(t, original, Start, name)
		waitForStatus(t, original, name, hasDetail)
		failures, err := copied.ApplyAction(t.Context(), ActionRequest{Action: Start, Names: []string{"n1"}})
		require.NoError(t, err)
		require.Len(t, failures, 1)
		require.Contains(t, failures[0].Reason, "a copy")
		applyAction(t, original, Stop)
	}
	applyAction(t, copied, Start)
}

func TestCopyWaitsWhileTheOriginalStarts(t *testing.T) {
	original, copied := newCopiedHost(t)
	require.NoError(t, original.startUnlessCopyRuns(t.Context(), func() {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		require.ErrorIs(t, copied.startUnlessCopyRuns(ctx, func() { t.Error("the copy started too") }), context.DeadlineExceeded)
	}))
}
