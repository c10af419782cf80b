package replay

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// readPendingFile returns the nonces that the only lease in directory lists.
func readPendingFile(directory string) (nonces []chain.NonceKey) {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.pending"))
	for _, path := range paths {
		for data, _ := os.ReadFile(path); len(data) >= 24; data = data[24:] {
			nonces = append(nonces, chain.NonceKey{Account: binary.BigEndian.Uint32(data), Nonce: binary.BigEndian.Uint64(data[16:])})
		}
	}
	return nonces
}

// The lock of the lease directory holds up the rewrite, which is due after about 200 answers.
func TestRowsAreSentAndStayListedWhileTheLeaseIsRewritten(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 1000, 1e6)
	directory, stop := filepath.Join(network.directory, spec.LeaseDirectoryName), make(chan struct{})
	network.runUntilCleanup(func(ctx context.Context) {
		defer close(stop)
		network.waitUntilUsed(1)
		var listedCount int
		assert.NoError(t, statefile.RunDirectoryLocked(ctx, vfs.OS{}, directory, func() error {
			network.waitUntilUsed(600)
			network.setStalled(true)
			network.waitUntil(func() bool { return len(network.pool) >= 20 })
			listedCount = len(readPendingFile(directory))
			return nil
		}))
		for len(readPendingFile(directory)) >= listedCount && clock.Sleep(ctx, time.Millisecond) {
		}
		network.mutex.Lock()
		var undecided []chain.NonceKey
		for _, transfer := range network.pool {
			undecided = append(undecided, transfer.NonceKey())
		}
		network.mutex.Unlock()
		assert.Subset(t, readPendingFile(directory), undecided)
		network.setStalled(false)
	})
	summary, _ := network.runLoad(t.Context(), Options{Rate: 100, Duration: time.Minute, Stop: stop, maxAnsweredPendingOverride: 1})
	require.NoError(t, summary.Check())
}
