package statesync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/chain/archiveset"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/snapshot"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storetest"
)

const testSnapshotChunks = 3

// testParameters put snapshots at heights 20, 40, ... and their hashes 8 blocks later.
var testParameters = chain.Parameters{BlockTransfers: chain.DefaultBlockTransfers, Depth: 4, SnapshotInterval: 20}

var errPeerDown = errors.New("connection refused")

// testChain is a chain whose block at height h has one transfer, with nonce h. Its snapshots are
// random bytes, since this package executes nothing.
type testChain struct {
	blocks    []chain.ExecutedBlock // by height; index 0 is unused
	snapshots map[uint64][]byte
}

// newTestChain returns a chain that enters epoch 1 at forkHeight, or never if that is 0.
func newTestChain(height, forkHeight uint64) *testChain {
	return newChainWithSnapshotSize(height, forkHeight, testSnapshotChunks*chain.SnapshotChunkSize-1)
}

func newChainWithSnapshotSize(height, forkHeight uint64, snapshotBytes int) *testChain {
	c := &testChain{blocks: []chain.ExecutedBlock{{Block: &chain.Block{ID: chain.Hash{1}}}}, snapshots: map[uint64][]byte{}}
	for next := uint64(1); next <= height; next++ {
		header := chain.Header{Format: chain.Format1, Rules: chain.Rules2, Height: next, Parent: c.blocks[next-1].ID, OutcomesHash: chain.HashOutcomes([]chain.Outcome{chain.Accepted})}
		if forkHeight > 0 && next >= forkHeight {
			header.Epoch = 1
		}
		if snapshotHeight, ok := testParameters.GetCommittedSnapshot(next); ok {
			header.SnapshotHash = chain.ComputeHash(c.snapshots[snapshotHeight][1:])
		}
		block := chain.NewBlock(header, nil, []chain.Transfer{{Payment: chain.Payment{Nonce: next}}})
		c.blocks = append(c.blocks, chain.ExecutedBlock{Block: block, Outcomes: []chain.Outcome{chain.Accepted}})
		if testParameters.IsSnapshotHeight(next) {
			c.snapshots[next] = make([]byte, snapshotBytes)
			_, _ = rand.NewChaCha8(block.ID).Read(c.snapshots[next][1:])
		}
	}
	return c
}

// buildAccumulator returns the ancestry of the block at height.
func (c *testChain) buildAccumulator(height uint64) *ancestry.Accumulator {
	return storetest.BuildAccumulator(ancestry.GetSpanLength(testParameters), c.blocks[:height+1])
}

// checkTestSnapshot takes the first byte for the format, of which it knows 0 and 1, and the rest for the state.
func checkTestSnapshot(_ snapshot.Manifest, input io.Reader, carrier *chain.Header) error {
	data, err := io.ReadAll(input)
	if err != nil {
		return fmt.Errorf("read the state: %w", err)
	} else if data[0] > 1 || chain.ComputeHash(data[1:]) != carrier.SnapshotHash {
		return errors.New("unknown format or wrong state")
	}
	return nil
}

// testNetwork delivers calls to handlers in memory.
type testNetwork struct {
	t     *testing.T
	peers []*testPeer
	// retentionBytes applies to the peers that are added later.
	retentionBytes int64

	// mutex guards the fields below, and is held during intercept.
	mutex      sync.Mutex
	callCounts map[string]int
	view       ChainView
	// intercept, if set, may modify a successful reply, or fail the call.
	intercept func(to *testPeer, method string, reply []byte) error
}

func newTestNetwork(t *testing.T) *testNetwork {
	t.Parallel()
	return &testNetwork{t: t, callCounts: map[string]int{}}
}

// testPeer is one node: its Network, its store, and a Replica that only tracks its head.
type testPeer struct {
	files *vfs.Memory
	p2p.Peer
	network   *testNetwork
	handlers  map[string]p2p.Handler
	storage   *store.Store
	isLeaving bool
	pruner    *Pruner
	client    *Client
	syncer    *Syncer
	head      Head
}

// addPeer adds a node that holds the blocks first to last of c, and the given snapshots.
func (n *testNetwork) addPeer(c *testChain, first, last uint64, snapshotHeights ...uint64) *testPeer {
	files := vfs.NewMemory()
	storage, err := store.Open("/data", store.Options{Files: files, RetentionBytes: n.retentionBytes, RequiresCopies: true})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, storage.Close()) })
	peer := &testPeer{network: n, handlers: map[string]p2p.Handler{}, storage: storage, files: files}
	peer.ID, peer.Name = chain.ValidatorID(len(n.peers)+1), fmt.Sprint("n", len(n.peers)+1)
	peer.client = NewClient(peer, storage.History, runUnlimited)
	peer.pruner = NewPruner(peer.client, storage, func(_ context.Context, _ uint64, ranges []interval.Range) { n.discardRanges(ranges...) })
	epochs, err := lineage.Open(vfs.OS{}, n.t.TempDir(), peer.Name, chain.Hash{})
	require.NoError(n.t, err)
	ServeEpochs(peer, epochs, func(uint32) bool { return false })
	peer.syncer = NewSyncer(peer.client, storage, epochs, testParameters, checkTestSnapshot, slog.New(slog.DiscardHandler))
	peer.head = Head{Height: last, BlockID: c.blocks[last].ID, Epoch: c.blocks[last].Epoch}
	require.NoError(n.t, storage.History.SetAccumulator(c.buildAccumulator(0)))
	for _, block := range c.blocks[first : last+1] {
		require.NoError(n.t, storage.History.Append(block))
	}
	storage.History.AdvanceAccumulator(c.buildAccumulator(last))
	for _, height := range snapshotHeights {
		require.NoError(n.t, storage.SaveSnapshot(snapshot.NewManifest(height, c.blocks[height].ID, c.snapshots[height]), c.snapshots[height]))
	}
	ServeChain(peer, storage, func() error { return nil }, peer.getCoverage, runUnlimited)
	n.peers = append(n.peers, peer)
	return peer
}

func (p *testPeer) getCoverage() Coverage {
	return Coverage{Name: p.Name, Instance: p.getArchive().Instance, IsLeaving: p.isLeaving, PrunerState: p.pruner.GetState(), AcceptsCopies: p.handlers[methodCopy] != nil}
}

func (p *testPeer) getArchive() chain.Archive {
	return chain.Archive{Instance: chain.InstanceID{byte(p.ID), byte(p.ID >> 8)}, Name: p.Name}
}

// newClient returns a Client of p with empty caches.
func (p *testPeer) newClient() *Client {
	client := NewClient(p, p.storage.History, runUnlimited)
	client.SetChainView(p.client.GetChainView())
	return client
}

// applyChanges executes changes of the archive set in one block, and gives every peer the result.
func (n *testNetwork) applyChanges(changes ...chain.RosterChange) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.view = ChainView{Height: max(n.view.Height, 1<<20) + 1, Format: chain.Format1, Roster: n.buildRoster(), Archives: cmp.Or(n.view.Archives, new(archiveset.Set))}
	for _, change := range changes {
		n.view.Archives = n.view.Archives.Apply(n.view.Height, true, change)
	}
	for _, peer := range n.peers {
		peer.client.SetChainView(n.view)
	}
}

func (n *testNetwork) discardRanges(ranges ...interval.Range) {
	for _, heights := range ranges {
		n.applyChanges(chain.RosterChange{Kind: chain.Discard, Heights: heights})
	}
}

func listHeightsUpTo(last uint64) []interval.Range { return []interval.Range{{First: 1, Last: last}} }

func (p *testPeer) Handle(method string, handler p2p.Handler) { p.handlers[method] = handler }

func (p *testPeer) GetSelf() p2p.Peer { return p.Peer }

func (p *testPeer) ListPeers() (peers []p2p.Peer) {
	for _, other := range p.network.peers {
		if other != p {
			peers = append(peers, other.Peer)
		}
	}
	return peers
}

func (p *testPeer) Call(ctx context.Context, to chain.ValidatorID, method string, request []byte) ([]byte, error) {
	n, callee := p.network, p.network.peers[to-1]
	if callee.handlers[method] == nil {
		return nil, fmt.Errorf("peer has no method %q", method)
	}
	reply, err := callee.handlers[method](ctx, p.ID, request)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.callCounts[method]++; err == nil && n.intercept != nil {
		reply = append([]byte(nil), reply...)
		err = n.intercept(callee, method, reply)
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

func (p *testPeer) GetHead() Head { return p.head }

func (p *testPeer) ImportBlocks(_ context.Context, blocks []*chain.Block) error {
	for _, block := range blocks {
		if block.Parent != p.head.BlockID {
			p.network.t.Errorf("imported block %d does not extend block %d", block.Height, p.head.Height)
		}
		p.head = Head{Height: block.Height, BlockID: block.ID, Epoch: block.Epoch}
	}
	return nil
}

// expectStep calls Sync once. After a snapshot, it checks the bytes and moves the head there.
func (p *testPeer) expectStep(c *testChain, expected Step, expectedHeight uint64) {
	t := p.network.t
	t.Helper()
	if step, err := p.syncer.Sync(t.Context(), p); step != expected || err != nil {
		t.Fatalf("Sync returned step %d and %v, expected step %d", step, err, expected)
	}
	if expected == StoredSnapshot {
		manifest := p.storage.Snapshots.List()[0]
		if data, err := p.storage.Snapshots.Read(manifest.Height); err != nil || string(data) != string(c.snapshots[manifest.Height]) {
			t.Fatalf("the stored snapshot at height %d differs from the chain's (%v)", manifest.Height, err)
		}
		p.head = Head{Height: manifest.Height, BlockID: manifest.BlockID, Epoch: c.blocks[manifest.Height].Epoch}
	}
	if p.head.BlockID != c.blocks[expectedHeight].ID {
		t.Fatalf("head is %+v, expected the chain's block %d", p.head, expectedHeight)
	}
}

// recordSpans executes record on every peer.
func (n *testNetwork) recordSpans(record *chain.SpanRecord) {
	for _, peer := range n.peers {
		peer.storage.History.AdvanceAccumulator(peer.storage.History.GetAccumulator().RecordSpans(record))
	}
}

// loadState moves p to the block of c at height, as a snapshot does.
func (p *testPeer) loadState(c *testChain, height uint64) {
	require.NoError(p.network.t, p.storage.History.SetAccumulator(c.buildAccumulator(height)))
}

// runUnlimited is a TurnRunner without a budget.
func runUnlimited(_ context.Context, work func()) error {
	work()
	return nil
}
