package process

import (
	"io/fs"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test's own process stands for the one that has taken over the PID.
func TestProcessThatEndsDuringItsInspectionHasExited(t *testing.T) {
	for cause, expected := range map[syscall.Errno]State{syscall.ESRCH: Exited, syscall.EMFILE: Unknown} {
		state, _ := Identity{PID: os.Getpid(), StartTime: "earlier"}.inspectWith(func(int) (string, State, error) {
			return "", Unknown, &fs.PathError{Op: "read", Path: "stat", Err: cause}
		})
		require.Equal(t, expected, state, cause)
	}
}
