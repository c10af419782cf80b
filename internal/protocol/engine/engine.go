// Package engine is the validator as a pure state machine.
//
// A driver feeds it inputs, calls Step, and carries out the Output. The engine has no goroutine,
// socket or file, and takes its randomness and its wall clock from Config, so the node and the simulator run
// the same code and a seed replays a run. It is not safe for concurrent use.
//
// The engine only coordinates. Each of the packages consensus, peers, readiness, fetch, aggregate, poll,
// verification, forward, membership and propose owns its state, and uses only those that precede it in this list.
//
// Times are durations on any monotonic clock. They affect speed, never safety.
package engine

import (
	"cmp"
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/aggregate"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/poll"
	"rowena.example/snownet/internal/protocol/propose"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/protocol/verification"
)

// Config is what an Engine needs besides its state.
type Config struct {
	Genesis *chain.Genesis
	Self    chain.Validator
	// Random draws the samples. In production its seed must be secret.
	Random *rand.Rand
	// ReadWallClock only dates proposals. It is called for each one, since the wall clock may be corrected at any time.
	ReadWallClock func() time.Time
	// RootHeader is the header of the block at the state's height, or nil if the node does not store it.
	RootHeader *chain.Header
	// IsDiskUnverified says that the machine shows signs of a restore or of damage, which may have cost votes.
	IsDiskUnverified bool
	// Authority issues and counts this process's verdicts. If it is nil, the node verifies every signature.
	Authority *verdict.Authority
	// Verify may be empty. See chain.Verification.Resolve.
	Verify chain.Verification
	// Timing defaults to step.DefaultTiming.
	Timing step.Timing
}

// Engine is one validator. It passes inputs to its parts, and the effects of one part to the others.
type Engine struct {
	step       *step.Context
	chain      *consensus.Chain
	peers      *peers.View
	gates      *readiness.Gates
	fetcher    *fetch.Fetcher
	aggregator *aggregate.Aggregator
	poller     *poll.Poller
	verifier   *verification.Verifier
	forwarder  *forward.Forwarder
	membership *membership.Membership
	proposer   *propose.Proposer

	// epoch is that of the roster in peers.
	epoch       uint32
	nextTickAt  time.Duration
	undecodable undecodableBlock
	loadMeter   liveness.LoadMeter
	// query and answer are decoded into, to reuse their memory.
	query  message.Query
	answer message.Answer
}

// New returns an engine that owns state. Call Restore for each log record, then Start.
func New(config Config, state *execution.State) *Engine {
	parameters := config.Genesis.Parameters
	parameters.Verify = config.Verify.Resolve(parameters.Verify)
	e := &Engine{step: &step.Context{
		Genesis: config.Genesis, Parameters: &parameters, Timing: cmp.Or(config.Timing, step.DefaultTiming()),
		Self: config.Self, Random: config.Random,
		ReadWallClock: config.ReadWallClock, Process: config.Random.Uint64()>>1 | 1,
	}}
	e.chain = consensus.New(e.step, state)
	e.chain.SetRootHeader(config.RootHeader)
	e.peers = peers.New(e.step, e.chain)
	e.gates = readiness.New(e.step, e.chain, e.peers)
	if config.IsDiskUnverified {
		e.gates.SetDiskUnverified()
	}
	e.fetcher = fetch.New(e.step, e.chain, e.peers)
	e.aggregator = aggregate.New(e.step, e.chain, e.peers)
	e.poller = poll.New(e.step, e.chain, e.peers, e.gates, e.fetcher)
	e.verifier = verification.New(e.step, e.chain, e.peers, config.Authority)
	e.forwarder = forward.New(e.step, e.chain, e.peers, e.verifier)
	e.membership = membership.New(e.step, e.chain, e.peers, e.gates)
	e.proposer = propose.New(e.step, propose.Parts{
		Chain: e.chain, Peers: e.peers, Gates: e.gates, Fetcher: e.fetcher, Verifier: e.verifier, Forwarder: e.forwarder, Membership: e.membership,
	})
	return e
}

// Restore replays one log record. The driver handles Output.Executed and Output.Snapshots.
func (e *Engine) Restore(record chain.Record) (*Output, error) {
	e.step.BeginOutput()
	err := e.chain.Restore(record)
	e.membership.NoteCommitted(e.chain.TakeChanges().Committed) // Start adopts the rest of the restored state as a whole.
	return e.step.TakeOutput(), err
}

// Start begins polling. The node neither votes nor serves reads until it has caught up.
func (e *Engine) Start(now time.Duration) {
	e.step.Now = now
	e.step.BeginOutput()
	e.chain.Start()
	e.poller.Start()
	e.adoptRoster()
}

// GetState returns the durable state, which the caller must not modify.
func (e *Engine) GetState() *execution.State { return e.chain.GetState() }

// Step does the work that the inputs since the last Step, and the passing of time, have made due.
func (e *Engine) Step(now time.Duration) *Output {
	e.setTime(now)
	e.step.Output.Deadline = now + readiness.MaxStepGap
	if !e.gates.IsHalted() {
		e.poller.CloseRounds()
		e.applyChanges()
		e.chain.Advance(e.poller)
		e.applyChanges()
		e.aggregator.Step()
		e.poller.ReleaseQueries()
		if e.gates.Update() {
			e.membership.UpdateDeparture()
		}
		e.forwarder.Step()
		e.proposer.Step()
		e.fetcher.Step()
		_, hasPooledWork := e.forwarder.GetWork()
		e.poller.StartRounds(hasPooledWork || e.forwarder.CountPending() > 0 || e.membership.HasWork())
	}
	e.verifier.Step()
	e.chain.FlushLog(e.getMaxLogDelay())
	return e.step.TakeOutput()
}

// getMaxLogDelay returns how long an acceptance that no client waits for may wait for the next block's sync.
func (e *Engine) getMaxLogDelay() time.Duration {
	if e.gates.NeedsReports() || e.membership.GetMode() != membership.Running || e.chain.GetTip().Height+2 > e.chain.GetHorizon() {
		return 0
	}
	return e.peers.GetBlockInterval() * 5 / 4
}

// setTime begins every input. It runs the periodic work first, so that an answer carries a fresh heartbeat.
func (e *Engine) setTime(now time.Duration) {
	e.step.BeginOutput()
	e.gates.NoteInput(now)
	if e.step.Now = max(e.step.Now, now); e.step.Now >= e.nextTickAt && !e.gates.IsHalted() {
		e.nextTickAt = e.step.Now + liveness.Interval
		if e.gates.AwaitsFreshAnswer() {
			e.peers.RetractHeartbeat()
			if e.gates.GetPhase() != readiness.Ready {
				e.fetcher.NoteLongPause()
			}
		}
		isFit := e.gates.IsFit() && e.membership.GetMode() != membership.ShuttingDown
		if isFit && !e.gates.ReceivesAnswers() {
			isFit = false
			e.peers.KeepSelfLive()
		}
		e.peers.UpdateLiveness(isFit)
		e.membership.UpdateSpare()
		e.peers.Refresh()
		e.membership.RequestChange()
	}
}

// applyChanges tells the other parts what has happened to the chain.
func (e *Engine) applyChanges() {
	changes := e.chain.TakeChanges()
	if len(changes.Committed) > 0 {
		e.adoptRoster()
		e.gates.NoteProgress()
		e.membership.NoteCommitted(changes.Committed)
	}
	e.verifier.NoteChanges(&changes)
	e.peers.SetNeedsCommonBuild(e.verifier.IsOverBudget())
	e.forwarder.NoteChanges(&changes)
	e.proposer.NoteChanges(&changes)
	e.peers.Refresh()
	for _, backing := range changes.Backed {
		e.aggregator.AddBacking(backing)
	}
	if e.poller.CountsOwnedLocks() {
		e.aggregator.ReportOwnedLocks()
	}
}

func (e *Engine) adoptRoster() {
	if e.peers.GetRoster() == e.chain.GetState().Roster {
		return
	}
	isNewEpoch := e.peers.GetRoster() == nil || e.epoch != e.step.Epoch
	if e.epoch = e.step.Epoch; isNewEpoch {
		e.poller.DropRounds()
		e.fetcher.DropDelegations()
		e.aggregator.DropCounts()
		e.gates.Reset()
	}
	for _, slot := range e.peers.AdoptRoster(isNewEpoch) {
		e.gates.ForgetSlot(slot)
	}
	e.peers.Refresh()
}
