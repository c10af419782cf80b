package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/membership"
	"rowena.example/snownet/internal/protocol/parttest"
)

// rosterProposer proposes and accepts every block of a network of at most eight validators.
type rosterProposer struct {
	*parttest.Validator
	t       *testing.T
	members *membership.Membership
}

func (p *rosterProposer) acceptBlock(changes []chain.RosterChange) { p.acceptBlockInEpoch(0, changes) }

// acceptBlockInEpoch keeps the parent's epoch if that is greater.
func (p *rosterProposer) acceptBlockInEpoch(epoch uint32, changes []chain.RosterChange) {
	block, _ := p.Chain.GetState().Build(nil, chain.Header{Epoch: epoch}, changes, nil)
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

// A recovery keeps a draining survivor in the roster, although the chain holds its leave. Seven validators allow one request.
func TestMemberWhoseLeaveWasVoidedBlocksNoChange(t *testing.T) {
	for name, kind := range map[string]chain.ChangeKind{"its next leave": chain.Leave, "a newcomer's join": chain.Join} {
		t.Run(name, func(t *testing.T) {
			v := parttest.NewWithID(t, 7, 1)
			p, leaver := &rosterProposer{v, t, membership.New(v.Context, v.Chain, v.Peers, v.Gates)}, v.Genesis.Validators[6]
			getFutureSize := func() int { return v.Chain.GetState().Roster.GetSize(v.Chain.GetState().Height + v.Parameters.Depth) }
			p.acceptBlock([]chain.RosterChange{{Kind: chain.Leave, Validator: leaver}})
			require.Equal(t, 6, getFutureSize())
			var survivors []chain.RosterChange
			for _, validator := range v.Genesis.Validators {
				survivors = append(survivors, chain.RosterChange{Kind: chain.Survive, RequestHeight: 1, Validator: validator})
			}
			p.acceptBlockInEpoch(1, survivors)
			require.Equal(t, 7, getFutureSize())

			request, expectedSize := chain.RosterChange{Kind: kind, RequestHeight: 2, Validator: leaver}, 6
			if kind == chain.Join {
				request.Validator, expectedSize = chain.Validator{ID: 8, Name: "n7", Site: leaver.Site}, 8
			}
			p.members.ReceiveChange(request)
			changes := p.members.SelectChanges(v.Chain.GetRoot())
			require.Equal(t, []chain.RosterChange{request}, changes)
			p.acceptBlock(changes)
			require.Equal(t, expectedSize, getFutureSize())
		})
	}
}

func TestJoinLimitCoversNamesDrainedBeforeTheProposerStarted(t *testing.T) {
	p := removeHalfOfRoster(t, chain.Leave)
	p.members = membership.New(p.Context, p.Chain, p.Peers, p.Gates)
	require.Equal(t, []int{0, 32, 64, 96}, p.listJoinOffsets())
}

func TestProposerThatStartsAfterTheJoinOfADrainedNameCountsIt(t *testing.T) {
	p := removeHalfOfRoster(t, chain.Leave)
	p.acceptBlock(p.listChanges(chain.Join)[:1])
	p.members = membership.New(p.Context, p.Chain, p.Peers, p.Gates)
	require.Equal(t, []int{31, 63, 95}, p.listJoinOffsets())
}

// A proposer of release 4 admits drained names of which it does not know, so its blocks must stay valid.
func TestBlockMayAdmitDrainedNamesBeyondTheLimit(t *testing.T) {
	p := removeHalfOfRoster(t, chain.Leave)
	p.acceptBlock(p.listChanges(chain.Join))
	state := p.Chain.GetState()
	require.Equal(t, 8, state.Roster.GetSize(state.Height+p.Parameters.Depth))
}
