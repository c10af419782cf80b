package vfs

import (
	"context"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Between fork and exec, a child process shares every descriptor of its parent.
func TestClosedLockIsFreeWhileChildProcessesStart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "lock")
	ctx, cancel := context.WithCancel(t.Context())
	var starter sync.WaitGroup
	defer starter.Wait()
	defer cancel()
	starter.Go(func() {
		defer cancel()
		for range 50 {
			if err := exec.CommandContext(ctx, "/bin/sh", "-c", ":").Run(); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		}
	})
	for ctx.Err() == nil {
		lock, err := OS{}.Lock(path)
		require.NoError(t, err)
		require.NoError(t, lock.Close())
	}
}
