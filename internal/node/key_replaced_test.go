package node

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/storage"
)

func TestKeyIsNotRefusedBeforeItsReplacementIsPublished(t *testing.T) {
	network := createTestNetwork(t, 1, 1024)
	node := network.nodes[0]
	var historyWrites sync.RWMutex
	node.files = hookedFiles{vfs.OS{}, func(path string) error {
		if strings.Contains(path, "/"+storage.HistoryDirectoryName+"/") {
			historyWrites.RLock()
			defer historyWrites.RUnlock()
		}
		return nil
	}}
	network.startNodes(node)
	historyWrites.Lock()
	resumeHistory := sync.OnceFunc(historyWrites.Unlock)
	defer resumeHistory()

	key := client.GetPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	replacement, runner := chain.Payment(client.NewKeyReplacement(1, key, 0)), node.node.currentDriver.Load().runner
	runner.step(func(e *engine.Engine, now time.Duration) {
		require.NoError(t, e.Submit(now, network.signer.Sign(replacement), 0))
	})
	node.waitForStatus("the ledger has the new key in force", func(client.Status) (isInForce bool) {
		runner.inspect(func(e *engine.Engine, _ time.Duration) {
			keys := e.GetState().Keys.AppendKeys(nil, 1, 1)
			isInForce = keys[0].Number == 1 && keys[0].FirstHeight <= e.GetState().Height+1
		})
		return isInForce
	})
	submissions := []api.Submission{{Transfer: network.signer.Sign(chain.Payment{From: 1, To: 2, Nonce: 1})}}
	require.ErrorIs(t, node.node.Submit(submissions)[0], api.ErrUnavailable)

	resumeHistory()
	node.waitForStatus("the key is refused", func(client.Status) bool { return errors.Is(node.node.Submit(submissions)[0], api.ErrKeyReplaced) })
}
