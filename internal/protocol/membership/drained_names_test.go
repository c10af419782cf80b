package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/parttest"
)

// rosterProposer proposes and accepts every block of a network that began with eight validators.
type rosterProposer struct {
	*parttest.Validator
	t       *testing.T
	members *membership.Membership
}

func (p *rosterProposer) acceptBlock(changes []chain.RosterChange) {
	block, _ := p.Chain.GetState().Build(nil, chain.Header{}, changes, nil)
	require.NoError(p.t, p.Chain.ImportAccepted([]*chain.Block{block}))
	p.SyncLog()
	p.members.NoteCommitted(p.Chain.TakeChanges().Committed)
	p.Peers.AdoptRoster(false)
	p.Peers.Refresh()
	p.PassTime(time.Second, 8)
}

// listChanges returns a change of kind for each of the last four validators.
func (p *rosterProposer) listChanges(kind chain.ChangeKind) (changes []chain.RosterChange) {
	for _, validator := range p.Genesis.Validators[4:] {
		changes = append(changes, chain.RosterChange{Kind: kind, RequestHeight: p.Chain.GetState().Height, Validator: validator})
	}
	return changes
}

func removeHalfOfRoster(t *testing.T, kind chain.ChangeKind) *rosterProposer {
	v := parttest.NewWithID(t, 8, 1)
	p := &rosterProposer{v, t, membership.New(v.Context, v.Chain, v.Peers, v.Gates)}
	for state := v.Chain.GetState(); state.Roster.GetSize(state.Height+1) > 4; {
		p.acceptBlock(p.listChanges(kind))
	}
	return p
}

// listJoinOffsets repeats the four joins for 100 blocks, and returns the index of each join's block.
func (p *rosterProposer) listJoinOffsets() (offsets []int) {
	for offset := range 100 {
		for _, change := range p.listChanges(chain.Join) {
			p.members.ReceiveChange(change)
		}
		changes := p.members.SelectChanges(p.Chain.GetRoot())
		for range changes {
			offsets = append(offsets, offset)
		}
		p.acceptBlock(changes)
	}
	return offsets
}

func TestJoinLimitCoversDrainedNamesButNotEvictedOnes(t *testing.T) {
	require.Equal(t, []int{0, 32, 64, 96}, removeHalfOfRoster(t, chain.Leave).listJoinOffsets())
	require.Equal(t, []int{0, 0, 0, 0}, removeHalfOfRoster(t, chain.Evict).listJoinOffsets())
}

func TestUndecidedJoinOfADrainedNameCountsAgainstTheLimit(t *testing.T) {
	p := removeHalfOfRoster(t, chain.Leave)
	joins := p.listChanges(chain.Join)
	block, _ := p.Chain.GetState().Build(nil, chain.Header{}, joins[:1], nil)
	p.members.ReceiveChange(joins[1])
	require.Len(t, p.members.SelectChanges(p.Chain.GetRoot()), 1)
	require.Empty(t, p.members.SelectChanges(p.AttachBlock(block)))
}

// A recovery keeps a draining survivor in the roster, although the log holds its leave.
func TestMemberWhoseLeaveWasVoidedBlocksNoChange(t *testing.T) {
	v := parttest.NewWithID(t, 7, 1)
	members, leaver := membership.New(v.Context, v.Chain, v.Peers, v.Gates), v.Genesis.Validators[6]
	block, _ := v.Chain.GetState().Build(nil, chain.Header{}, []chain.RosterChange{{Kind: chain.Leave, Validator: leaver}}, nil)
	members.NoteCommitted([]*consensus.Node{{Block: block}})
	v.PassTime(time.Second, 7)
	members.ReceiveChange(chain.RosterChange{Kind: chain.Leave, Validator: leaver})
	require.Len(t, members.SelectChanges(v.Chain.GetRoot()), 1)
}

func TestJoinLimitCoversNamesDrainedBeforeTheProposerStarted(t *testing.T) {
	p := removeHalfOfRoster(t, chain.Leave)
	p.members = membership.New(p.Context, p.Chain, p.Peers, p.Gates)
	offsets := p.listJoinOffsets()
	require.Len(t, offsets, 4)
	var violation error
	if offsets[1]-offsets[0] < 32 {
		violation = fmt.Errorf("joins at the block offsets %v, expected 32 blocks between them", offsets)
	}
	knownissue.ExpectFailure(t, "drained-names-after-restart", violation)
}
