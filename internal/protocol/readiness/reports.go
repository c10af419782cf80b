package readiness

import (
	"slices"
	"time"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/peers"
	"rowena.example/snownet/internal/protocol/snow"
)

// progressReports keeps what peers have reported about their progress since one moment, so that
// claims about it can be tested later, against a height that was not known when the answers came.
type progressReports struct {
	// Only answers to queries sent at or after since count.
	since time.Duration
	// bySlot has, for each peer, the lowest GreatestHeight and the highest AcceptedHeight heard.
	bySlot map[roster.Slot]message.Report
	// draws holds the latest uniform samples, in the order in which they were drawn.
	draws      []peers.Draw
	hasChanged bool
}

func (r *progressReports) addReport(slot roster.Slot, askedAt time.Duration, next message.Report) {
	if askedAt < r.since || !next.IsDiskChecked {
		return
	}
	if r.bySlot == nil {
		r.bySlot = map[roster.Slot]message.Report{}
	}
	if previous, found := r.bySlot[slot]; found {
		next.GreatestHeight = min(next.GreatestHeight, previous.GreatestHeight)
		next.AcceptedHeight = max(next.AcceptedHeight, previous.AcceptedHeight)
	}
	r.bySlot[slot], r.hasChanged = next, true
}

// KeepReports makes the Gates collect reports even once they are Ready, for HasQuorumReporting.
func (g *Gates) KeepReports() { g.keepsReports = true }

// NeedsReports reports whether the node waits for a quorum's reports, which takes uniform rounds.
func (g *Gates) NeedsReports() bool { return g.phase != Ready || g.keepsReports }

// NoteDraw records the sample of a uniform round that starts now.
func (g *Gates) NoteDraw(draw peers.Draw) {
	if r := &g.reports; g.NeedsReports() {
		r.draws = append(slices.Delete(r.draws, 0, max(0, len(r.draws)+1-snow.MaxDirectRounds)), draw)
	}
}

// ForgetSlot drops the report of a member whose slot has changed hands.
func (g *Gates) ForgetSlot(slot roster.Slot) { delete(g.reports.bySlot, slot) }

// HasQuorumReporting reports whether there is evidence that a quorum of the next height's roster
// gave a report that matches.
func (g *Gates) HasQuorumReporting(matches func(message.Report) bool) bool {
	members, height, parameters := g.peers.GetRoster(), g.chain.GetState().Height+1, g.step.Parameters
	var backers snow.Set
	for slot, report := range g.reports.bySlot {
		if g.peers.IsVoter(slot, height) && matches(report) {
			backers.Add(slot)
		}
	}
	quorumSize := snow.GetQuorumSize(parameters.Theta, members.GetSize(height))
	if count := backers.Count(); count >= quorumSize || count == 0 {
		return count > 0
	}
	tallies := make([]snow.Tally, len(g.reports.draws))
	for i := range tallies {
		tallies[i] = g.reports.draws[i].Restrict(height).CountBackers(backers)
	}
	return snow.HasDirectEvidence(tallies, quorumSize, parameters.Epsilon)
}
