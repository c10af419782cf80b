package verdict_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
)

const accountCount = 1 << 20

var accounts = make(chain.Accounts, accountCount*chain.AccountSize)

func newAuthority(build string, machine uint64) *verdict.Authority {
	return &verdict.Authority{Key: verdict.DeriveKey([]byte(build)), Machine: machine, PublicKeys: accounts}
}

// buildTransfers numbers the transfers by their nonces.
func buildTransfers(count int) (transfers []chain.Transfer) {
	for index := range uint32(count) {
		transfers = append(transfers, chain.Transfer{Payment: chain.Payment{From: index * 2654435761 % accountCount, Nonce: uint64(index)}})
	}
	return transfers
}

func issueVerdicts(build string, transfers []chain.Transfer, machines ...uint64) (verdicts []chain.Verdict) {
	for _, machine := range machines {
		verdicts = append(verdicts, newAuthority(build, machine).Issue(transfers))
	}
	return verdicts
}

// recordingChecker finds a transfer invalid if its nonce is in forged.
type recordingChecker struct{ forged, checked []uint64 }

func (c *recordingChecker) VerifyAll(transfers []chain.Transfer) bool {
	return len(c.FindInvalid(transfers)) == 0
}

func (c *recordingChecker) FindInvalid(transfers []chain.Transfer) (invalid []int) {
	for index, transfer := range transfers {
		if c.checked = append(c.checked, transfer.Nonce); slices.Contains(c.forged, transfer.Nonce) {
			invalid = append(invalid, index)
		}
	}
	return invalid
}

func newBlockJob(transfers []chain.Transfer, parts ...chain.Part) *verdict.Job {
	return &verdict.Job{Block: &chain.Block{}, Transfers: transfers, Parts: parts, Authority: newAuthority("own", 9)}
}

func isCovered(job *verdict.Job) bool {
	job.Run(&recordingChecker{})
	return job.CoveredCount > 0
}

func TestPartNeedsVerdictsOfThreeMachinesOfTheOwnBuild(t *testing.T) {
	transfers := buildTransfers(70)
	isEnough := func(verdicts ...[]chain.Verdict) bool {
		return isCovered(newBlockJob(transfers, chain.Part{Count: 70, Verdicts: slices.Concat(verdicts...)}))
	}
	require.True(t, isEnough(issueVerdicts("other", transfers, 4, 5, 6), issueVerdicts("own", transfers, 1, 2, 3)))
	require.False(t, isEnough(issueVerdicts("own", transfers, 1, 2)))
	require.False(t, isEnough(issueVerdicts("own", transfers, 1, 2, 2)))
	require.False(t, isEnough(issueVerdicts("own", transfers, 1, 2), issueVerdicts("other", transfers, 3, 4, 5)))
	restated := issueVerdicts("own", transfers, 1, 2, 2)
	restated[2].Machine = 3
	require.False(t, isEnough(restated))
}

func TestVerdictCoversEveryInputOfTheCheck(t *testing.T) {
	original := buildTransfers(40)
	otherKeys := slices.Clone(accounts)
	otherKeys.SetAccount(original[39].From, [32]byte{1}, 0)
	for name, change := range map[string]func(*verdict.Job){
		"nothing":     func(*verdict.Job) {},
		"reference":   func(job *verdict.Job) { job.Transfers[39].Reference++ },
		"sender":      func(job *verdict.Job) { job.Transfers[39].From++ },
		"receiver":    func(job *verdict.Job) { job.Transfers[39].To++ },
		"amount":      func(job *verdict.Job) { job.Transfers[39].Amount++ },
		"nonce":       func(job *verdict.Job) { job.Transfers[39].Nonce++ },
		"signature":   func(job *verdict.Job) { job.Transfers[39].Signature[63]++ },
		"key":         func(job *verdict.Job) { job.Authority.PublicKeys = otherKeys },
		"carried key": func(job *verdict.Job) { job.Transfers[39].SenderKey = chain.NewPublicKey([32]byte{1}) },
		"new key":     func(job *verdict.Job) { job.Transfers[39].PublicKey = chain.NewPublicKey([32]byte{1}) },
		"genesis":     func(job *verdict.Job) { job.Authority.GenesisHash[0]++ },
		"count":       func(job *verdict.Job) { job.Parts[0].Count++ },
	} {
		job := newBlockJob(buildTransfers(41), chain.Part{Count: 40, Verdicts: issueVerdicts("own", original, 1, 2, 3)})
		change(job)
		require.Equal(t, name == "nothing", isCovered(job), "changed: %s", name)
	}
}

func TestSkippedTransfersKeepABatchWhole(t *testing.T) {
	batch := chain.Batch{Transfers: buildTransfers(70)}
	batch.Verdicts = issueVerdicts("own", batch.Transfers, 1, 2, 3)
	skipped := []int{0, 31, 32, 69}
	executed := slices.DeleteFunc(slices.Clone(batch.Transfers), func(transfer chain.Transfer) bool { return slices.Contains(skipped, int(transfer.Nonce)) })
	var parts chain.PartList
	parts.Add(batch, skipped)
	require.True(t, isCovered(newBlockJob(executed, parts.List()...)))
}

func TestBlockJobVerifiesTheUncoveredTransfersAndItsSample(t *testing.T) {
	transfers := buildTransfers(10)
	parts := []chain.Part{
		{Count: 3, Verdicts: issueVerdicts("own", transfers[:3], 1, 2, 3)}, {Count: 2},
		{Count: 3, Verdicts: issueVerdicts("own", transfers[5:8], 1, 2, 3)},
	}
	for start, sampled := range map[int][]uint64{0: {0, 1, 2}, 2: {2, 5, 6}, 11: {0, 1, 7}} {
		job, checker := newBlockJob(transfers, parts...), &recordingChecker{}
		job.SampleStart, job.SampleCount = start, 3
		job.Run(checker)
		require.Equal(t, append([]uint64{3, 4, 8, 9}, sampled...), checker.checked)
		require.Equal(t, verdict.Result{IsValid: true, VerifiedCount: 7, CoveredCount: 3}, job.Result)
	}
	for forged, expectedIndexes := range map[uint64][]int{4: nil, 9: nil, 6: {6}} {
		job := newBlockJob(transfers, parts...)
		job.SampleStart, job.SampleCount = 2, 3
		job.Run(&recordingChecker{forged: []uint64{forged}})
		require.False(t, job.IsValid)
		require.Equal(t, expectedIndexes, job.InvalidIndexes)
	}
}

func TestVerdictIsIssuedOnlyOnAValidBatchThatWasVerified(t *testing.T) {
	transfers := buildTransfers(10)
	job := &verdict.Job{Transfers: transfers, Authority: newAuthority("own", 9), MinVerdictsToIssue: 2}
	for index, machines := range [][]uint64{{1, 2, 3}, {1, 2}, {1, 2}, {1}, {1, 9}} {
		job.Parts = append(job.Parts, chain.Part{Count: 2, Verdicts: issueVerdicts("own", transfers[2*index:][:2], machines...)})
	}
	job.Run(&recordingChecker{forged: []uint64{5}})
	require.Equal(t, []int{5}, job.InvalidIndexes)
	require.Equal(t, []chain.Verdict{{}, job.Authority.Issue(transfers[2:4]), {}, {}, {}}, job.Issued)
}

func TestForwardedTransfersTakeTurnsWithBlocks(t *testing.T) {
	newJob := func(height uint64) *verdict.Job {
		return &verdict.Job{Block: &chain.Block{Header: chain.Header{Height: height}}}
	}
	var queue verdict.Queue
	first, second := &verdict.Job{SampleStart: 1}, &verdict.Job{SampleStart: 2}
	queue.Push(first, newJob(3), newJob(1), second, newJob(2))
	for _, expected := range []*verdict.Job{newJob(1), first, newJob(2), second, newJob(3)} {
		require.Equal(t, expected, queue.Pop())
	}
}

// The senders are spread over 40 MB of keys.
func BenchmarkCoveredBlock(b *testing.B) {
	const blockSize, batchSize, blockCount = 4000, 100, 64
	var jobs []*verdict.Job
	for account := range uint32(accountCount) {
		accounts.SetAccount(account, [32]byte{}, 1)
	}
	for transfers := range slices.Chunk(buildTransfers(blockSize*blockCount), blockSize) {
		var parts chain.PartList
		for batch := range slices.Chunk(transfers, batchSize) {
			parts.Add(chain.Batch{Transfers: batch, Verdicts: issueVerdicts("own", batch, 1, 2, 3)}, nil)
		}
		jobs = append(jobs, newBlockJob(transfers, parts.List()...))
	}
	for index := 0; b.Loop(); index++ {
		jobs[index%blockCount].Run(nil)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*blockSize), "ns/transfer")
}
