package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/parttest"
)

const firstBuild, secondBuild = 2, 4

// holdOwnedBlock returns a validator of firstBuild that is verifying an owned block, and its log so far.
func holdOwnedBlock(t *testing.T) (v *parttest.Validator, owned *chain.Block, records []chain.Record) {
	v = parttest.New(t, 6)
	v.Chain.SetBuild(firstBuild)
	parent := v.AttachBlock(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
	owned = v.BuildBlock(parent, chain.Header{Flags: chain.FlagOwned}, chain.Transfer{})
	v.Chain.HoldBlock(owned, false)
	return v, owned, v.SyncLog().Records
}

// restartAndVerify replays records on build, whose check of owned's signatures gives isValid.
func restartAndVerify(t *testing.T, build uint64, records []chain.Record, owned *chain.Block, isValid bool) *parttest.Validator {
	v := parttest.New(t, 6)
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
