package verification_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/step"
	"rowena.example/snownet/internal/protocol/verification"
)

const (
	rosterSize = 36
	selfID     = 1
	// peakCount transfers at once exceed the default budget.
	peakCount = 3000
)

var accounts = make(chain.Accounts, parttest.AccountCount*chain.AccountSize)

// getMachine puts two consecutive validators of a site on each machine.
func getMachine(id chain.ValidatorID) uint64 { return uint64(1 + (id-1)%3 + (id-1)/6*3) }

func newAuthority(build string, id chain.ValidatorID) *verdict.Authority {
	return &verdict.Authority{Key: verdict.DeriveKey([]byte(build)), Machine: getMachine(id), PublicKeys: accounts}
}

// forgeryChecker finds a transfer invalid if its signature is not zero.
type forgeryChecker struct{}

func (c forgeryChecker) VerifyAll(transfers []chain.Transfer) bool {
	return len(c.FindInvalid(transfers)) == 0
}

func (forgeryChecker) FindInvalid(transfers []chain.Transfer) (invalid []int) {
	for index := range transfers {
		if transfers[index].Signature[0] != 0 {
			invalid = append(invalid, index)
		}
	}
	return invalid
}

func buildTransfers(count int) []chain.Transfer {
	transfers := make([]chain.Transfer, count)
	for index := range transfers {
		transfers[index].From, transfers[index].Nonce = uint32(index%parttest.AccountCount), uint64(index/parttest.AccountCount)
	}
	return transfers
}

// fixture is the validator selfID. The last newCount validators run the build "new", and the others "old".
type fixture struct {
	*parttest.Validator
	*verification.Verifier
	t        *testing.T
	newCount int
}

func newFixture(t *testing.T, newCount int) *fixture {
	f := &fixture{Validator: parttest.NewWithID(t, rosterSize, selfID), t: t, newCount: newCount}
	profiles := step.Profiles{}
	for id := chain.ValidatorID(1); id <= rosterSize; id++ {
		profiles[id] = step.Profile{Machine: step.MachineID(getMachine(id)), Build: f.getAuthority(id).Key.GetBuild()}
	}
	f.Peers.SetProfiles(profiles)
	f.Peers.Refresh()
	f.PopOutput()
	f.Verifier = verification.New(f.Context, f.Chain, f.Peers, f.getAuthority(selfID))
	return f
}

func (f *fixture) getAuthority(id chain.ValidatorID) *verdict.Authority {
	if int(id) > rosterSize-f.newCount {
		return newAuthority("new", id)
	}
	return newAuthority("old", id)
}

func (f *fixture) popRequests() map[chain.ValidatorID]message.VerdictRequest {
	requests := map[chain.ValidatorID]message.VerdictRequest{}
	for _, sent := range f.PopOutput().Messages {
		reader := wire.NewReader(sent.Prefix)
		message.ReadHeader(&reader)
		requests[sent.To] = message.ReadVerdictRequest(&reader)
		require.NoError(f.t, reader.Finish())
	}
	return requests
}

func (f *fixture) answerRequests(requests map[chain.ValidatorID]message.VerdictRequest) {
	for id, request := range requests {
		f.ReceiveReply(id, message.VerdictReply{Stamp: request.Stamp, Verdict: f.getAuthority(id).Issue(request.Transfers)})
	}
}

// runJobs steps the Verifier, and runs and confirms its jobs.
func (f *fixture) runJobs() []*verdict.Job {
	changes := f.Chain.TakeChanges()
	f.NoteChanges(&changes)
	f.Step()
	jobs := f.PopOutput().Jobs
	for _, job := range jobs {
		job.Run(forgeryChecker{})
		f.ConfirmJob(job)
	}
	return jobs
}

// holdCoveredBlock gives the chain a new child of its root, on whose transfers three machines have issued verdicts.
func (f *fixture) holdCoveredBlock(transfers []chain.Transfer) *chain.Block {
	part := chain.Part{Count: len(transfers)}
	for _, id := range []chain.ValidatorID{2, 3, 7} {
		part.Verdicts = append(part.Verdicts, f.getAuthority(id).Issue(transfers))
	}
	built := f.BuildBlock(f.Chain.GetRoot(), chain.Header{TimeMs: int64(f.Now)}, transfers...)
	block := chain.NewBlock(built.Header, nil, built.Transfers, part)
	require.NotNil(f.t, f.Chain.HoldBlock(block, false))
	return block
}

func isCovered(build string, transfers []chain.Transfer, verdicts []chain.Verdict) bool {
	job := verdict.Job{Transfers: transfers, Parts: []chain.Part{{Count: len(transfers), Verdicts: verdicts}}, Authority: newAuthority(build, selfID)}
	job.Run(forgeryChecker{})
	return job.CoveredCount == len(transfers)
}

func TestNothingChangesWithinTheBudget(t *testing.T) {
	f := newFixture(t, 0)
	for range 100 {
		f.Now += 100 * time.Millisecond
		require.Nil(t, f.Gather(buildTransfers(520)))
		f.holdCoveredBlock(buildTransfers(520))
		require.Equal(t, 520, f.runJobs()[0].VerifiedCount)
	}
}

func TestAboveTheBudgetOnlyRandomSamplesAreVerified(t *testing.T) {
	f, starts := newFixture(t, 0), map[int]bool{}
	for range 100 {
		f.Now += 100 * time.Millisecond
		f.holdCoveredBlock(buildTransfers(peakCount))
		starts[f.runJobs()[0].SampleStart%peakCount] = true
	}
	require.InDelta(t, 10*chain.DefaultSignatureBudget/8, f.Counters.VerifiedSignatures, 3000, "expected an eighth of the budget of 10 s")
	require.Greater(t, len(starts), 20, "the samples begin at too few indexes")

	f.Now += time.Minute
	require.True(t, f.IsOverBudget(), "a stall ends the use of verdicts before its backlog")
	f.holdCoveredBlock(buildTransfers(100))
	require.Equal(t, 100, f.runJobs()[0].VerifiedCount)
}

func TestProposerMakesItsCollectorsGatherBeforeAnyBlockShowsTheRate(t *testing.T) {
	proposer, collector := newFixture(t, 0), newFixture(t, 0)
	for _, count := range []int{100, peakCount} {
		proposer.NoteArrival(chain.Batch{Transfers: buildTransfers(count)})
		collector.NoteAck(message.Ack{NeedsVerdicts: proposer.NeedsVerdicts()})
		require.Equal(t, count == peakCount, collector.Gather(buildTransfers(10)) != nil, "after %d transfers", count)
	}
	collector.Now += 3 * time.Second
	require.Nil(t, collector.Gather(buildTransfers(10)), "the request has not expired")
}

func TestVerifyAllUsesNoVerdicts(t *testing.T) {
	f := newFixture(t, 0)
	f.Parameters.Verify = chain.VerifyAll
	f.Verifier = verification.New(f.Context, f.Chain, f.Peers, f.getAuthority(selfID))
	require.Nil(t, f.Gather(buildTransfers(peakCount)))
	f.holdCoveredBlock(buildTransfers(peakCount))
	require.Equal(t, peakCount, f.runJobs()[0].VerifiedCount)
}

func TestOnlyTheSharedModeAllowsAGroup(t *testing.T) {
	for mode, expectedSize := range map[chain.Verification]int{chain.VerifyShared: 4, chain.VerifyAll: 0, chain.VerifyBudgeted: 0} {
		f := newFixture(t, 0)
		f.Parameters.Verify = mode
		f.Verifier = verification.New(f.Context, f.Chain, f.Peers, f.getAuthority(selfID))
		f.holdCoveredBlock(buildTransfers(5))
		job := f.runJobs()[0]
		require.Equal(t, expectedSize, job.MaxGroupSize, "group size in mode %s", mode)
		require.Equal(t, mode == chain.VerifyBudgeted, job.Authority != nil, "mode %s counts verdicts", mode)
	}
}

func TestGroupSizeFollowsAScheduledChangeOfTheRoster(t *testing.T) {
	v := parttest.New(t, 24)
	v.Parameters.Verify = chain.VerifyShared
	verifier, state := verification.New(v.Context, v.Chain, v.Peers, newAuthority("old", selfID)), v.Chain.GetState()
	require.Equal(t, 4, verifier.GetMaxGroupSize())
	state.Roster, _ = state.Roster.Apply(1, []chain.RosterChange{{Kind: chain.Leave, Validator: chain.Validator{ID: 5}}})
	require.Equal(t, 24, state.Roster.GetSize(1))
	require.Equal(t, 3, verifier.GetMaxGroupSize(), "group size before a departure")
}

func TestSharedCheckOfABlockWaitsUntilItsRosterIsKnown(t *testing.T) {
	f := newFixture(t, 0)
	f.Parameters.Verify = chain.VerifyShared
	f.Verifier = verification.New(f.Context, f.Chain, f.Peers, f.getAuthority(selfID))
	block := chain.NewBlock(chain.Header{Height: f.Chain.GetHorizon() + 1, Parent: chain.Hash{1}, Rules: chain.Rules2}, nil, buildTransfers(5))
	require.NotNil(t, f.Chain.HoldBlock(block, true))
	require.Empty(t, f.runJobs(), "a job beyond the horizon")
	f.Parameters.Depth++
	require.Same(t, block, f.runJobs()[0].Block)
	require.Empty(t, f.runJobs())
}

// Peers that already have the other mode need verdicts, and the next process of this build may have it too.
func TestVerifyAllAnswersRequestsAndLogsItsRejections(t *testing.T) {
	f, transfers := newFixture(t, 0), buildTransfers(5)
	f.Parameters.Verify, f.Chain = chain.VerifyAll, consensus.New(f.Context, f.Chain.GetState())
	own := f.getAuthority(selfID)
	own.Binary = 77
	f.Verifier = verification.New(f.Context, f.Chain, f.Peers, own)
	f.ReceiveRequest(2, &message.VerdictRequest{Build: own.Key.GetBuild(), Transfers: transfers})
	f.runJobs()
	_, bodies := f.PopPackets(message.KindVerdictReply)
	require.Equal(t, own.Issue(transfers), message.ReadVerdictReply(bodies[0]).Verdict)

	parent := f.AttachBlock(f.BuildBlock(f.Chain.GetRoot(), chain.Header{}))
	owned := f.BuildBlock(parent, chain.Header{Flags: chain.FlagOwned}, transfers...)
	f.Chain.HoldBlock(owned, false)
	f.Chain.ConfirmVerified(owned.ID, false)
	f.Chain.Advance(f.Validator)
	require.True(t, slices.ContainsFunc(f.SyncLog().Records, func(record chain.Record) bool {
		return record.Kind == chain.RejectionRecord && uint64(record.Ballot) == own.Binary
	}))
}

func TestSkippedTransferOfAnUnknownAccountVoidsTheVerdicts(t *testing.T) {
	f := newFixture(t, 0)
	skipped := []chain.Transfer{{Payment: chain.Payment{From: 1 << 30}}}
	part := chain.Part{Count: 1, Skipped: skipped, SkippedIndexes: []int{0}, Verdicts: make([]chain.Verdict, 3)}
	f.Chain.HoldBlock(chain.NewBlock(f.BuildBlock(f.Chain.GetRoot(), chain.Header{}).Header, nil, buildTransfers(1), part), false)
	require.Equal(t, 1, f.runJobs()[0].VerifiedCount)
}

func TestEachBuildWithEnoughMachinesGetsThreeVerdicts(t *testing.T) {
	for newCount, expectedRequests := range map[int]int{0: 2, 1: 2, 4: 2, 6: 5, 18: 5} {
		t.Run(fmt.Sprint(newCount), func(t *testing.T) {
			f, transfers := newFixture(t, newCount), buildTransfers(peakCount)
			gathering := f.Gather(transfers)
			requests := f.popRequests()
			require.Len(t, requests, expectedRequests)
			_, isDone := gathering.Poll()
			require.False(t, isDone)
			f.answerRequests(requests)
			verdicts, isDone := gathering.Poll()
			require.True(t, isDone)
			require.True(t, isCovered("old", transfers, verdicts))
			require.Equal(t, expectedRequests == 5, isCovered("new", transfers, verdicts))
			for id := range requests {
				require.True(t, f.Peers.IsLocal(id) || newCount == 6 && id > 30, "validator %d is in another site", id)
			}
		})
	}
}

func TestSilentVerifierIsReplacedAndThenAvoided(t *testing.T) {
	f, transfers := newFixture(t, 0), buildTransfers(peakCount)
	gathering := f.Gather(transfers)
	requests := f.popRequests()
	silent := slices.Min(slices.Collect(maps.Keys(requests)))
	delete(requests, silent)
	f.answerRequests(requests)
	f.Now += f.Peers.GetAckTimeout(true) + time.Millisecond
	gathering.Poll()
	require.Empty(t, f.popRequests(), "a large batch gets no more time than a small one")
	f.Now += 100 * time.Millisecond
	gathering.Poll()
	requests = f.popRequests()
	require.Len(t, requests, 1)
	f.answerRequests(requests)
	verdicts, _ := gathering.Poll()
	require.True(t, isCovered("old", transfers, verdicts))

	f.Gather(transfers)
	for id := range f.popRequests() {
		require.NotEqual(t, getMachine(silent), getMachine(id))
	}
}

func TestRefusedBatchCausesBoundedWorkAndLeavesAtOnce(t *testing.T) {
	f, requestCount := newFixture(t, 0), 0
	gathering := f.Gather(buildTransfers(peakCount))
	for requests := f.popRequests(); len(requests) > 0; requests = f.popRequests() {
		for id, request := range requests {
			f.ReceiveReply(id, message.VerdictReply{Stamp: request.Stamp})
			requestCount++
		}
		gathering.Poll()
	}
	verdicts, isDone := gathering.Poll()
	require.True(t, isDone)
	require.Len(t, verdicts, 1)
	require.Equal(t, 6, requestCount)
}

func TestSilentMinorBuildDelaysFewBatches(t *testing.T) {
	f, delayedCount := newFixture(t, 6), 0
	for range 100 {
		gathering := f.Gather(buildTransfers(peakCount))
		requests := f.popRequests()
		maps.DeleteFunc(requests, func(id chain.ValidatorID, _ message.VerdictRequest) bool { return id > 30 })
		f.answerRequests(requests)
		if _, isDone := gathering.Poll(); !isDone {
			delayedCount++
		}
		f.Now += f.Timing.MinorVerdictWait
		_, isDone := gathering.Poll()
		require.True(t, isDone)
		f.PopOutput()
	}
	require.Less(t, delayedCount, 10)
}

func TestVerdictCountsOnlyFromTheValidatorThatWasAsked(t *testing.T) {
	f := newFixture(t, 0)
	gathering := f.Gather(buildTransfers(peakCount))
	for id, request := range f.popRequests() {
		f.ReceiveReply(id+1, message.VerdictReply{Stamp: request.Stamp, Verdict: f.getAuthority(id).Issue(request.Transfers)})
	}
	_, isDone := gathering.Poll()
	require.False(t, isDone, "took a restated verdict")
}

func TestVerifierIssuesAVerdictOnlyForValidBatchesOfItsBuild(t *testing.T) {
	f, valid, forged := newFixture(t, 0), buildTransfers(5), buildTransfers(5)
	forged[4].Signature[0] = 1
	own := f.getAuthority(selfID)
	for stamp, transfers := range [][]chain.Transfer{valid, forged, valid[:2]} {
		f.ReceiveRequest(2, &message.VerdictRequest{Stamp: uint64(stamp), Build: own.Key.GetBuild(), Transfers: transfers})
	}
	require.Len(t, f.runJobs(), 1)
	f.ReceiveRequest(2, &message.VerdictRequest{Stamp: 3, Build: 1, Transfers: valid})
	_, bodies := f.PopPackets(message.KindVerdictReply)
	require.Len(t, bodies, 4)
	for stamp, expected := range []chain.Verdict{own.Issue(valid), {}, own.Issue(valid[:2]), {}} {
		require.Equal(t, message.VerdictReply{Stamp: uint64(stamp), Verdict: expected}, message.ReadVerdictReply(bodies[stamp]))
	}
}

func TestSampledForgeryRejectsItsBlockAndIsNamedToAskers(t *testing.T) {
	f, transfers := newFixture(t, 0), buildTransfers(10)
	transfers[7].Signature[0] = 1
	block := f.holdCoveredBlock(transfers)
	f.runJobs()
	rejected, _ := f.Chain.FindRejected()
	require.Equal(t, block.ID, rejected.ID)
	f.AnswerQuery(2)
	f.Now += 3 * time.Second
	f.AnswerQuery(3)
	receivers, bodies := f.PopPackets(message.KindForgery)
	require.Equal(t, []chain.ValidatorID{2}, receivers)
	require.Equal(t, message.Forgery{BlockID: block.ID, Index: 7}, message.ReadForgery(bodies[0]))
}

func TestLateForgeryIsCheckedAndReportedButRejectsNothing(t *testing.T) {
	f, transfers := newFixture(t, 0), buildTransfers(10)
	transfers[7].Signature[0] = 1
	block := f.holdCoveredBlock(transfers)
	f.PopOutput()
	f.Chain.ConfirmVerified(block.ID, true)
	f.Chain.Advance(f)
	for _, index := range []uint32{6, 6, 10} {
		f.ReceiveForgery(message.Forgery{BlockID: block.ID, Index: index})
		f.runJobs()
	}
	require.Empty(t, f.ListForgeries(), "believed a peer's claim")
	require.EqualValues(t, 1, f.Counters.VerifiedSignatures)

	f.ReceiveForgery(message.Forgery{BlockID: block.ID, Index: 7})
	f.runJobs()
	require.Len(t, f.ListForgeries(), 1)
	require.Equal(t, transfers[7].Payment, f.ListForgeries()[0].Payment)
	require.True(t, f.Chain.FindNode(block.ID).IsAttached(), "rejected a block that it has backed")
}

func TestNewCollectorOpensTheStreamsToItsVerifiers(t *testing.T) {
	f := newFixture(t, 18)
	_, slot := f.Peers.GetSelf()
	f.Peers.GetRoles().Collectors = []roster.Slot{slot}
	var opened []chain.ValidatorID
	for range 2 {
		f.Step()
		for _, sent := range f.PopOutput().Messages {
			opened = append(opened, sent.To)
		}
	}
	f.Gather(buildTransfers(peakCount))
	require.ElementsMatch(t, slices.Collect(maps.Keys(f.popRequests())), opened)
}

func TestProposerGathersForFailedSendersAndBeyondTheBudget(t *testing.T) {
	f, transfers := newFixture(t, 0), buildTransfers(500)
	require.False(t, f.NoteArrival(chain.Batch{Transfers: transfers, Verdicts: make([]chain.Verdict, 3)}))
	require.True(t, f.NoteArrival(chain.Batch{Transfers: transfers, Verdicts: make([]chain.Verdict, 1)}))
	for _, expected := range []bool{false, false, false, false, true} {
		require.Equal(t, expected, f.NoteArrival(chain.Batch{Transfers: transfers}))
	}
}
