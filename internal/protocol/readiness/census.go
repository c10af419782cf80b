package readiness

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/snow"
)

// progressReports keeps what peers have reported about their progress since one moment, so that claims about
// it can be tested later, against a height that was not known when the answers came.
type progressReports struct {
	// Only answers to queries sent at or after since count.
	since time.Duration
	// reports has, for each peer, the lowest greatestHeight and the highest acceptedHeight heard.
	reports map[roster.Slot]message.Report
	// rounds holds the last snow.MaxStreak rounds.
	rounds []reportRound
	// hasChanged says that a round has closed, or the durable height has moved, since the last test.
	hasChanged bool
}

type reportRound struct {
	peers.Draw
	reports map[roster.Slot]message.Report
}

func (c *progressReports) addReport(slot roster.Slot, askedAt time.Duration, next message.Report) {
	if askedAt < c.since || !next.DiskChecked {
		return
	}
	if c.reports == nil {
		c.reports = map[roster.Slot]message.Report{}
	}
	if previous, found := c.reports[slot]; found {
		next.GreatestHeight = min(next.GreatestHeight, previous.GreatestHeight)
		next.AcceptedHeight = max(next.AcceptedHeight, previous.AcceptedHeight)
	}
	c.reports[slot] = next
}

func (c *progressReports) addRound(startedAt time.Duration, draw peers.Draw, answers []consensus.SampledAnswer) {
	if startedAt < c.since {
		return
	}
	draw.Slots = slices.Clone(draw.Slots)
	kept := reportRound{draw, make(map[roster.Slot]message.Report, len(answers))}
	for i := range answers {
		if answers[i].DiskChecked {
			kept.reports[answers[i].Slot] = answers[i].Report
		}
	}
	if len(c.rounds) == snow.MaxStreak {
		c.rounds = slices.Delete(c.rounds, 0, 1)
	}
	c.rounds, c.hasChanged = append(c.rounds, kept), true
}

// HasQuorumReporting reports whether the progressReports is evidence that over θ of the next height's roster
// gave a report that matches.
func (e *Gates) HasQuorumReporting(matches func(message.Report) bool) bool {
	c, members, height := &e.readiness.progressReports, e.peers.GetRoster(), e.chain.GetState().Height+1
	claim := snow.NewClaim(e.step.Parameters.Theta, e.step.Parameters.Epsilon)
	isBacker := func(slot roster.Slot, r message.Report) bool {
		return members.GetMember(slot).IsActive(height) && matches(r)
	}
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
		claim.AddRound(backerCount, c.rounds[i].GetSample(members, height))
	}
	return claim.HasEvidence(members.GetSize(height))
}
