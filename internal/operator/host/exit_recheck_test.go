package host

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The output file is a FIFO, so the record is deleted after GetStatus has read it, and before GetStatus returns.
func TestNodeThatIsDeletedDuringAStatusIsNotReportedAsCrashed(t *testing.T) {
	local := newInstalledHost(t, Options{})
	_, err := local.CreateNodes(t.Context(), CreateRequest{Nodes: []NodeSpec{{Name: "n0", Site: "site0", Release: DefaultRelease}}})
	require.NoError(t, err)
	applyAction(t, local, Start, "n0")
	current, err := local.readRecord("n0")
	require.NoError(t, err)
	require.NoError(t, current.endProcess(t.Context(), syscall.SIGKILL))
	statuses, err := local.GetStatus(t.Context(), StatusRequest{})
	require.NoError(t, err)
	require.Len(t, statuses, 1)

	outputPath := current.getPath(outputFileName)
	require.NoError(t, os.Remove(outputPath))
	require.NoError(t, syscall.Mkfifo(outputPath, 0o600))
	done := make(chan struct{})
	go func() {
		defer close(done)
		assert.NoError(t, local.runNodeLocked(t.Context(), "n0", func(*record) error {
			output, err := os.OpenFile(outputPath, os.O_WRONLY, 0)
			return errors.Join(err, local.removeMarks("n0"), os.Remove(current.getPath(recordFileName)), output.Close())
		}))
	}()
	statuses, err = local.GetStatus(t.Context(), StatusRequest{})
	<-done
	require.NoError(t, err)
	require.Empty(t, statuses)
}
