package vector

// maxKernelTerms bounds one call of accumulateBuckets to tens of microseconds, because the Go
// runtime cannot preempt assembly.
const maxKernelTerms = 256

// bucketTable holds, for each digit magnitude and lane, the sum of the points that have that digit
// in the lane's window. Every lane has its own buckets, so no two lanes write to the same one.
type bucketTable [1<<(maxWindowBits-1) + 1][laneCount]packedPoint

// terms is the products scalars[i]*addends[i] of a multiscalar multiplication. The first
// coefficientCount scalars are coefficients, which have no digits in the upper groups.
type terms struct {
	addends          []packedPoint
	scalars          []biasedScalar
	coefficientCount int
}

// sumTerms returns the sum of all terms in lane 0, by Pippenger's algorithm.
func (b *bucketTable) sumTerms(plan *windowPlan, all *terms) pointVector {
	total := b.sumGroup(plan, all, plan.scalarGroupCount-1)
	for group := plan.scalarGroupCount - 2; group >= 0; group-- {
		groupSum := b.sumGroup(plan, all, group)
		doublePoints(&total, laneCount*plan.windowBits)
		addPoints(&total, &total, &groupSum)
	}
	total.foldLanes(plan.windowBits)
	return total
}

// sumGroup returns, in each lane, the sum of every point times its digit in that window of group.
func (b *bucketTable) sumGroup(plan *windowPlan, all *terms, group int) pointVector {
	for lane := range b[0] {
		b[0][lane] = packedIdentity
	}
	for digit := range plan.getMaxDigit() {
		b[digit+1] = b[0]
	}
	first := 0
	if group >= plan.coefficientGroupCount {
		first = all.coefficientCount
	}
	for ; first < len(all.scalars); first += maxKernelTerms {
		count := min(maxKernelTerms, len(all.scalars)-first)
		accumulateBuckets(b, &plan.layout, &all.addends[first], &all.scalars[first][group*plan.windowBits], count)
	}
	// Bucket d is part of d suffix sums.
	suffixSum, total := identityVector, identityVector
	for digit := plan.getMaxDigit(); digit > 0; digit-- {
		sources := locateLanes(&b[digit])
		suffixSum.addPacked(&sources)
		addPoints(&total, &total, &suffixSum)
	}
	return total
}
