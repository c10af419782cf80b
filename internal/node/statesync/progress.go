package statesync

import (
	"sync"
	"time"
)

// Phase names what a node is fetching.
type Phase string

// The phases of a new node, in order.
const (
	PhaseGenesis  Phase = "genesis"
	PhaseSnapshot Phase = "snapshot"
	PhaseBlocks   Phase = "blocks"
	PhaseBackfill Phase = "backfill"
)

// rateWindow is the shortest time over which a node is judged to be losing ground. Rates are
// measured over one to two windows.
const rateWindow = 5 * time.Second

// Progress describes a catch-up or a backfill. Its Phase is empty if none is under way.
type Progress struct {
	Phase           Phase
	LagBlocks       uint64
	BlocksPerSecond float64
	// TimeLeft estimates the end of the phase. It is 0 if unknown, or if the lag is not shrinking.
	TimeLeft time.Duration
	// IsLagGrowing reports that the lag has grown over at least rateWindow.
	IsLagGrowing bool
}

// heightSample is the local and the target height at one time.
type heightSample struct {
	time           time.Time
	height, target uint64
}

func (s heightSample) getLag() uint64 { return s.target - min(s.target, s.height) }

// progressTracker turns heights and chunk counts into a Progress.
type progressTracker struct {
	mutex sync.Mutex
	progressState
}

type progressState struct {
	phase                  Phase
	phaseStartedAt         time.Time
	chunkCount, doneChunks int
	// Rates run from baseline to latest. nextBaseline replaces baseline when it is rateWindow old.
	baseline, nextBaseline, latest heightSample
}

func (t *progressTracker) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.progressState = progressState{}
}

func (t *progressTracker) beginPhase(now time.Time, phase Phase, chunkCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.phase == PhaseSnapshot && phase == PhaseBlocks { // the jump in height is not an import rate
		t.baseline, t.nextBaseline = t.latest, t.latest
	}
	t.phase, t.phaseStartedAt, t.chunkCount, t.doneChunks = phase, now, chunkCount, 0
}

func (t *progressTracker) recordChunk() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.doneChunks++
}

// recordHeights notes the local height, and the target height if it is above the known one. A backfill's
// target is an estimate, so it may also fall.
func (t *progressTracker) recordHeights(now time.Time, height, target uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.phase != PhaseBackfill {
		target = max(target, t.latest.target)
	}
	t.latest = heightSample{now, height, target}
	if t.baseline.time.IsZero() {
		t.baseline, t.nextBaseline = t.latest, t.latest
	} else if now.Sub(t.nextBaseline.time) >= rateWindow {
		t.baseline, t.nextBaseline = t.nextBaseline, t.latest
	}
}

func (t *progressTracker) getProgress(now time.Time) Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := Progress{Phase: t.phase, LagBlocks: t.latest.getLag()}
	elapsed := now.Sub(t.baseline.time)
	if t.phase == "" || t.baseline.time.IsZero() || elapsed <= 0 {
		return progress
	}
	if t.phase == PhaseSnapshot {
		if t.doneChunks > 0 {
			progress.TimeLeft = now.Sub(t.phaseStartedAt) * time.Duration(t.chunkCount-t.doneChunks) / time.Duration(t.doneChunks)
		}
	} else {
		progress.BlocksPerSecond = (float64(t.latest.height) - float64(t.baseline.height)) / elapsed.Seconds()
		if closed := float64(t.baseline.getLag()) - float64(progress.LagBlocks); closed > 0 {
			progress.TimeLeft = time.Duration(float64(elapsed) * float64(progress.LagBlocks) / closed)
		}
	}
	progress.IsLagGrowing = elapsed >= rateWindow && progress.LagBlocks > t.baseline.getLag()
	return progress
}
