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
	"rowena.example/snownet/internal/protocol/liveness"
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

// Engine is one validator.
type Engine struct {
	Config
	parameters *chain.Parameters
	// state is the result of executing every durably accepted block.
	state *execution.State

	tree        tree
	log         logState
	peers       peerState
	poller      poller
	pacer       pacer
	heldQueries []heldQuery
	missing     []*missingBlock
	transfers   transferState
	proposal    proposalState
	membership  membershipState
	readiness   readinessState

	now, nextTickAt time.Duration
	counters        Counters
	output          Output
	// outputTaken says that the driver has seen output, so the next input starts a new one.
	outputTaken bool
	// payloads backs the datagrams of output.
	payloads []byte
}

// New returns an engine that owns state. Call Restore for each log record, then Start.
func New(config Config, state *execution.State) *Engine {
	e := &Engine{Config: config, parameters: &config.Genesis.Parameters, state: state}
	e.tree = newTree(state.Height, state.BlockID, e.parameters)
	e.log.commitments, e.log.carriers = map[uint64]execution.Commitments{}, map[uint64]chain.Header{}
	return e
}

// Start begins polling. The node neither votes nor serves reads until it has caught up.
func (e *Engine) Start(now time.Duration) {
	e.now = now
	e.beginOutput()
	e.tree.setArrivalTimes(now)
	e.tree.updatePreferredChain()
	e.log.published = e.captureView()
	e.poller = newPoller(e.Random)
	e.pacer = newPacer(now)
	e.transfers.backlogCredit = e.Random.Float64() * transfersPerDatagram
	e.adoptRoster()
}

// GetState returns the durable state, which the caller must not modify.
func (e *Engine) GetState() *execution.State { return e.state }

// Step does the work that the inputs since the last Step, and the passing of time, have made due.
func (e *Engine) Step(now time.Duration) *Output {
	e.setTime(now)
	e.output.Deadline = now + idleRoundInterval
	if e.isHalted() {
		e.commitBatch()
	} else {
		e.releaseHeldQueries()
		e.closeRounds()
		e.advanceConsensus()
		e.refreshPeers()
		e.updateReadiness()
		e.forwardTransfers()
		e.requestVerification()
		e.proposeBlock()
		e.fetchMissingBlocks()
		e.commitBatch()
		e.startRounds()
		if e.hasWork() {
			e.wakeAt(e.nextTickAt)
		}
	}
	e.outputTaken = true
	return &e.output
}

// setTime begins every input. It runs the periodic work first, so that an answer carries a fresh heartbeat.
func (e *Engine) setTime(now time.Duration) {
	e.beginOutput()
	e.readiness.noteGap(now, now-e.now)
	e.now = max(e.now, now)
	if e.now >= e.nextTickAt && !e.isHalted() {
		e.nextTickAt = e.now + liveness.Interval
		e.updateLiveness()
		e.refreshPeers() // Resends must not go to a peer that has just become a suspect.
		e.resendTransfers()
		e.requestRosterChange()
	}
}

func (e *Engine) beginOutput() {
	if !e.outputTaken {
		return
	}
	previous := &e.output
	e.output = Output{
		Datagrams: previous.Datagrams[:0], Messages: truncate(previous.Messages), Verify: truncate(previous.Verify),
		Records: truncate(previous.Records), Executed: truncate(previous.Executed), Snapshots: truncate(previous.Snapshots),
		Decided: previous.Decided[:0], Stages: previous.Stages[:0],
	}
	e.payloads, e.outputTaken = e.payloads[:0], false
}

// truncate empties a slice for reuse, without keeping what its elements point to alive.
func truncate[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}

// wakeAt asks for a Step no later than deadline.
func (e *Engine) wakeAt(deadline time.Duration) { e.output.Deadline = min(e.output.Deadline, deadline) }

// isDue reports whether deadline has come, and otherwise asks for a Step when it does.
func (e *Engine) isDue(deadline time.Duration) bool {
	if e.now < deadline {
		e.wakeAt(deadline)
	}
	return e.now >= deadline
}

// hasWork reports whether anything waits on this node's polls.
func (e *Engine) hasWork() bool {
	return len(e.tree.undecided) > 0 || len(e.missing) > 0 || e.transfers.pending.Len() > 0 ||
		!e.readiness.servesReads || !e.peers.hasQuorum || e.membership.mode != running
}

// getHorizon returns the greatest height whose roster and digest the durable state fixes.
func (e *Engine) getHorizon() uint64 { return e.state.Height + e.parameters.Depth }

func (e *Engine) recordStage(stage Stage, since time.Duration) {
	e.output.Stages = append(e.output.Stages, StageTime{stage, e.now - since})
}
