package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

// On the reference machines the hypervisor takes 5% of the time from the median one, 25% at the 95th
// percentile and 43% at the 99th, which a log-normal distribution fits.
const (
	medianStolenShare, stolenShareSigma, maxStolenShare = 0.05, 0.95, 0.6
	// meanShareLifetime is how long a machine keeps its share, and meanStolenSlice how long one preemption lasts.
	meanShareLifetime, meanStolenSlice = 30 * time.Second, 3 * time.Millisecond
)

// hypervisor preempts one machine while that works. It has its own random source, since machines run in parallel.
type hypervisor struct {
	random *rand.Rand
	// The machine loses stolenShare of the time in which it is runnable, until shareEndsAt.
	stolenShare float64
	shareEndsAt time.Duration
	// remainingWork is how much the machine does before its next preemption.
	remainingWork time.Duration
}

func (h *hypervisor) drawExponential(mean float64) time.Duration {
	return time.Duration(h.random.ExpFloat64()*mean) + 1
}

func (h *hypervisor) drawRemainingWork() {
	h.remainingWork = h.drawExponential(float64(meanStolenSlice) * (1 - h.stolenShare) / h.stolenShare)
}

// drawStolenTime returns for how long the machine is preempted during work that starts at now.
func (h *hypervisor) drawStolenTime(now, work time.Duration) (stolenTime time.Duration) {
	if now >= h.shareEndsAt {
		h.stolenShare = min(medianStolenShare*math.Exp(stolenShareSigma*h.random.NormFloat64()), maxStolenShare)
		h.shareEndsAt = now + h.drawExponential(float64(meanShareLifetime))
		h.drawRemainingWork()
	}
	for ; work >= h.remainingWork; h.drawRemainingWork() {
		work, stolenTime = work-h.remainingWork, stolenTime+h.drawExponential(float64(meanStolenSlice))
	}
	h.remainingWork -= work
	return stolenTime
}
