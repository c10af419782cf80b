// Package parttest sets up the shared parts of one validator, for the tests of the engine's parts.
package parttest

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/execution"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/liveness"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/readiness"
	"rowena.example/snownet/internal/protocol/step"
)

// AccountCount is the number of accounts, which all have a balance of 0.
const AccountCount = 100

// Validator is one started validator at the genesis of a network with three sites. It is the last in
// rank, so it has no role as a proposer or backup.
type Validator struct {
	*step.Context
	Chain *consensus.Chain
	Peers *peers.View
	Gates *readiness.Gates

	heartbeat uint16
}

// New returns a Validator in a roster of rosterSize. The ID of the validator in a slot is the slot plus 1.
func New(t testing.TB, rosterSize int) *Validator { return NewWithID(t, rosterSize, 0) }

// NewWithID is New for the validator with this ID, whatever its rank, unless id is 0.
func NewWithID(t testing.TB, rosterSize int, id chain.ValidatorID) *Validator {
	return NewInSites(t, rosterSize, 3, id)
}

// NewInSites is NewWithID for a network of siteCount sites, between which the slots alternate.
func NewInSites(t testing.TB, rosterSize, siteCount int, id chain.ValidatorID) *Validator {
	validators := make([]chain.Validator, rosterSize)
	for i := range validators {
		validators[i] = chain.Validator{ID: chain.ValidatorID(i + 1), Name: fmt.Sprint("n", i), Site: fmt.Sprint("site", i%siteCount)}
	}
	accounts := make(chain.Accounts, AccountCount*chain.AccountSize)
	parameters := chain.DefaultParameters()
	parameters.Verify = chain.VerifyBudgeted
	genesis, err := chain.NewGenesis(parameters, accounts, validators)
	require.NoError(t, err)
	state := execution.NewState(genesis, accounts)
	v := &Validator{Context: &step.Context{
		Genesis: genesis, Parameters: &genesis.Parameters, Random: rand.New(rand.NewPCG(1, 2)), Process: 1 << 40, Now: time.Second,
		Timing: step.DefaultTiming(), ReadWallClock: func() time.Time { return time.Time{} },
	}}
	for _, v.Self = range validators {
		if v.Self.ID == id || id == 0 && proposer.AssignRoles(genesis, state.Roster, 1, v.Self, 0, func(roster.Slot) proposer.Standing { return proposer.Fit }, proposer.Placement{}).Rank == rosterSize-1 {
			break
		}
	}
	v.Chain = consensus.New(v.Context, state)
	v.Peers = peers.New(v.Context, v.Chain)
	v.Gates = readiness.New(v.Context, v.Chain, v.Peers)
	v.Chain.Start()
	v.Gates.Reset()
	v.Peers.AdoptRoster(true)
	v.Peers.Refresh()
	return v
}

// CanVote implements consensus.Policy.
func (v *Validator) CanVote(uint64) bool { return true }

// GetShortcutTime implements consensus.Policy.
func (v *Validator) GetShortcutTime(*consensus.ConflictSet) time.Duration { return 0 }

// BuildBlock returns a valid child of parent, which differs from its siblings by header or transfers.
func (v *Validator) BuildBlock(parent *consensus.Node, header chain.Header, transfers ...chain.Transfer) *chain.Block {
	block, _ := v.Chain.GetState().Build(parent.Result, header, nil, transfers)
	return block
}

// AttachBlock hands block to the chain as verified, and returns its node.
func (v *Validator) AttachBlock(block *chain.Block) *consensus.Node {
	node := v.Chain.HoldBlock(block, false)
	v.Chain.ConfirmVerified(block.ID, true)
	v.Chain.Advance(v)
	return node
}

// SyncLog writes and confirms all buffered records, and returns the Output so far.
func (v *Validator) SyncLog() step.Output {
	v.Chain.FlushLog(0)
	v.Chain.ConfirmSynced(v.Output.Batch)
	return v.PopOutput()
}

// PopOutput returns the Output since the last call.
func (v *Validator) PopOutput() (output step.Output) {
	output, v.Output = v.Output, step.Output{}
	return output
}

// PopPackets is PopOutput for the datagrams of one kind. It returns their receivers and their bodies.
func (v *Validator) PopPackets(kind message.Kind) (receivers []chain.ValidatorID, bodies []*wire.Reader) {
	for _, datagram := range v.PopOutput().Datagrams {
		reader := wire.NewReader(datagram.Payload)
		if sentKind, _ := message.ReadHeader(&reader); sentKind == kind {
			receivers, bodies = append(receivers, datagram.To), append(bodies, &reader)
		}
	}
	return receivers, bodies
}

// PassTime lets duration pass, during which only the validators in the first liveCount slots, and
// this one, advance their heartbeats.
func (v *Validator) PassTime(duration time.Duration, liveCount int) {
	for endAt := v.Now + duration; v.Now < endAt; v.Now += liveness.Interval {
		v.heartbeat += liveness.BeatIncrement
		segment := []byte{0, 0}
		for range liveCount {
			segment = binary.BigEndian.AppendUint16(segment, v.heartbeat)
		}
		v.Peers.MergeHeartbeats(segment)
		for range 10 {
			v.Peers.NoteAnswer()
		}
		v.Peers.NoteRound(10, 10)
		v.Peers.UpdateLiveness(true)
		v.Peers.Refresh()
	}
}
