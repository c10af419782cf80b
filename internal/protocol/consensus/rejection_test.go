package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/snow"
)

const firstBuild, secondBuild = 2, 4

// holdOwnedBlock returns a validator of firstBuild that is verifying an owned block, and its log so far.
func holdOwnedBlock(t *testing.T) (v *parttest.Validator, owned *chain.Block, records []chain.Record) {
	v = parttest.New(t, 5)
	v.Chain.SetBuild(firstBuild)
	parent := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
	owned = v.BuildBlock(parent, chain.Header{Flags: chain.FlagOwned}, chain.Transfer{})
	v.Chain.HoldBlock(owned, false)
	return v, owned, v.SyncLog().Records
}

// restartAndVerify replays records on build, whose check of owned's signatures gives isValid.
func restartAndVerify(t *testing.T, build uint64, records []chain.Record, owned *chain.Block, isValid bool) *parttest.Validator {
	v := parttest.New(t, 5)
	v.Chain = consensus.New(v.Context, v.Chain.GetState())
	v.Chain.SetBuild(build)
	for _, record := range records {
		require.NoError(t, v.Chain.Restore(record))
	}
	v.Chain.Start()
	v.Chain.HoldBlock(owned, false)
	for _, block := range v.PopOutput().Verify {
		v.Chain.ConfirmVerified(block.ID, isValid || block.ID != owned.ID)
	}
	v.Chain.Advance(v)
	v.SyncLog()
	v.Chain.Advance(v)
	return v
}

func isReportedInvalid(v *parttest.Validator, owned *chain.Block) bool {
	voteStates := v.Chain.BuildBranch(owned.Height, nil).VoteStates
	return len(voteStates) > 0 && voteStates[0].Rejected.Child == owned.ID
}

func TestInvalidSignatureIsReportedOnlyOnceThatIsSynced(t *testing.T) {
	v, owned, _ := holdOwnedBlock(t)
	v.Chain.ConfirmVerified(owned.ID, false)
	v.Chain.Advance(v)
	v.Chain.FlushLog(1 << 40)
	require.NotEmpty(t, v.Output.Records, "the rejection waits for another record's sync")
	v.Chain.MarkDirty()
	v.Chain.Advance(v)
	require.False(t, isReportedInvalid(v, owned), "reported before the sync")
	v.SyncLog()
	v.Chain.Advance(v)
	require.True(t, isReportedInvalid(v, owned))
}

func TestBuildThatBackedABlockNeverReportsIt(t *testing.T) {
	v, owned, records := holdOwnedBlock(t)
	v.Chain.ConfirmVerified(owned.ID, true)
	v.Chain.Advance(v)
	records = append(records, v.SyncLog().Records...)
	require.False(t, isReportedInvalid(restartAndVerify(t, firstBuild, records, owned, false), owned), "backed and reported")
	require.True(t, isReportedInvalid(restartAndVerify(t, secondBuild, records, owned, false), owned), "a rollback is bound by another build")
}

func TestBuildThatReportedABlockNeverBacksIt(t *testing.T) {
	v, owned, records := holdOwnedBlock(t)
	v.Chain.ConfirmVerified(owned.ID, false)
	v.Chain.Advance(v)
	records = append(records, v.SyncLog().Records...)
	restarted := restartAndVerify(t, firstBuild, records, owned, true)
	require.False(t, restarted.Chain.FindNode(owned.ID).IsAttached(), "reported and backed")
	require.True(t, isReportedInvalid(restarted, owned))
	require.True(t, restartAndVerify(t, secondBuild, records, owned, true).Chain.FindNode(owned.ID).IsAttached())
}

// Of five, four are a quorum and one may have forgotten its lock. So three must have forgone the block.
func TestBackerVotesForARivalOnlyOnceNoQuorumCanHaveLockedTheForgery(t *testing.T) {
	for name, test := range map[string]struct {
		editThirdReport func(voteState *snow.VoteState)
		isValidHere     bool
		expectedVote    bool
	}{
		"three have forgone it":                {func(*snow.VoteState) {}, false, true},
		"it is valid here":                     {func(*snow.VoteState) {}, true, false},
		"the third has not voted":              {func(s *snow.VoteState) { s.Vote = snow.Choice{} }, false, false},
		"the third locked it on another build": {func(s *snow.VoteState) { s.Lock = s.Rejected }, false, false},
		"the third does not find it invalid":   {func(s *snow.VoteState) { s.Rejected = snow.Choice{} }, false, false},
	} {
		v, owned, records := holdOwnedBlock(t)
		v.Chain.ConfirmVerified(owned.ID, true)
		v.Chain.Advance(v)
		v = restartAndVerify(t, firstBuild, append(records, v.SyncLog().Records...), owned, test.isValidHere)
		rival := v.AttachBlock(v.BuildBlock(v.Chain.FindNode(owned.Parent), chain.Header{}))
		for slot := roster.Slot(1); slot <= 3; slot++ {
			voteState := snow.VoteState{Preferred: rival.ID, Vote: snow.Choice{Ballot: 1, Child: rival.ID}, Rejected: snow.Choice{Child: owned.ID}}
			if slot == 3 {
				test.editThirdReport(&voteState)
			}
			v.Chain.Observe(slot, &message.Branch{FromHeight: owned.Height, Parent: owned.Parent, VoteStates: []snow.VoteState{voteState}})
		}
		v.Chain.Advance(v)
		v.SyncLog()
		require.Equal(t, test.expectedVote, v.Chain.BuildBranch(owned.Height, nil).VoteStates[0].Vote.Child == rival.ID, name)
		require.False(t, isReportedInvalid(v, owned), name)
	}
}
