package sharing

import (
	"encoding/binary"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
)

const (
	// A block is divided into equal chunks of at most maxChunkTransfers. Smaller batches cost more for each signature.
	maxChunkTransfers = 4096
	// PollInterval is how long a driver sleeps while other members verify all chunks that it lacks.
	PollInterval = 2 * time.Millisecond
	// A longer sleep between two polls means that the whole core was busy or stopped, so the rest does not count as waiting.
	maxPollGap = 4 * PollInterval
	// A member waits for a chunk minTimeout plus timeoutFactor times as long as its own chunks take, and at most maxTimeout.
	minTimeout, timeoutFactor, maxTimeout = 40 * time.Millisecond, 4, 250 * time.Millisecond
	// The claims of a late member are then ignored for penaltyFactor timeouts, which bounds the share of time spent on timeouts.
	penaltyFactor = 20
	// checkTimeWindow is the number of chunks over which their duration is averaged.
	checkTimeWindow = 8
)

// Queue holds the jobs of a driver's worker, and divides the blocks among the members of a group. The worker
// alternates Next, verdict.Job.Run and Finish. It is not safe for concurrent use.
type Queue struct {
	Member *Member
	// TagsEachTransfer is for a network with several proposers, whose rival blocks repeat transfers.
	TagsEachTransfer bool
	jobs             verdict.Queue
	// tasks are the blocks that have been started, oldest first.
	tasks   []*task
	current chunkCheck
	// startedAt is the time of the last Next.
	startedAt time.Duration
	// checkTime is the average duration of the member's own chunks.
	checkTime time.Duration
	// ignoredUntil is when the claims of each slot count again.
	ignoredUntil [maxGroupSize]time.Duration
}

// task is the progress of a block's job.
type task struct {
	job *verdict.Job
	// chunks are those that are not known to be valid.
	chunks []chunk
	// waitTime has passed, up to polledAt, since the member last found a chunk to work on.
	waitTime, polledAt time.Duration
}

type chunk struct {
	// id is equal for all members, and not 0.
	id         uint64
	firstIndex int
	transfers  []chain.Transfer
}

// chunkCheck is the part of a chunk that the member verifies itself.
type chunkCheck struct {
	job  verdict.Job
	task *task
	// tags cover exactly job.Transfers.
	tags []tag
}

// Push adds jobs.
func (q *Queue) Push(jobs ...*verdict.Job) { q.jobs.Push(jobs...) }

// Len returns the number of unfinished jobs, without one that runs undivided.
func (q *Queue) Len() int { return q.jobs.Len() + len(q.tasks) }

// Next returns the work to run now, and drops the blocks up to acceptedHeight. If it returns nil although Len
// is not 0, the driver calls it again after PollInterval.
func (q *Queue) Next(now time.Duration, acceptedHeight uint64) *verdict.Job {
	q.Member.mutex.RLock()
	defer q.Member.mutex.RUnlock()
	q.startedAt = now
	q.tasks = slices.DeleteFunc(q.tasks, func(t *task) bool { return t.job.Block.Height <= acceptedHeight })
	for index := 0; index < len(q.tasks) || q.jobs.Len() > 0; {
		if index < len(q.tasks) {
			if q.startChunk(q.tasks[index], now) {
				return &q.current.job
			}
			index++
		} else if job := q.jobs.Pop(); job.Block == nil || job.Block.Height > acceptedHeight {
			if !q.canShare(job) {
				return job
			}
			q.tasks = append(q.tasks, newTask(job, now))
		}
	}
	return nil
}

// IsChunk reports whether job, a result of Next, may be published. Its Checker must then remember no earlier
// check, which may have served other validators already.
func (q *Queue) IsChunk(job *verdict.Job) bool { return job == &q.current.job }

func (q *Queue) canShare(job *verdict.Job) bool {
	return q.Member.slot.Table != nil && q.Member.slot.GroupSize <= job.MaxGroupSize
}

func newTask(job *verdict.Job, now time.Duration) *task {
	t, total := &task{job: job, polledAt: now}, len(job.Transfers)
	chunkCount := max(1, (total+maxChunkTransfers-1)/maxChunkTransfers)
	for index := range chunkCount {
		id := (binary.LittleEndian.Uint64(job.Block.ID[:])+uint64(index))<<1 | 1
		first, end := index*total/chunkCount, (index+1)*total/chunkCount
		t.chunks = append(t.chunks, chunk{id, first, job.Transfers[first:end]})
	}
	return t
}

// startChunk sets q.current to the first chunk of t that no other member is verifying, and reports whether there is one.
func (q *Queue) startChunk(t *task, now time.Duration) bool {
	t.waitTime, t.polledAt = t.waitTime+min(now-t.polledAt, maxPollGap), now
	index := slices.IndexFunc(t.chunks, func(c chunk) bool { return q.findClaim(c.id, now) < 0 })
	if timeout := min(minTimeout+timeoutFactor*q.checkTime, maxTimeout); index < 0 && t.waitTime < timeout {
		return false
	} else if index < 0 {
		if lateIndex := q.findClaim(t.chunks[0].id, now); lateIndex >= 0 {
			q.ignoredUntil[lateIndex] = now + penaltyFactor*timeout
		}
		index, t.job.TimeoutCount = 0, t.job.TimeoutCount+1
	}
	started := t.chunks[index]
	t.chunks, t.waitTime = slices.Delete(t.chunks, index, index+1), 0
	missing, tags := started.transfers, []tag(nil)
	if slot := &q.Member.slot; q.canShare(t.job) {
		// Two members may claim one chunk at the same instant. Both then verify it.
		slot.Table.claims[slot.Index].Store(started.id)
		missing, tags = slot.selectMissing(t.job.Block.ID, started, q.TagsEachTransfer)
	}
	t.job.SharedCount += len(started.transfers) - len(missing)
	q.current = chunkCheck{job: verdict.Job{Block: t.job.Block, Transfers: missing}, task: t, tags: tags}
	return true
}

// selectMissing returns the transfers of c that the member must verify, and the tags to write if those are valid.
func (s *Slot) selectMissing(blockID chain.Hash, c chunk, tagsEachTransfer bool) (missing []chain.Transfer, tags []tag) {
	chunkTag := s.Table.computeChunkTag(s.Authority, blockID, c)
	if s.Table.hasTag(chunkTag) {
		return nil, nil
	} else if !tagsEachTransfer && !s.Table.hasManyTags(s.Authority, c.transfers) {
		return c.transfers, []tag{chunkTag}
	}
	// The tags have a loop of their own, so that the cache misses of their buckets overlap.
	for index, expected := range s.Table.appendTags(make([]tag, 0, len(c.transfers)), s.Authority, c.transfers, 1) {
		if !s.Table.hasTag(expected) {
			missing, tags = append(missing, c.transfers[index]), append(tags, expected)
		}
	}
	return missing, tags
}

// findClaim returns the slot of a member that is verifying the chunk and has not been late, or -1.
func (q *Queue) findClaim(chunkID uint64, now time.Duration) int {
	slot := &q.Member.slot
	for index := range slot.GroupSize {
		if now >= q.ignoredUntil[index] && slot.Table.claims[index].Load() == chunkID {
			return index
		}
	}
	return -1
}

// Finish takes the result of Next after its Run. It returns the engine's job that this completes, or nil.
func (q *Queue) Finish(job *verdict.Job, now time.Duration) *verdict.Job {
	c, workTime := &q.current, min(now-q.startedAt, maxTimeout)
	for _, waiting := range q.tasks {
		if waiting != c.task {
			waiting.waitTime, waiting.polledAt = waiting.waitTime+workTime, now
		}
	}
	if !q.IsChunk(job) {
		return job
	}
	defer func() { *c = chunkCheck{} }()
	q.Member.mutex.RLock()
	defer q.Member.mutex.RUnlock()
	if slot := &q.Member.slot; slot.Table != nil {
		if job.IsValid {
			slot.Table.addTags(c.tags)
		}
		slot.Table.claims[slot.Index].Store(0)
	}
	if job.VerifiedCount > 0 {
		q.checkTime += (workTime - q.checkTime) / checkTimeWindow
	}
	t := c.task
	if t.job.VerifiedCount += job.VerifiedCount; job.IsValid && len(t.chunks) > 0 {
		return nil
	}
	t.job.IsValid, q.tasks = job.IsValid, slices.DeleteFunc(q.tasks, func(other *task) bool { return other == t })
	return t.job
}
