package verdict

import (
	"cmp"
	"math"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// Checker verifies signatures, as signature.Verifier does.
type Checker interface {
	VerifyAll(transfers []chain.Transfer) bool
	FindInvalid(transfers []chain.Transfer) []int
}

// Job is signature work that the engine asks of its driver. The driver owns it until Run has returned.
type Job struct {
	// Block is the block whose Transfers and Parts these are. It is nil for batches that peers have sent.
	Block     *chain.Block
	Transfers []chain.Transfer
	// Parts cover the first of Transfers. A part with enough verdicts is not verified.
	Parts []chain.Part
	// Authority may be nil if there are no Parts.
	Authority *Authority
	// Of a block's transfers that have enough verdicts, SampleCount consecutive ones are verified too. They
	// begin at SampleStart modulo their number, and wrap around.
	SampleStart, SampleCount int
	// MinVerdictsToIssue is how many other machines' verdicts a valid batch needs to get this process's too.
	MinVerdictsToIssue int
	// MaxGroupSize is how many validators may rely on one check of a Block without Parts. See package sharing.
	MaxGroupSize int

	Result
}

// Result is the outcome of Job.Run.
type Result struct {
	// IsValid says that no checked signature is invalid.
	IsValid bool
	// InvalidIndexes are in rising order. For a block they list only forgeries that have enough verdicts.
	InvalidIndexes []int
	// Issued has an element for each part of a job without a block. It is zero unless the process has issued a verdict.
	Issued []chain.Verdict
	// VerifiedCount signatures were checked, and CoveredCount left to their verdicts.
	VerifiedCount, CoveredCount int
	// SharedCount signatures had a tag of the validator's group, and TimeoutCount waits for a member of it expired.
	SharedCount, TimeoutCount int
}

// span is the indexes from first up to, but without, end.
type span struct{ first, end int }

// selection is a subset of a job's transfers.
type selection struct {
	spans []span
	count int
}

func (s *selection) addSpan(first, end int) {
	if last := len(s.spans) - 1; last >= 0 && s.spans[last].end == first {
		s.spans[last].end = end
	} else if first < end {
		s.spans = append(s.spans, span{first, end})
	}
	s.count += end - first
}

// selectWindow returns count of s's transfers, from the one at position start on and wrapping around.
func (s *selection) selectWindow(start, count int) (window selection) {
	if count >= s.count {
		return *s
	}
	start %= s.count
	for _, positions := range []span{{0, start + count - s.count}, {start, start + count}} {
		offset := 0
		for _, indexes := range s.spans {
			length := indexes.end - indexes.first
			if first, end := max(positions.first-offset, 0), min(positions.end-offset, length); first < end {
				window.addSpan(indexes.first+first, indexes.first+end)
			}
			offset += length
		}
	}
	return window
}

// collectTransfers returns the transfers of the selections. It copies them only if they are not one span.
func collectTransfers(all []chain.Transfer, selections ...selection) (transfers []chain.Transfer) {
	var spans []span
	count := 0
	for _, selected := range selections {
		spans, count = append(spans, selected.spans...), count+selected.count
	}
	if len(spans) == 1 {
		return all[spans[0].first:spans[0].end]
	}
	transfers = make([]chain.Transfer, 0, count)
	for _, indexes := range spans {
		transfers = append(transfers, all[indexes.first:indexes.end]...)
	}
	return transfers
}

// findInvalid returns the indexes in all of the selected transfers whose signatures are invalid.
func (s *selection) findInvalid(checker Checker, all []chain.Transfer) []int {
	if s.count == 0 {
		return nil
	}
	indexes, remaining, offset := checker.FindInvalid(collectTransfers(all, *s)), s.spans, 0
	for i, position := range indexes {
		for ; position-offset >= remaining[0].end-remaining[0].first; remaining = remaining[1:] {
			offset += remaining[0].end - remaining[0].first
		}
		indexes[i] = remaining[0].first + position - offset
	}
	return indexes
}

// Run sets j.Result.
func (j *Job) Run(checker Checker) {
	var required, covered selection
	if j.Block == nil {
		j.Issued = make([]chain.Verdict, len(j.Parts))
	}
	first := 0
	for i := range j.Parts {
		part, target := &j.Parts[i], &required
		if len(part.Verdicts) >= RequiredMachines || j.Block == nil && len(part.Verdicts) >= j.MinVerdictsToIssue {
			digest := j.Authority.computeDigest(j.Transfers[first:first+part.Count], part)
			if machines := listMachines(digest, part.Verdicts); len(machines) == RequiredMachines {
				target = &covered
			} else if j.Block == nil && len(machines) >= j.MinVerdictsToIssue && !slices.Contains(machines, j.Authority.Machine) {
				j.Issued[i] = computeVerdict(digest, j.Authority.Machine)
			}
		}
		target.addSpan(first, first+part.Count)
		first += part.Count
	}
	required.addSpan(first, len(j.Transfers))
	sample := covered.selectWindow(j.SampleStart, j.SampleCount)
	j.VerifiedCount, j.CoveredCount = required.count+sample.count, covered.count-sample.count
	if j.Block == nil {
		j.InvalidIndexes = required.findInvalid(checker, j.Transfers)
		j.IsValid = len(j.InvalidIndexes) == 0
		j.withdrawVerdicts()
	} else if j.IsValid = j.VerifiedCount == 0 || checker.VerifyAll(collectTransfers(j.Transfers, required, sample)); !j.IsValid {
		j.InvalidIndexes = sample.findInvalid(checker, j.Transfers)
	}
}

// withdrawVerdicts clears the verdict of each part that has an invalid signature.
func (j *Job) withdrawVerdicts() {
	first := 0
	for i, part := range j.Parts {
		if position, _ := slices.BinarySearch(j.InvalidIndexes, first); position < len(j.InvalidIndexes) && j.InvalidIndexes[position] < first+part.Count {
			j.Issued[i] = chain.Verdict{}
		}
		first += part.Count
	}
}

// Queue holds the jobs that wait for a driver's worker. Its zero value is empty.
type Queue struct {
	jobs         []*Job
	wasBlockLast bool
}

// Len returns the number of waiting jobs.
func (q *Queue) Len() int { return len(q.jobs) }

// Push adds jobs.
func (q *Queue) Push(jobs ...*Job) {
	getHeight := func(job *Job) uint64 {
		if job.Block == nil {
			return math.MaxUint64
		}
		return job.Block.Height
	}
	q.jobs = append(q.jobs, jobs...)
	slices.SortStableFunc(q.jobs, func(a, b *Job) int { return cmp.Compare(getHeight(a), getHeight(b)) })
}

// Pop removes and returns the next job of a Queue that is not empty. Blocks go lowest height first, since a
// block gets no vote before its ancestors. Batches take turns with them, so that a validator that has fallen
// behind the chain still forwards.
func (q *Queue) Pop() *Job {
	index := 0
	if q.wasBlockLast {
		index = max(0, slices.IndexFunc(q.jobs, func(job *Job) bool { return job.Block == nil }))
	}
	job := q.jobs[index]
	q.jobs, q.wasBlockLast = slices.Delete(q.jobs, index, index+1), job.Block != nil
	return job
}
