package engine

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/snow"
)

// census keeps what peers have reported about their progress since one moment, so that claims about
// it can be tested later, against a height that was not known when the answers came.
type census struct {
	// Only answers to queries sent at or after since count.
	since time.Duration
	// reports has, for each peer, the lowest greatestHeight and the highest acceptedHeight heard.
	reports map[roster.Slot]report
	// rounds holds the last snow.MaxStreak rounds.
	rounds []censusRound
	// hasNews says that a round has closed, or the durable height has moved, since the last test.
	hasNews bool
}

type censusRound struct {
	draw
	reports map[roster.Slot]report
}

func (c *census) addReport(slot roster.Slot, askedAt time.Duration, next report) {
	if askedAt < c.since || !next.diskChecked {
		return
	}
	if c.reports == nil {
		c.reports = map[roster.Slot]report{}
	}
	if previous, found := c.reports[slot]; found {
		next.greatestHeight = min(next.greatestHeight, previous.greatestHeight)
		next.acceptedHeight = max(next.acceptedHeight, previous.acceptedHeight)
	}
	c.reports[slot] = next
}

func (c *census) addRound(r *round) {
	if r.startedAt < c.since {
		return
	}
	kept := censusRound{draw{slices.Clone(r.slots), r.spans, r.horizon}, make(map[roster.Slot]report, len(r.answers))}
	for i := range r.answers {
		if r.answers[i].diskChecked {
			kept.reports[r.answers[i].slot] = r.answers[i].report
		}
	}
	if len(c.rounds) == snow.MaxStreak {
		c.rounds = slices.Delete(c.rounds, 0, 1)
	}
	c.rounds, c.hasNews = append(c.rounds, kept), true
}

// hasQuorumReporting reports whether the census is evidence that over θ of the next height's roster
// gave a report that matches.
func (e *Engine) hasQuorumReporting(matches func(report) bool) bool {
	c, members, height := &e.readiness.census, e.peers.roster, e.state.Height+1
	claim := snow.NewClaim(e.parameters.Theta, e.parameters.Epsilon)
	isBacker := func(slot roster.Slot, r report) bool { return members.GetMember(slot).IsActive(height) && matches(r) }
	for slot, r := range c.reports {
		if isBacker(slot, r) {
			claim.AddBacker(slot)
		}
	}
	for i := range c.rounds {
		backerCount := 0
		for slot, r := range c.rounds[i].reports {
			if isBacker(slot, r) {
				backerCount++
			}
		}
		claim.AddRound(backerCount, c.rounds[i].getSample(members, height))
	}
	return claim.HasEvidence(members.GetSize(height))
}
