// Package step holds what all parts of an engine share during one step: the time, the configuration and the output.
package step

import (
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/message"
)

// Datagram is a payload for one peer's ReceiveDatagram. It may be lost, duplicated or reordered.
type Datagram struct {
	To      chain.ValidatorID
	Payload []byte
}

// Message is a payload for one peer's ReceiveMessage: Prefix, then GetBody(). It may be lost.
// One with neither only opens the stream that later ones will need.
type Message struct {
	To     chain.ValidatorID
	Prefix []byte
	Block  *chain.Block
	// Delta, unless it is nil, encodes Block by reference to an earlier message of the same stream. Without Block, it is
	// a block's own encoding.
	Delta []byte
	// Chunk, unless it is nil, is the part of a block that Prefix describes. Block may then be nil.
	Chunk []byte
}

// GetBody returns the bytes that follow Prefix.
func (m *Message) GetBody() []byte {
	if m.Chunk != nil {
		return m.Chunk
	} else if m.Delta != nil || m.Block == nil {
		return m.Delta
	}
	return m.Block.Bytes()
}

// Output is the work that one Step asks of its driver. Its slices and the datagram payloads are
// valid until the next call of an Engine method that takes the time. The values that the other
// slices point to are immutable.
type Output struct {
	Datagrams []Datagram
	Messages  []Message
	// Jobs are the signature checks that the driver runs, and then passes to ConfirmJob.
	Jobs []*verdict.Job
	// Verify lists the blocks among Jobs. Drivers ignore it.
	// Assemblies lists blocks whose chunks the driver decodes and reports with ConfirmAssembled.
	Assemblies []message.Assembly
	Verify     []*chain.Block
	// VerifyTransfers are the forwarded transfers among Jobs, and VerifyParts their verdicts. Drivers ignore both.
	VerifyTransfers []chain.Transfer
	VerifyParts     []chain.Part
	// Records are appended to the log. Once they and all earlier ones are synced, the driver calls
	// ConfirmSynced(Batch). It may sync several batches together and confirm only the last.
	Records []chain.Record
	Batch   uint64
	// Executed lists the blocks that became durably accepted, in order. Clients may now hear of them.
	Executed []chain.ExecutedBlock
	// Snapshots are private copies of the state. The driver encodes each one in the background,
	// reports its hash with ConfirmSnapshot, and stores it.
	Snapshots []*execution.State
	// Decided lists the transfers submitted here whose nonce was used or expired by Executed.
	Decided []Decision
	// Refused lists the transfers submitted here that no block can hold any more, since Executed has replaced their keys.
	Refused []Refusal
	// Arrivals lists the new blocks and chunks, for the driver's trace.
	Arrivals []Arrival
	// Stages lists durations for the driver's metrics.
	Stages []StageTime
	// Deadline is the latest time for the next Step.
	Deadline time.Duration
}

// Arrival says that a peer has sent a block, or a chunk that travels in Tree.
type Arrival struct {
	Height  uint64
	BlockID chain.Hash
	Tree    int
	From    chain.ValidatorID
	// IsFetched says that the node had asked From for it.
	IsFetched bool
}

// Decision is the final answer for a transfer submitted to this node.
type Decision struct {
	Payment chain.Payment
	// Use is the winner of the nonce. For an expired nonce, Use.Payment is Payment and Use.Outcome
	// is chain.NonceExpired.
	Use chain.NonceUse
}

// Refusal ends the submissions of Payment that are signed with the sender's keys up to the keytable.Key.Number KeyNumber.
// One with a later key may still be accepted.
type Refusal struct {
	Payment   chain.Payment
	KeyNumber int
}

// Stage names one step of a transfer's path.
type Stage string

// The first and last stage are timed for each transfer at its entry node, the others for each block.
const (
	StagePropose Stage = "submit_to_block"
	StageVerify  Stage = "block_to_verified"
	StageLock    Stage = "verified_to_locked"
	StageDecide  Stage = "locked_to_decided"
	StageSync    Stage = "decided_to_durable"
	StageTotal   Stage = "submit_to_durable"
)

// StageTime is one measurement of a Stage.
type StageTime struct {
	Stage    Stage
	Duration time.Duration
}

// Counters only grow during an Engine's life.
type Counters struct {
	Queries, Rounds, RoundTimeouts     uint64
	ProposedBlocks, AbandonedBlocks    uint64
	InvalidBlocks, DroppedBlocks       uint64
	FetchRequests, LaterBallots        uint64
	ResentTransfers, DroppedTransfers  uint64
	InvalidTransfers                   uint64
	RefusedTransfers, MalformedPackets uint64
	// The acceptances are counted by the evidence that decided them. Imported blocks are in none.
	SampledAcceptances, CountedAcceptances, AdoptedAcceptances uint64
	// RouteTimeouts and RelayTimeouts count the transfer packets and blocks that were not acknowledged in time.
	RouteTimeouts, RelayTimeouts uint64
	// VerifiedSignatures were checked here, clients' own apart, and CoveredSignatures were left to verdicts.
	VerifiedSignatures, CoveredSignatures uint64
	// SharedSignatures had been checked in the node's group, and SharingTimeouts counts the late members of that.
	SharedSignatures, SharingTimeouts uint64
	// VerdictTimeouts counts late verifiers, and IncompleteVerdicts the batches that left without all verdicts of some build.
	IssuedVerdicts, VerdictTimeouts, IncompleteVerdicts uint64
	// ForgeriesWithVerdicts counts the blocks in which an invalid signature had enough verdicts.
	ForgeriesWithVerdicts uint64
	// DamagedChunks counts the received chunks that did not match their checksum.
	DamagedChunks uint64
	// Demotions counts the proposers that were replaced within their term.
	Demotions uint64
	// RivalHeights counts the decided heights that had several valid blocks, and NearEvenSplits those
	// whose first round gave none of them over 60%.
	RivalHeights, NearEvenSplits uint64
	// RivalConflicts counts nonces that an abandoned block gave to another payment than the
	// accepted block of its height did.
	RivalConflicts uint64
}
