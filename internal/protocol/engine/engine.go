// Package engine is the validator as a pure state machine.
//
// A driver feeds it inputs, calls Step, and carries out the Output. The engine has no goroutine,
// socket, file or clock, and takes its randomness from Config, so the node and the simulator run
// the same code and a seed replays a run. It is not safe for concurrent use.
//
// Two heights matter. The decided height is what consensus has settled. The durable height follows
// it once the driver confirms the sync; blocks are executed, and clients and peers are told, only
// up to the durable height. Likewise, peers hear of a vote or a lock only after it is synced.
//
// Times are durations on any monotonic clock. They affect speed, never safety.
package engine

import (
	"math/rand/v2"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/forward"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/poll"
	"rowena.example/snownet/internal/protocol/propose"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

// Config is what an Engine needs besides its state.
type Config struct {
	Genesis *chain.Genesis
	Self    chain.Validator
	// Random draws the samples. In production its seed must be secret.
	Random *rand.Rand
	// ClockOrigin is the wall time at which the engine's clock reads 0. It only dates proposals.
	ClockOrigin time.Time
}

// Engine is one validator. It passes inputs to its parts, and the effects of one part to the others.
type Engine struct {
	step       *step.Context
	chain      *consensus.Chain
	peers      *peers.View
	gates      *readiness.Gates
	fetcher    *fetch.Fetcher
	poller     *poll.Poller
	forwarder  *forward.Forwarder
	membership *membership.Requests
	proposer   *propose.Proposer

	nextTickAt time.Duration
	scratch    []snow.Stance
}

// New returns an engine that owns state. Call Restore for each log record, then Start.
func New(config Config, state *execution.State) *Engine {
	e := &Engine{step: &step.Context{
		Genesis: config.Genesis, Parameters: &config.Genesis.Parameters, Self: config.Self, Random: config.Random, ClockOrigin: config.ClockOrigin,
	}}
	e.chain = consensus.New(e.step, state)
	e.peers = peers.New(e.step, e.chain)
	e.gates = readiness.New(e.step, e.chain, e.peers)
	e.fetcher = fetch.New(e.step, e.chain, e.peers)
	e.poller = poll.New(e.step, e.chain, e.peers, e.gates, e.fetcher)
	e.forwarder = forward.New(e.step, e.chain, e.peers, e.poller)
	e.membership = membership.New(e.step, e.chain, e.peers, e.gates, e.forwarder)
	e.proposer = propose.New(e.step, e.chain, e.peers, e.gates, e.fetcher, e.poller, e.forwarder, e.membership)
	return e
}

// Restore replays one log record. The driver handles Output.Executed and Output.Snapshots.
func (e *Engine) Restore(record chain.Record) (*Output, error) {
	e.step.BeginOutput()
	err := e.chain.Restore(record)
	e.applyChainChanges()
	return e.step.TakeOutput(), err
}

// Start begins polling. The node neither votes nor serves reads until it has caught up.
func (e *Engine) Start(now time.Duration) {
	e.step.Now = now
	e.step.BeginOutput()
	e.chain.Start()
	e.poller.Start()
	e.forwarder.Start()
	e.adoptRoster()
}

// GetState returns the durable state, which the caller must not modify.
func (e *Engine) GetState() *execution.State { return e.chain.GetState() }

// Step does the work that the inputs since the last Step, and the passing of time, have made due.
func (e *Engine) Step(now time.Duration) *Output {
	e.SetTime(now)
	e.step.Output.Deadline = now + poll.IdleRoundInterval
	if e.gates.IsHalted() {
		e.chain.CommitBatch()
		return e.step.TakeOutput()
	}
	e.poller.ReleaseHeldQueries()
	e.poller.CloseRounds()
	e.chain.AdvanceConsensus(func(height uint64) bool { return e.gates.CanVote() && e.peers.IsMember(height) })
	e.applyChainChanges()
	e.refreshView()
	if e.gates.UpdateReadiness() {
		e.membership.UpdateDeparture()
	}
	e.forwarder.ForwardTransfers()
	e.forwarder.RequestVerification()
	e.proposer.ProposeBlock()
	e.fetcher.FetchMissingBlocks()
	e.chain.CommitBatch()
	e.poller.StartRounds(e.hasWork())
	if e.hasWork() {
		e.step.WakeAt(e.nextTickAt)
	}
	return e.step.TakeOutput()
}

// SetTime begins every input. It runs the periodic work first, so that an answer carries a fresh heartbeat.
func (e *Engine) SetTime(now time.Duration) {
	e.step.BeginOutput()
	e.gates.NoteTime(now)
	e.step.Now = max(e.step.Now, now)
	if e.step.Now >= e.nextTickAt && !e.gates.IsHalted() {
		e.nextTickAt = e.step.Now + liveness.Interval
		e.poller.UpdateLiveness(e.gates.CanVote() && !e.membership.IsShuttingDown() && e.gates.IsUpToDate())
		e.refreshView() // Resends must not go to a peer that has just become a suspect.
		e.forwarder.ResendTransfers()
		e.membership.RequestRosterChange()
	}
}

func (e *Engine) applyChainChanges() {
	joined, hasFreedTransfers := e.chain.TakeChanges()
	for _, node := range joined {
		e.forwarder.MarkProposed(node)
	}
	if hasFreedTransfers {
		e.forwarder.NoteWork()
	}
}

func (e *Engine) adoptRoster() {
	if e.peers.GetRoster() == e.chain.GetState().Roster {
		return
	}
	isNewEpoch := e.peers.GetRoster() == nil || e.gates.GetEpoch() != e.chain.GetState().Epoch
	if isNewEpoch {
		e.poller.DropRounds()
		e.gates.Start()
	}
	for _, slot := range e.peers.AdoptRoster(isNewEpoch) {
		e.gates.ForgetSlot(slot)
	}
	e.refreshView()
}

func (e *Engine) refreshView() {
	changes := e.peers.Refresh()
	if changes.IsRebuilt {
		e.poller.UpdateBurstRounds()
	}
	if changes.HasNewProposers {
		e.proposer.RestartTimeout()
	}
	if changes.LostProposer {
		e.forwarder.HandOverPool()
	}
	if changes.LostCollector {
		e.forwarder.Reroute()
	}
}

// hasWork reports whether anything waits on this node's polls.
func (e *Engine) hasWork() bool {
	return len(e.chain.ListUndecided()) > 0 || e.fetcher.CountMissing() > 0 || e.forwarder.CountPending() > 0 ||
		!e.gates.ServesReads() || !e.peers.HasQuorum() || e.membership.IsDraining() || e.membership.IsShuttingDown()
}
