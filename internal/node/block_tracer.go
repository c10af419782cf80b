package node

import (
	"maps"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/engine"
	"rowena.example/snownet/internal/protocol/relay"
	"rowena.example/snownet/internal/protocol/step"
)

const (
	// tracedBlockCount accepted blocks take 1 MB, and last 200 s at the shortest block interval.
	tracedBlockCount = 4096
	// maxUndecidedTraces caps blockTracer.undecided. A further block gets a trace only when it is accepted.
	maxUndecidedTraces = 512
)

// blockTrace has wall clock times in Unix microseconds, which are 0 for what has not happened.
type blockTrace struct {
	height                                      uint64
	proposer                                    chain.ValidatorID
	builtUnixMs                                 int64
	transferCount, byteCount                    int
	arrivals                                    [relay.TreeCount]tracedArrival
	verifiedAt, lockedAt, decidedAt, acceptedAt int64
}

type tracedArrival struct {
	from                    chain.ValidatorID
	forwardedAt, receivedAt int64
	isFetched               bool
}

// blockTracer records when each recent block passed each stage. The zero value is ready for concurrent use.
type blockTracer struct {
	mutex     sync.Mutex
	undecided map[chain.Hash]*blockTrace
	// accepted is indexed by height modulo its length.
	accepted [tracedBlockCount]*blockTrace
}

func (t *blockTracer) getTrace(height uint64, id chain.Hash) *blockTrace {
	if t.undecided == nil {
		t.undecided = map[chain.Hash]*blockTrace{}
	}
	trace := t.undecided[id]
	if trace == nil {
		if trace = (&blockTrace{height: height}); len(t.undecided) < maxUndecidedTraces {
			t.undecided[id] = trace
		}
	}
	return trace
}

// noteOutput takes the output of a step. forwardedAt belongs to the message that caused it, if one did.
func (t *blockTracer) noteOutput(output *engine.Output, forwardedAt time.Time) {
	if len(output.Arrivals) == 0 && len(output.Records) == 0 && len(output.Executed) == 0 {
		return
	}
	now := time.Now().UnixMicro()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, arrival := range output.Arrivals {
		t.getTrace(arrival.Height, arrival.BlockID).arrivals[arrival.Tree] = tracedArrival{arrival.From, forwardedAt.UnixMicro(), now, arrival.IsFetched}
	}
	for _, record := range output.Records {
		if record.Kind == chain.BlockRecord {
			t.getTrace(record.Height, record.BlockID).verifiedAt = now
		}
	}
	executed := output.Executed
	for _, stage := range output.Stages { // Each executed block has one StageSync.
		if stage.Stage != step.StageSync || len(executed) == 0 {
			continue
		}
		block, trace := executed[0], t.getTrace(executed[0].Height, executed[0].ID)
		trace.proposer, trace.builtUnixMs, trace.transferCount, trace.byteCount = block.Proposer, block.TimeMs, len(block.Transfers), len(block.Bytes())
		trace.decidedAt, trace.acceptedAt = now-stage.Duration.Microseconds(), now
		t.accepted[block.Height%tracedBlockCount], executed = trace, executed[1:]
		maps.DeleteFunc(t.undecided, func(_ chain.Hash, other *blockTrace) bool { return other.height <= block.Height })
	}
}

// noteSynced takes records that have just become durable.
func (t *blockTracer) noteSynced(records []chain.Record) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, record := range records {
		if trace := t.undecided[record.BlockID]; trace != nil && record.Kind == chain.LockRecord && trace.lockedAt == 0 {
			trace.lockedAt = time.Now().UnixMicro()
		}
	}
}

// listBlockTraces is api.Config.ListBlockTraces.
func (n *Node) listBlockTraces(first, last uint64) (traces []client.BlockTrace) {
	for offset := range last - first + 1 {
		n.tracer.mutex.Lock()
		trace := n.tracer.accepted[(first+offset)%tracedBlockCount] // It no longer changes.
		n.tracer.mutex.Unlock()
		if trace != nil && trace.height == first+offset {
			traces = append(traces, trace.convert(n.findValidatorName))
		}
	}
	return traces
}

func (t *blockTrace) convert(findName func(chain.ValidatorID) string) client.BlockTrace {
	convertTime := func(unixMicroseconds int64) float64 {
		if unixMicroseconds == 0 {
			return 0
		}
		return float64((unixMicroseconds-t.builtUnixMs*1000)/100) / 10
	}
	converted := client.BlockTrace{
		Height: t.height, Proposer: findName(t.proposer), BuiltUnixMs: t.builtUnixMs, TransferCount: t.transferCount, ByteCount: t.byteCount,
		VerifiedMs: convertTime(t.verifiedAt), LockedMs: convertTime(t.lockedAt), DecidedMs: convertTime(t.decidedAt), AcceptedMs: convertTime(t.acceptedAt),
	}
	for tree, arrival := range t.arrivals {
		if arrival.from != 0 {
			converted.Arrivals = append(converted.Arrivals, client.BlockArrival{
				Tree: tree, From: findName(arrival.from), ForwardedMs: convertTime(arrival.forwardedAt), ReceivedMs: convertTime(arrival.receivedAt), Fetched: arrival.isFetched,
			})
		}
	}
	return converted
}
