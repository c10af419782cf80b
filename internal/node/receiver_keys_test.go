package node

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/transport/virtual"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/storage"
)

const release4Build = 1

// startWithOpenedAccount starts startedCount of five validators in virtual time, and returns a payment that names the key of an opened account.
func startWithOpenedAccount(t *testing.T, startedCount int) (*testNetwork, chain.Payment) {
	t.Cleanup(func() { time.Sleep(time.Second) }) // The ends of connections are still in flight.
	network, links := createTestNetwork(t, 5, 1024), virtual.NewNetwork(20*time.Millisecond)
	for index, node := range network.nodes {
		node.useVirtualHost(links, index)
	}
	network.startNodes(network.nodes[:startedCount]...)
	key := client.GetPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	for _, node := range network.nodes[:startedCount] {
		node.expectResult(chain.Payment(client.NewOpening(1, key, 0, 0)), client.StatusAccepted, 0)
	}
	return network, chain.Payment{From: 2, To: testAccountCount, Amount: 1, PublicKey: key}
}

func TestReceiverKeyIsAdmittedBesideAMemberWithoutARecord(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		network, payment := startWithOpenedAccount(t, 4)
		_, err := network.nodes[0].api.Submit(t.Context(), network.signPayment(payment), 0)
		require.NoError(t, err)
		network.nodes[0].expectResult(payment, client.StatusAccepted, 0)
		require.False(t, network.nodes[0].node.HasRelease4Peer(), "cursors must keep their position")
	})
}

func TestMemberWithARecordOfRelease4IsNotUpgraded(t *testing.T) {
	members := []chain.Validator{{ID: 1, Name: "n0"}}
	for build, expected := range map[uint64]bool{1: false, 2: true} {
		peers := []p2p.Peer{{Validator: chain.Validator{ID: 2, Name: "n0"}, Profile: step.Profile{Build: build}}}
		require.Equal(t, expected, areMembersUpgraded(members, peers), "build %d", build)
	}
}

func TestReceiverKeyIsFlaggedBeforeItIsPending(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		network, payment := startWithOpenedAccount(t, 5)
		for _, node := range network.nodes { // No virtual time passes, so only a proposer can have logged the transfer.
			require.False(t, storage.HasReceiverKeyFlag(vfs.OS{}, node.config.DataDirectory), node.config.Name)
			require.NoError(t, node.node.Submit([]api.Submission{{Transfer: network.signer.Sign(payment)}})[0])
			require.True(t, storage.HasReceiverKeyFlag(vfs.OS{}, node.config.DataDirectory), node.config.Name)
		}
	})
}

func TestDelegatedReceiverKeyIsFlaggedBeforeItIsPending(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		network, payment := startWithOpenedAccount(t, 5)
		batch := message.Transfers{IsDelegated: true, Transfers: []chain.Transfer{network.signer.Sign(payment)}, Ages: []time.Duration{0}}
		receiver, sender := network.nodes[0], network.nodes[1].node.currentSession.Load().self.ID
		network.stopNodes(network.nodes[1:]...) // No block can bring the transfer.
		runner := receiver.node.currentDriver.Load().runner
		runner.receiveMessage(p2p.Message{From: sender, Payload: batch.AppendEncoded(message.AppendHeader(nil, message.KindTransfers, 0), 0)})
		receiver.waitForStatus("the transfer is pending", func(client.Status) (isPending bool) {
			runner.inspect(func(e *engine.Engine, _ time.Duration) { isPending = e.IsPending(payment) })
			return isPending
		})
		require.True(t, storage.HasReceiverKeyFlag(vfs.OS{}, receiver.config.DataDirectory))
	})
}

func TestDelegatedReceiverKeyIsTakenOnlyOnceItIsFlagged(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		network, payment := startWithOpenedAccount(t, 5)
		receiver, sender := network.nodes[0], network.nodes[1].node.currentSession.Load().self.ID
		var hasSpace atomic.Bool
		network.stopNodes(receiver)
		receiver.files = fullDiskFlagFiles{vfs.OS{}, &hasSpace}
		network.startNodes(receiver)
		network.stopNodes(network.nodes[1:]...) // No block can bring the transfer.

		batch := message.Transfers{IsDelegated: true, Transfers: []chain.Transfer{network.signer.Sign(payment)}, Ages: []time.Duration{0}}
		for _, expected := range []bool{false, true} {
			hasSpace.Store(expected)
			receiver.node.newHandlers().ReceiveMessage(p2p.Message{From: sender, Payload: batch.AppendEncoded(message.AppendHeader(nil, message.KindTransfers, 0), 0)})
			require.Equal(t, expected, storage.HasReceiverKeyFlag(vfs.OS{}, receiver.config.DataDirectory))
			var pending []engine.PendingTransfer
			receiver.node.currentDriver.Load().runner.inspect(func(e *engine.Engine, now time.Duration) { pending = e.ListPending(now) })
			require.Equal(t, expected, len(pending) == 1)
		}
	})
}

// fullDiskFlagFiles fails to create the file of a storage.ReceiverKeyFlag while hasSpace is false.
type fullDiskFlagFiles struct {
	vfs.FileSystem
	hasSpace *atomic.Bool
}

func (h fullDiskFlagFiles) Open(path string, mode vfs.OpenMode) (vfs.File, error) {
	if strings.Contains(path, storage.ReceiverKeysFileName) && !h.hasSpace.Load() {
		return nil, syscall.ENOSPC
	}
	return h.FileSystem.Open(path, mode)
}

func TestRecordOfRelease4InThePeerFileRefusesReceiverKeys(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		network, payment := startWithOpenedAccount(t, 5)
		running, stopped := network.nodes[:4], network.nodes[4]
		network.stopNodes(network.nodes...)
		for _, node := range running {
			setStoredBuild(t, node, stopped.config.Name, release4Build)
		}
		network.startNodes(running...)
		_, err := running[0].api.Submit(t.Context(), network.signPayment(payment), 0)
		require.True(t, client.HasCode(err, client.CodeUnavailable), err)
		require.ErrorContains(t, err, "release 4")

		network.startNodes(stopped)
		running[0].expectResult(payment, client.StatusAccepted, 0)
	})
}

// setStoredBuild changes the record of peerName in the peer file of node, which is stopped.
func setStoredBuild(t *testing.T, node *testNode, peerName string, build uint64) {
	path := filepath.Join(node.config.DataDirectory, nodeconfig.PeerFileName)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	buildField := regexp.MustCompile(`("name": "` + peerName + `",[^}]*"build": )\d+`)
	require.Regexp(t, buildField, string(data))
	require.NoError(t, os.WriteFile(path, buildField.ReplaceAll(data, fmt.Appendf(nil, "${1}%d", build)), 0o600))
}
