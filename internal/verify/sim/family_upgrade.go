package sim

import (
	"fmt"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
)

// historyChangeInterval is the time between the requests for a change of the archive set or of the ancestry.
const historyChangeInterval = 100 * time.Millisecond

// runUpgrade is runChaos on a chain of chain.Format0, whose validators are all killed and upgraded during the faults.
func runUpgrade(cluster *Cluster, options SeedOptions) {
	c := newChaos(cluster, options)
	c.format = chain.Format0
	c.startLoad(chaosLoad, c.drawDuration(0, 8*time.Second))
	c.schedule(c.drawDuration(0, 2*time.Second), func() {
		c.upgradeFormat()
		for _, n := range c.nodes {
			c.undoLater(n.start)
		}
	})
	if c.run(); !c.needsRecover() {
		c.runUntil(recoveryTimeout, c.findUnfinishedUpgrade)
	}
	c.checkAcceptedPayments()
}

// checkAcceptedPayments fails if a payment has changed on its way to a block, which a simulated signature does not reveal.
func (c *Cluster) checkAcceptedPayments() {
	for _, block := range c.checker.accepted {
		for _, transfer := range block.Transfers {
			if c.clients.requests[getRequestIndex(&transfer)].Payment != transfer.Payment {
				c.checker.fail("wrong answer: block %d holds %+v, which no client has signed", block.Height, transfer.Payment)
			}
		}
	}
}

// upgradeFormat kills every node, whatever it has voted on. From then on, nodes start with chain.CurrentFormat,
// clients send references, and random nodes ask for the changes that need that format.
func (c *Cluster) upgradeFormat() {
	c.noteFault("upgrade the format of", c.nodes...)
	for _, n := range c.nodes {
		n.crash()
	}
	c.format, c.clients.usesReferences = chain.CurrentFormat, true
	c.repeat(historyChangeInterval, func() {
		for _, n := range c.drawNodes(1, (*node).isServing) {
			changes := []chain.RosterChange{c.drawArchiveChange(n)}
			if record := c.buildSpanRecord(n.engine.GetState().Ancestry); record != nil {
				changes = append(changes, chain.RosterChange{Kind: chain.RecordSpans, Validator: n.getValidator(), Spans: record})
			}
			for _, change := range changes {
				n.engine.SubmitChange(n.readClock(), change)
			}
			n.step()
		}
	})
}

// drawArchiveChange returns the request of n to enter the archive set, or to remove a random archive.
func (c *Cluster) drawArchiveChange(n *node) chain.RosterChange {
	state := n.engine.GetState()
	change := chain.RosterChange{Kind: chain.AddArchive, RequestHeight: state.Height, Validator: n.getValidator(), Archive: chain.Archive{Name: n.name}}
	copy(change.Archive.Instance[:], n.name)
	if archives := state.Archives.List(); len(archives) > 0 && c.drawChance(0.7) {
		change.Kind, change.Archive = chain.RemoveArchive, archives[c.random.IntN(len(archives))]
	}
	return change
}

// buildSpanRecord stands for an archive that derives the lowest missing span hash. It returns nil if none is missing.
func (c *Cluster) buildSpanRecord(accumulator *ancestry.Accumulator) *chain.SpanRecord {
	spans := accumulator.ListUnrecordedSpans()
	if len(spans) == 0 {
		return nil
	}
	return &chain.SpanRecord{BaseID: accumulator.GetBase().BlockID, FirstHeight: spans[0].First, Hashes: []chain.Hash{c.listAcceptedIDs(spans[0]).ComputeHash()}}
}

func (c *Cluster) listAcceptedIDs(span ancestry.Span) (ids ancestry.IDList) {
	for _, block := range c.checker.accepted[span.First-1 : span.Last] {
		ids = append(ids, block.ID)
	}
	return ids
}

// findUnfinishedUpgrade describes a running node whose state has no archive, or does not commit to every complete span of the accepted chain.
func (c *Cluster) findUnfinishedUpgrade() error {
	for _, n := range c.nodes {
		if !n.isRunning() {
			continue
		}
		state := n.engine.GetState()
		if state.Format != chain.CurrentFormat || state.Archives.Count() == 0 {
			return fmt.Errorf("%s has format %d and %d archives at height %d", n.name, state.Format, state.Archives.Count(), state.Height)
		}
		for span := state.Ancestry.GetSpan(1); span.Last <= state.Height; span = state.Ancestry.GetSpan(span.Last + 1) {
			if !span.Matches(c.listAcceptedIDs(span)) {
				return fmt.Errorf("%s has hash %s for heights %d to %d, which is not that of the accepted blocks", n.name, span.Hash, span.First, span.Last)
			}
		}
	}
	return nil
}
