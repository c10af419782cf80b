package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/protocol/engine"
)

// A node whose result for a block differs from the header's asks the proposer what each transfer did
// there, and reports the first difference. No decision depends on that. See journal/divergence-trace.md.

const (
	methodGetTrace = "get-trace"
	// traceBufferSize holds the last 120,000 transfers that the node has proposed, in up to maxTraceCount blocks.
	traceBufferSize = 2 << 20
	maxTraceCount   = 1024
	// traceRate bounds the traces that a proposer sends in a second.
	traceRate = 16
	// Of the validators that reject a block which the network has not accepted, about traceRequesterCount ask for its trace.
	traceRequesterCount = 16
	traceTimeout        = 3 * time.Second
	traceRetryDelay     = 250 * time.Millisecond
)

// traceRing holds the traces of the newest blocks. Its memory is constant. It is safe for concurrent use.
type traceRing struct {
	mutex  sync.Mutex
	buffer []byte
	// end counts the bytes that were written or skipped. No trace wraps around the end of buffer.
	end        int
	entries    [maxTraceCount]traceEntry
	entryCount int
}

type traceEntry struct {
	blockID     chain.Hash
	begin, size int
}

func (r *traceRing) addTrace(blockID chain.Hash, overlay *ledger.Overlay) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	size := overlay.GetTraceSize()
	if size > len(r.buffer) {
		return
	} else if room := len(r.buffer) - r.end%len(r.buffer); size > room {
		r.end += room
	}
	overlay.AppendTrace(r.buffer[r.end%len(r.buffer):][:0])
	r.entries[r.entryCount%maxTraceCount] = traceEntry{blockID, r.end, size}
	r.end, r.entryCount = r.end+size, r.entryCount+1
}

// findTrace returns a copy of a block's trace, or nil.
func (r *traceRing) findTrace(blockID chain.Hash) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, entry := range r.entries[:min(r.entryCount, maxTraceCount)] {
		if entry.blockID == blockID && r.end-entry.begin <= len(r.buffer) {
			return slices.Clone(r.buffer[entry.begin%len(r.buffer):][:entry.size])
		}
	}
	return nil
}

// mismatch is a block whose header carries another digest than this node computed, with the node's own trace.
type mismatch struct {
	block *chain.Block
	trace []byte
}

// mismatchTracer serves the traces of the node's own blocks, and explains its mismatches.
type mismatchTracer struct {
	session    *session
	proposed   traceRing
	limiter    *rate.Limiter
	mismatches chan mismatch
}

func newMismatchTracer(s *session, state *execution.State) *mismatchTracer {
	t := &mismatchTracer{session: s, limiter: rate.NewLimiter(traceRate, traceRate), mismatches: make(chan mismatch, 1)}
	t.proposed.buffer = make([]byte, traceBufferSize)
	state.SetObserver(t.observeBlock)
	s.network.Handle(methodGetTrace, t.serveTrace)
	return t
}

func (t *mismatchTracer) observeBlock(result *execution.Result, overlay *ledger.Overlay) {
	switch block := result.Block; {
	case !block.HasResult() || len(block.Transfers) == 0:
	case result.Digest != block.Digest && len(t.mismatches) == 0: // Only the engine sends.
		t.mismatches <- mismatch{block, overlay.AppendTrace(nil)}
	case result.Digest == block.Digest && block.Proposer == t.session.self.ID:
		t.proposed.addTrace(block.ID, overlay)
	}
}

func (t *mismatchTracer) serveTrace(_ context.Context, _ chain.ValidatorID, request []byte) ([]byte, error) {
	if len(request) != len(chain.Hash{}) {
		return nil, fmt.Errorf("the request has %d bytes, expected a block ID", len(request))
	} else if !t.limiter.Allow() {
		return nil, errors.New("too many validators ask for traces")
	} else if trace := t.proposed.findTrace(chain.Hash(request)); trace != nil {
		return trace, nil
	}
	return nil, errors.New("it has restarted, or proposed too many transfers since")
}

// run explains mismatches until ctx ends, at most one for each height.
func (t *mismatchTracer) run(ctx context.Context) error {
	n := t.session.node
	for explainedHeight := uint64(0); ; {
		select {
		case <-ctx.Done():
			return nil
		case found := <-t.mismatches:
			if found.block.Height == explainedHeight || !t.shouldAsk(ctx) {
				continue
			}
			difference, err := t.explainMismatch(ctx, found)
			if err != nil {
				n.logger.Warn("cannot compare the results of a block with its proposer's", "height", found.block.Height, "error", err)
				continue
			}
			explainedHeight = found.block.Height
			n.health.difference.Store(&difference)
			n.logger.Warn("the results of a block differ from its proposer's", "height", found.block.Height, "difference", difference)
		}
	}
}

// shouldAsk keeps a whole large network from connecting to one faulty proposer. A node that diverges is in a minority, and always asks.
func (t *mismatchTracer) shouldAsk(ctx context.Context) bool {
	health := t.session.node.health
	if rand.N(max(1, health.getReport().engine.RosterSize)) < traceRequesterCount {
		return true
	}
	for range traceTimeout / traceRetryDelay {
		if !t.session.network.Sleep(ctx, traceRetryDelay) || health.getReport().health == engine.Diverged {
			return ctx.Err() == nil
		}
	}
	return false
}

func (t *mismatchTracer) explainMismatch(ctx context.Context, found mismatch) (string, error) {
	network, block := t.session.network, found.block
	ctx, cancel := context.WithTimeout(ctx, traceTimeout)
	defer cancel()
	trace, err := network.Call(ctx, block.Proposer, methodGetTrace, block.ID[:])
	for err != nil && network.Sleep(ctx, traceRetryDelay) { // A node that has just started may not know the proposer's address.
		trace, err = network.Call(ctx, block.Proposer, methodGetTrace, block.ID[:])
	}
	own, ownErr := ledger.DecodeTrace(found.trace, block.Transfers)
	claimed, claimedErr := ledger.DecodeTrace(trace, block.Transfers)
	if err := cmp.Or(err, ownErr, claimedErr); err != nil {
		return "", err
	}
	proposer, peers := p2p.Peer{Validator: chain.Validator{Name: block.Proposer.String()}}, network.ListPeers()
	if index := slices.IndexFunc(peers, func(peer p2p.Peer) bool { return peer.ID == block.Proposer }); index >= 0 {
		proposer = peers[index]
	}
	for index, transfer := range block.Transfers {
		if account, differs := ledger.FindDifferingAccount(own[index], claimed[index]); differs {
			return fmt.Sprintf("the first difference is at account %d, in transfer %d of block %d (%s; ID %s): %s, but %s",
				account, index, block.Height, transfer.Describe(), transfer.FormatID(t.session.node.config.GenesisHash),
				describeEffect(network.GetSelf(), own[index], account), describeEffect(proposer, claimed[index], account)), nil
		}
	}
	return fmt.Sprintf("every transfer of block %d has the same outcome and balances on its proposer %s, so the difference is in the block's other changes",
		block.Height, describePeer(proposer)), nil
}

func describePeer(peer p2p.Peer) string {
	if peer.Release == "" {
		return peer.Name
	}
	return fmt.Sprintf("%s (release %s)", peer.Name, peer.Release)
}

// describeEffect returns the outcome of a transfer on peer, and the balances that it gave account.
func describeEffect(peer p2p.Peer, effect ledger.Effect, account uint32) string {
	var balances []string
	for _, balance := range effect.Balances {
		if balance.Account == account {
			balances = append(balances, fmt.Sprint(balance.Balance))
		}
	}
	return fmt.Sprintf("on %s it is %s and the balance is %s", describePeer(peer), cmp.Or(outcomeLabels[effect.Outcome], "not executed"),
		cmp.Or(strings.Join(slices.Compact(balances), ", then "), "unchanged"))
}
