package sharing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
)

// forgeryChecker finds a transfer invalid if its signature begins with 1, unless it is lenient.
type forgeryChecker struct{ isLenient bool }

func (c forgeryChecker) VerifyAll(transfers []chain.Transfer) bool {
	return len(c.FindInvalid(transfers)) == 0
}

func (c forgeryChecker) FindInvalid(transfers []chain.Transfer) (invalidIndexes []int) {
	for index := range transfers {
		if transfers[index].Signature[0] == 1 && !c.isLenient {
			invalidIndexes = append(invalidIndexes, index)
		}
	}
	return invalidIndexes
}

// worker is one validator with its own clock.
type worker struct {
	Queue
	checker forgeryChecker
	now     time.Duration
}

func joinTable(table *Table, index int, authority verdict.Authority) *worker {
	w := &worker{Queue: Queue{Member: new(Member)}}
	w.Member.Join(Slot{Table: table, GroupSize: maxGroupSize, Index: index, Authority: &authority}, table.nonce.Load()+1)
	return w
}

func newGroup() (workers []*worker) {
	table := new(Table)
	for index := range maxGroupSize {
		workers = append(workers, joinTable(table, index, verdict.Authority{}))
	}
	return workers
}

// newBlock returns a block whose transfers differ from those of every other height.
func newBlock(height uint64, transferCount int) *chain.Block {
	transfers := make([]chain.Transfer, transferCount)
	for index := range transfers {
		transfers[index].From, transfers[index].Nonce = uint32(index), height
	}
	return chain.NewBlock(chain.Header{Height: height, Rules: chain.Rules2}, nil, transfers)
}

func (w *worker) pushBlock(block *chain.Block) {
	w.Push(&verdict.Job{Block: block, Transfers: block.Transfers, MaxGroupSize: maxGroupSize})
}

func (w *worker) finishJob(job *verdict.Job) *verdict.Job {
	job.Run(Publisher{w.checker, w.Member})
	return w.Finish(job, w.now)
}

// completeJob works and polls until a job is complete.
func (w *worker) completeJob() verdict.Result {
	for {
		if job := w.Next(w.now, 0); job == nil {
			w.now += PollInterval
		} else if job = w.finishJob(job); job != nil {
			return job.Result
		}
	}
}

func (w *worker) verifyBlock(block *chain.Block) verdict.Result {
	w.pushBlock(block)
	return w.completeJob()
}

func TestMembersThatStartTogetherDivideABlock(t *testing.T) {
	workers, block := newGroup(), newBlock(1, 3*maxChunkTransfers)
	var jobs []*verdict.Job
	for _, w := range workers {
		w.pushBlock(block)
		jobs = append(jobs, w.Next(0, 0))
	}
	require.Nil(t, jobs[3], "all chunks are claimed")
	for index, job := range jobs[:3] {
		require.Nil(t, workers[index].finishJob(job))
	}
	for index, ownCount := range []int{maxChunkTransfers, maxChunkTransfers, maxChunkTransfers, 0} {
		expected := verdict.Result{IsValid: true, VerifiedCount: ownCount, SharedCount: len(block.Transfers) - ownCount}
		require.Equal(t, expected, workers[index].completeJob())
		require.Zero(t, workers[index].Len())
	}
}

func TestEachMemberFindsAForgeryItself(t *testing.T) {
	block := newBlock(1, 2*maxChunkTransfers)
	block.Transfers[maxChunkTransfers+5].Signature[0] = 1
	for _, w := range newGroup() {
		result := w.verifyBlock(block)
		require.False(t, result.IsValid, "accepted a forgery")
		require.GreaterOrEqual(t, result.VerifiedCount, maxChunkTransfers)
	}
}

func TestEveryTransferOfAnUnevenBlockIsVerifiedOnce(t *testing.T) {
	for _, transferCount := range []int{1, maxChunkTransfers + 1, 2*maxChunkTransfers + 3, 5*maxChunkTransfers - 1} {
		block := newBlock(1, transferCount)
		var covered []chain.Transfer
		for _, c := range newTask(&verdict.Job{Block: block, Transfers: block.Transfers}, 0).chunks {
			covered = append(covered, c.transfers...)
		}
		require.True(t, slices.Equal(block.Transfers, covered), "the chunks cover %d of %d transfers", len(covered), transferCount)
	}
}

func TestForgeryAmongManyTaggedTransfersIsFound(t *testing.T) {
	workers, block := newGroup(), newBlock(1, 1000)
	block.Transfers[999].Signature[0] = 1
	Publisher{forgeryChecker{}, workers[0].Member}.FindInvalid(block.Transfers)
	require.Equal(t, verdict.Result{VerifiedCount: 1, SharedCount: 999}, workers[1].verifyBlock(block))
}

func TestMemberThatMovesToALargerGroupDuringABlockVerifiesTheRest(t *testing.T) {
	workers, block, w := newGroup(), newBlock(1, 2*maxChunkTransfers), &worker{Queue: Queue{Member: new(Member)}}
	w.Member.Join(Slot{Table: new(Table), GroupSize: 2, Authority: new(verdict.Authority)}, 1)
	w.Push(&verdict.Job{Block: block, Transfers: block.Transfers, MaxGroupSize: 2})
	require.Nil(t, w.finishJob(w.Next(0, 0)))
	w.Member = workers[3].Member
	workers[0].verifyBlock(block)
	require.Zero(t, w.completeJob().SharedCount, "the group is too large")
}

func TestTimeoutExpiresWhileLaterBlocksKeepTheMemberBusy(t *testing.T) {
	const checkTime = 50 * time.Millisecond
	workers, first := newGroup(), newBlock(1, 10)
	stopped, w := workers[0], workers[1]
	stopped.pushBlock(first)
	require.NotNil(t, stopped.Next(0, 0))
	w.pushBlock(first)
	for height := uint64(2); ; height++ {
		w.pushBlock(newBlock(height, 10))
		job := w.Next(w.now, 0)
		if job.Block == first {
			break
		}
		w.now += checkTime
		w.finishJob(job)
	}
	require.LessOrEqual(t, w.now, maxTimeout, "time spent waiting")
}

func TestTransfersOfClientsAndPeersArePublishedButNeverSkipped(t *testing.T) {
	workers, block := newGroup(), newBlock(1, 10)
	block.Transfers[0].Signature[0], block.Transfers[4].Signature[0] = 1, 1
	require.Equal(t, []int{0, 4}, Publisher{forgeryChecker{}, workers[0].Member}.FindInvalid(block.Transfers))
	require.Equal(t, verdict.Result{VerifiedCount: 2, SharedCount: 8}, workers[1].verifyBlock(block), "published a forgery")

	Publisher{forgeryChecker{isLenient: true}, workers[0].Member}.FindInvalid(block.Transfers)
	workers[1].Push(&verdict.Job{Transfers: block.Transfers})
	require.Equal(t, []int{0, 4}, workers[1].completeJob().InvalidIndexes)
}

func TestTagCoversEveryInput(t *testing.T) {
	key, otherKey := chain.NewPublicKey([32]byte{1}), chain.NewPublicKey([32]byte{2})
	type inputs struct {
		chain.Transfer
		verdict.Authority
	}
	original := inputs{Transfer: chain.Transfer{SenderKey: key}}
	for name, change := range map[string]func(*inputs){
		"nothing":     func(*inputs) {},
		"build":       func(i *inputs) { i.Key[31]++ },
		"genesis":     func(i *inputs) { i.GenesisHash[31]++ },
		"from":        func(i *inputs) { i.From++ },
		"to":          func(i *inputs) { i.To++ },
		"amount":      func(i *inputs) { i.Amount++ },
		"nonce":       func(i *inputs) { i.Nonce++ },
		"reference":   func(i *inputs) { i.Reference++ },
		"signature":   func(i *inputs) { i.Signature[63]++ },
		"sender key":  func(i *inputs) { i.SenderKey = otherKey },
		"genesis key": func(i *inputs) { i.SenderKey = chain.PublicKey{} },
		"public key":  func(i *inputs) { i.PublicKey = otherKey },
		"key role":    func(i *inputs) { i.SenderKey, i.PublicKey = chain.PublicKey{}, key },
	} {
		changed, table := original, new(Table)
		change(&changed)
		writer, reader := joinTable(table, 0, original.Authority), joinTable(table, 1, changed.Authority)
		header := chain.Header{Height: 1, Rules: chain.Rules2, Format: chain.CurrentFormat}
		writer.verifyBlock(chain.NewBlock(header, nil, []chain.Transfer{original.Transfer}))
		block := chain.NewBlock(header, nil, []chain.Transfer{changed.Transfer})
		require.Equal(t, name == "nothing", reader.verifyBlock(block).SharedCount == 1, "in a block, changed: %s", name)

		Publisher{forgeryChecker{}, writer.Member}.FindInvalid([]chain.Transfer{original.Transfer})
		header.Height++
		block = chain.NewBlock(header, nil, block.Transfers)
		require.Equal(t, name == "nothing", reader.verifyBlock(block).SharedCount == 1, "in a transfer, changed: %s", name)
	}
}

func TestTornTagMatchesNothing(t *testing.T) {
	table := new(Table)
	table.addTags([]tag{{3, 10, 11}, {3, 20, 21}})
	require.True(t, table.hasTag(tag{3, 10, 11}))
	require.False(t, table.hasTag(tag{3, 10, 21}), "torn tag")
}

func TestNoMemberRestatesAnothersResult(t *testing.T) {
	workers, block := newGroup(), newBlock(1, 10)
	Publisher{forgeryChecker{}, workers[0].Member}.FindInvalid(block.Transfers[:7])
	require.Equal(t, 7, workers[1].verifyBlock(block).SharedCount)
	require.Equal(t, 10, workers[2].verifyBlock(block).SharedCount)
	var writeCount uint64
	for index := range bucketCount {
		writeCount += workers[0].Member.slot.Table.buckets[index].writeCount.Load()
	}
	require.EqualValues(t, 10, writeCount, "restated")
}

func TestSuccessorInASlotReliesOnNoEarlierCheck(t *testing.T) {
	workers, block := newGroup(), newBlock(1, 10)
	workers[0].pushBlock(block)
	started := workers[0].Next(0, 0)
	workers[1].verifyBlock(newBlock(2, 10))
	workers[3].Member.Leave()
	successor := joinTable(workers[0].Member.slot.Table, 3, verdict.Authority{})
	workers[0].finishJob(started)
	for _, earlier := range []*chain.Block{block, newBlock(2, 10)} {
		require.Zero(t, successor.verifyBlock(earlier).SharedCount, "a fifth validator relies on one check")
	}
}

func TestMemberOfTooLargeAGroupVerifiesAlone(t *testing.T) {
	workers, block := newGroup(), newBlock(1, 10)
	workers[0].verifyBlock(block)
	workers[1].Push(&verdict.Job{Block: block, Transfers: block.Transfers, MaxGroupSize: maxGroupSize - 1})
	require.Equal(t, verdict.Result{IsValid: true, VerifiedCount: 10}, workers[1].completeJob(), "the group is too large")
}

func TestMemberThatLeavesDuringABlockVerifiesTheRest(t *testing.T) {
	workers, block := newGroup(), newBlock(1, 2*maxChunkTransfers)
	workers[0].verifyBlock(block)
	workers[1].pushBlock(block)
	started := workers[1].Next(0, 0)
	workers[1].Member.Leave()
	require.Nil(t, workers[1].finishJob(started))
	require.Equal(t, verdict.Result{IsValid: true, VerifiedCount: maxChunkTransfers, SharedCount: maxChunkTransfers}, workers[1].completeJob())
}

func TestMemberThatIsLateForEveryBlockCostsFewTimeouts(t *testing.T) {
	workers := newGroup()
	late, w, timeoutCount := workers[0], workers[1], 0
	const blockCount, blockInterval = 100, 50 * time.Millisecond
	for height := range uint64(blockCount) {
		block := newBlock(height+1, 10)
		block.Transfers[0].Signature[0] = byte((height + 1) % 2)
		late.pushBlock(block)
		require.NotNil(t, late.Next(0, height))
		result := w.verifyBlock(block)
		require.Equal(t, height%2 == 1, result.IsValid, "the result after a timeout")
		timeoutCount, w.now = timeoutCount+result.TimeoutCount, w.now+blockInterval
	}
	require.NotZero(t, timeoutCount)
	require.Less(t, w.now-blockCount*blockInterval, w.now/15, "time spent waiting")
}

func TestPauseOfTheWholeMachineIsNoTimeout(t *testing.T) {
	workers, block := newGroup(), newBlock(1, 10)
	workers[0].pushBlock(block)
	workers[1].pushBlock(block)
	require.NotNil(t, workers[0].Next(0, 0))
	require.Nil(t, workers[1].Next(0, 0))
	require.Nil(t, workers[1].Next(time.Second, 0))
}

func TestWaitingMemberRunsOtherJobsAndDropsAcceptedBlocks(t *testing.T) {
	workers, block, batch := newGroup(), newBlock(1, 10), &verdict.Job{}
	workers[0].pushBlock(block)
	require.NotNil(t, workers[0].Next(0, 0))
	workers[1].pushBlock(block)
	workers[1].Push(batch)
	require.Same(t, batch, workers[1].Next(0, 0))
	workers[1].pushBlock(newBlock(2, 10))
	require.Nil(t, workers[1].Next(0, 2))
	require.Zero(t, workers[1].Len())
}

// BenchmarkGroup is the cost of sharing to the four members together, for each transfer.
func BenchmarkGroup(b *testing.B) {
	const transferCount = 4000
	workers, block := newGroup(), newBlock(1, transferCount)
	for b.Loop() {
		block.ID = chain.ComputeHash(block.ID[:])
		for _, w := range workers {
			w.verifyBlock(block)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/transferCount, "ns/transfer")
}
