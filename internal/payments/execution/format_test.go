package execution

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
)

// newFormat0Rollout returns a chain of blockCount chain.Format0 blocks, and their IDs. Its next block switches the format.
func newFormat0Rollout(t *testing.T, blockCount int) (r *rollout, ids ancestry.IDList) {
	r = newRollout(t, 1)
	r.upgraded.SetBuildFormat(chain.Format0)
	for range blockCount {
		ids = append(ids, r.acceptBlock().ID)
	}
	require.Equal(t, chain.Format0, r.old.Format)
	r.upgraded.SetBuildFormat(chain.CurrentFormat)
	return r, ids
}

func (r *rollout) buildArchiveChange(kind chain.ChangeKind, instance byte) chain.RosterChange {
	return chain.RosterChange{Kind: kind, RequestHeight: r.old.Height, Validator: r.validators[0], Archive: chain.Archive{Instance: chain.InstanceID{instance}, Name: "n0"}}
}

func (r *rollout) buildSpanChange(baseID chain.Hash, ids ancestry.IDList) chain.RosterChange {
	return chain.RosterChange{Kind: chain.RecordSpans, Validator: r.validators[0], Spans: &chain.SpanRecord{BaseID: baseID, FirstHeight: 1, Hashes: []chain.Hash{ids.ComputeHash()}}}
}

func TestSwitchBlockMayCarryTheArchivesAndTheEarlierSpans(t *testing.T) {
	r, ids := newFormat0Rollout(t, 5)
	result := r.acceptBlock(r.buildArchiveChange(chain.AddArchive, 1), r.buildSpanChange(ids[4], ids))
	require.Equal(t, chain.Format1, r.old.Format)
	require.True(t, r.old.Archives.Contains(chain.InstanceID{1}))
	require.True(t, r.old.Ancestry.GetSpan(1).Matches(ids))
	require.Equal(t, ancestry.Ancestor, r.old.Ancestry.CheckAncestry(result.Height, result.ID))
}

func TestSwitchWaitsForNoArchive(t *testing.T) {
	r, ids := newFormat0Rollout(t, 5)
	require.Equal(t, chain.Format1, r.acceptBlock().Format)
	require.Zero(t, r.old.Archives.Count())
	require.Equal(t, ancestry.Unknown, r.old.Ancestry.CheckAncestry(1, ids[0]))

	require.Empty(t, r.acceptBlock(r.buildSpanChange(ids[3], ids[:4])).Changes, "it was derived before the last old block was decided")
	change := r.buildSpanChange(ids[4], ids)
	require.True(t, r.old.IsEffective(change))
	r.acceptBlock(change)
	require.False(t, r.old.IsEffective(change))
	require.True(t, r.old.Ancestry.GetSpan(1).Matches(ids))
}

func TestFormatNeverFalls(t *testing.T) {
	state := newTestState(t)
	_, parent := state.Build(nil, chain.Header{}, nil, nil)
	require.Equal(t, chain.Format1, parent.Format)
	child, _ := state.Build(parent, chain.Header{}, nil, nil)
	header := child.Header
	header.Format = chain.Format0
	_, err := state.Execute(parent, chain.NewBlock(header, nil, nil))
	require.ErrorContains(t, err, "has format version 0, but its parent has 1")
}

func TestSwitchKeepsAUsersRuleVersionInForce(t *testing.T) {
	r := newRollout(t, 1)
	r.upgraded.SetBuildFormat(chain.Format0)
	r.acceptBlock(append(r.listAnnouncements(r.upgraded, r.validators), r.listRequest(nextRules)...)...)
	r.upgraded.SetBuildFormat(chain.CurrentFormat)
	result := r.acceptBlock()
	require.Equal(t, chain.Format1, result.Format)
	require.Equal(t, nextRules, result.Rules)
	require.Equal(t, []chain.Outcome{chain.InsufficientFunds}, result.Outcomes)
}

func TestFirstBlockOfAnEpochSwitchesTheFormatAndReplacesArchives(t *testing.T) {
	r, _ := newFormat0Rollout(t, 5)
	startEpoch := func(epoch uint32, changes ...chain.RosterChange) {
		block, _ := r.old.Build(nil, chain.Header{Epoch: epoch}, append(changes, chain.RosterChange{Kind: chain.Survive, Validator: r.validators[0]}), nil)
		require.Equal(t, chain.Survive, block.Changes[0].Kind)
		_, err := r.old.Apply(block)
		require.NoError(t, err)
		r.old, err = DecodeState(r.old.genesis, r.old.Encode())
		require.NoError(t, err)
	}
	startEpoch(1_800_000_000, r.buildArchiveChange(chain.AddArchive, 1), r.buildArchiveChange(chain.AddArchive, 2))
	added := r.buildArchiveChange(chain.AddArchive, 3)
	startEpoch(math.MaxUint32, added, r.buildArchiveChange(chain.RemoveArchive, 1), r.buildArchiveChange(chain.RemoveArchive, 2), r.buildArchiveChange(chain.RemoveArchive, 3))
	require.Equal(t, []chain.Archive{added.Archive}, r.old.Archives.List())
	starts := r.old.Ancestry.ListEpochStarts()
	require.Len(t, starts, 2)
	require.Equal(t, uint64(5), starts[0].Parent.Height)
	require.Equal(t, starts[0].Head, starts[1].Parent)
	require.Equal(t, uint32(math.MaxUint32), starts[1].Epoch)
}

func TestEvictionRemovesNoArchive(t *testing.T) {
	r := newRollout(t, 4)
	r.acceptBlock(r.buildArchiveChange(chain.AddArchive, 1))
	require.Len(t, r.acceptBlock(chain.RosterChange{Kind: chain.Evict, RequestHeight: 1, Validator: r.validators[0]}).Changes, 1)
	require.Equal(t, 1, r.old.Archives.Count())
	require.Equal(t, []string{r.validators[0].Name}, r.old.Archives.ListEvictedNames())
	require.Zero(t, r.old.Archives.GetUnlistedHeight())
}

func TestEvictionsBeforeTheSwitchAreUnlisted(t *testing.T) {
	r, _ := newFormat0Rollout(t, 3)
	switchHeight := r.acceptBlock().Height
	r.acceptBlock()
	require.Equal(t, switchHeight-1, r.old.Archives.GetUnlistedHeight())
}

func TestCommitmentCoversTheArchivesAndTheAncestry(t *testing.T) {
	r, ids := newFormat0Rollout(t, 5)
	r.acceptBlock()
	withArchive, withSpan := r.old.Clone(), r.old.Clone()
	for state, change := range map[*State]chain.RosterChange{withArchive: r.buildArchiveChange(chain.AddArchive, 1), withSpan: r.buildSpanChange(ids[4], ids)} {
		result := Result{Archives: state.Archives, Ancestry: state.Ancestry}
		require.True(t, result.applyHistoryChange(state.Height+1, false, change))
		state.Archives, state.Ancestry = result.Archives, result.Ancestry
		_, err := DecodeCommittedState(state.genesis, state.Encode(), &chain.Header{Rules: chain.Rules2, SnapshotHash: r.old.ComputeCommitment(chain.Rules2)})
		require.ErrorContains(t, err, "the snapshot's state has hash")
	}
}

func TestPaymentsThatDifferOnlyInTheirReferencesConflict(t *testing.T) {
	state, first, second := newTestState(t), buildTransfer(0, 10, 0), buildTransfer(0, 10, 0)
	first.Reference, second.Reference = 1, 2
	block, result := state.Build(nil, chain.Header{}, nil, []chain.Transfer{first, second})
	state.Commit(result)
	require.Equal(t, []chain.Transfer{first}, block.Transfers)
	require.Equal(t, uint64(90), state.Ledger.GetBalance(0))
}
