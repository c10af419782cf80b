package snow

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
)

// brokenRule is a rule of journal/early-and-staggered-rounds-proof.md that a staggeredTrial violates.
type brokenRule string

const (
	noBrokenRule             brokenRule = "no rule is broken"
	drawsAgainAfterTimeout   brokenRule = "a sampler draws again after a timeout"
	updatesPopulationSize    brokenRule = "the population size is read after a heal"
	combinesHeights          brokenRule = "the tallies of one draw at four heights are combined"
	reportsAfterRestart      brokenRule = "a restored lock has a tally"
	choosesPeersByTally      brokenRule = "the pooled peers are chosen by their tallies"
	poolsPeerTwice           brokenRule = "a peer is pooled twice"
	poolsSelf                brokenRule = "the asker pools itself"
	takesTurnAfterDraw       brokenRule = "a turn depends on the draw"
	omitsSilentPeers         brokenRule = "a drawn peer that does not answer is omitted"
	spreadsLockInQueries     brokenRule = "a query carries the lock"
	staggeredTrialStride                = 4
	staggeredTrialRetryCount            = 8
)

// staggeredTrial runs one asker's test of a false claim with early and staggered rounds. Every draw is made before
// the block exists and serves staggeredTrialStride heights. The asker's site is all lockers, the worst case.
type staggeredTrial struct {
	*trial
	broken brokenRule
	// siteSize lockers are in the asker's site, of which poolSize are pooled in each of roundCount rounds.
	siteSize, poolSize, roundCount int
	// healedSize is the population size once the partition in which the samples were drawn has healed.
	healedSize int
}

// startSampler returns a validator that has drawn early, and has then locked and heard every locker of its draw.
func (t *staggeredTrial) startSampler(isRestarted bool) *Decision {
	decision, draw, lockers := NewDecision(&t.parameters, chain.Rules2), t.drawSample(), t.lockers
	if isRestarted {
		decision.RestoreLock(testLock)
		decision.isRestored = t.broken != reportsAfterRestart
	}
	switch t.broken { //nolint:exhaustive // The other rules do not concern the draw.
	case updatesPopulationSize:
		draw.PopulationSize = t.healedSize
	case omitsSilentPeers:
		draw.Slots = slices.DeleteFunc(draw.Slots, func(slot roster.Slot) bool { return !t.lockers.Contains(slot) })
	case spreadsLockInQueries: // The drawn validators are still too few for a quorum.
		lockers = newSet(draw.Slots)
	}
	decision.AddFirstRound(draw)
	decision.AddChild(testLock.Child, 0, true)
	decision.Advance()
	decision.ConfirmDurable(Locked, testLock)
	decision.AddBackers(Locked, testLock, lockers)
	// A round with a silent peer times out. The Decision ignores the draw of each retry.
	for retry := 0; retry < staggeredTrialRetryCount && int(draw.CountBackers(lockers).BackerCount) < len(draw.Slots); retry++ {
		if t.broken == drawsAgainAfterTimeout {
			draw, decision.test.isStarted = t.drawSample(), false
			decision.AddFirstRound(draw)
		} else if retry == 0 {
			decision.AddFirstRound(t.drawSample())
		}
	}
	return decision
}

// listReports returns what the processes of one sampler report, one after another.
func (t *staggeredTrial) listReports() (voteStates []VoteState) {
	for process := range t.processCount {
		voteStates = append(voteStates, t.startSampler(process > 0).GetVoteState())
	}
	return voteStates
}

// listCandidates returns the peers whose turn it is, in the order in which the asker pools them.
func (t *staggeredTrial) listCandidates(getReports func(roster.Slot) []VoteState) (candidates []roster.Slot) {
	getBackerCount := func(slot roster.Slot) int { return int(getReports(slot)[0].LockTally.BackerCount) }
	for _, slot := range listSlots(1, t.siteSize) {
		if t.broken == takesTurnAfterDraw && getBackerCount(slot) >= t.sampleSize-1 || t.broken != takesTurnAfterDraw && slot%staggeredTrialStride == 0 {
			candidates = append(candidates, slot)
		}
	}
	t.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	if t.broken == choosesPeersByTally {
		slices.SortStableFunc(candidates, func(a, b roster.Slot) int { return cmp.Compare(getBackerCount(b), getBackerCount(a)) })
	}
	return candidates[:min(len(candidates), t.poolSize*t.roundCount)]
}

// runAsker reports whether the test of the validator in slot 0 passes at any of its looks, which follow every answer.
func (t *staggeredTrial) runAsker() bool {
	asker := t.startSampler(false)
	reports := map[roster.Slot][]VoteState{0: {asker.GetVoteState()}}
	getReports := func(slot roster.Slot) []VoteState {
		if reports[slot] == nil {
			reports[slot] = t.listReports()
		}
		return reports[slot]
	}
	// A Decision counts a slot once, so a repeated tally enters under another slot.
	copyCount := cmp.Or(map[brokenRule]int{combinesHeights: staggeredTrialStride, poolsPeerTwice: 2}[t.broken], 1)
	for senders := range slices.Chunk(t.listCandidates(getReports), t.poolSize) {
		if t.broken == poolsSelf && len(asker.test.peers) == 0 {
			senders = slices.Concat([]roster.Slot{0}, senders[1:])
		}
		firstSlot := t.rosterSize + len(asker.test.peers)
		pooled := listSlots(firstSlot, firstSlot+copyCount*len(senders))
		asker.AddLaterRound(pooled)
		for index, slot := range pooled {
			for _, voteState := range getReports(senders[index/copyCount]) {
				asker.Observe(slot, &VoteState{Lock: voteState.Lock, LockTally: voteState.LockTally})
				asker.WeighEvidence(t.quorumSize, false)
			}
		}
	}
	decided, _ := asker.GetDecided()
	return !decided.IsZero()
}

// Each rule has the sizes at which its violation shows best. With the same sizes and the rule kept, the bound holds.
func TestEachRuleOfStaggeredRoundsIsNeededForTheErrorBound(t *testing.T) {
	const rosterSize, epsilon, trialCount = 200, 1e-3, 4000
	for _, sizes := range []struct {
		broken                                                         brokenRule
		populationSize, sampleSize, poolSize, roundCount, processCount int
	}{
		{drawsAgainAfterTimeout, 200, 4, 5, 2, 1},
		{updatesPopulationSize, 130, 4, 5, 2, 1},
		{combinesHeights, 200, 4, 3, 2, 1},
		{reportsAfterRestart, 200, 4, 5, 1, 8},
		{choosesPeersByTally, 200, 4, 5, 2, 1},
		{poolsPeerTwice, 200, 9, 1, 2, 1},
		{poolsSelf, 200, 8, 1, 2, 1},
		{takesTurnAfterDraw, 200, 6, 2, 4, 1},
		{omitsSilentPeers, 200, 4, 5, 2, 1},
		{spreadsLockInQueries, 200, 4, 5, 2, 1},
	} {
		t.Run(string(sizes.broken), func(t *testing.T) {
			t.Parallel()
			measureErrorRate := func(broken brokenRule) float64 {
				trial := staggeredTrial{
					trial:  newTrial(trialSpec{rosterSize, sizes.populationSize, sizes.sampleSize, epsilon, sizes.processCount, trialCount}),
					broken: broken, siteSize: rosterSize / 2, poolSize: sizes.poolSize, roundCount: sizes.roundCount, healedSize: rosterSize,
				}
				return trial.measurePassRate(trial.runAsker)
			}
			keptRate, brokenRate := measureErrorRate(noBrokenRule), measureErrorRate(sizes.broken)
			t.Logf("error rate %g with the rule, %g without", keptRate, brokenRate)
			require.Less(t, keptRate, epsilon)
			require.Greater(t, brokenRate, 2*epsilon)
		})
	}
}

// These sizes leave the least slack, so errors can be counted.
func TestStaggeredErrorRateIsBelowEpsilon(t *testing.T) {
	for _, populationSize := range []int{130, 145, 200} {
		trial := staggeredTrial{trial: newTrial(trialSpec{200, populationSize, 4, 0.05, 2, 4000}), broken: noBrokenRule, siteSize: 100, poolSize: 2, roundCount: 12}
		rate := trial.measurePassRate(trial.runAsker)
		t.Logf("population %d: error rate %g", populationSize, rate)
		require.Positive(t, rate, "the test is too weak to see an error")
		require.Less(t, rate, trial.epsilon)
	}
}
