package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/verify/finding"
)

func TestBlocksAreNotLostWhileASilentNodeMayStoreThem(t *testing.T) {
	n := newHealthyNetwork(t)
	archive, holder := n.nodes[0], n.nodes[4]
	n.rows, archive.isArchive, holder.isDown = nil, true, true
	for _, node := range n.nodes[:4] {
		node.historyFrom = 3
	}
	checkIncomplete(t, n.runAudit(), durability, "heights 1 to 2: start or drain n4")

	holder.isWiped = true
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "heights 1 to 2 are lost")

	archive.knownArchives = []string{"n1", "unlisted"}
	checkIncomplete(t, n.runAudit(), durability, "start or drain unlisted")
}

func TestWipedNodeStoresNoBlock(t *testing.T) {
	n := newHealthyNetwork(t)
	archive, wiped := n.nodes[0], n.nodes[4]
	n.rows, archive.isArchive, wiped.isDown, wiped.isWiped = nil, true, true, true
	for _, node := range n.nodes[:4] {
		node.historyFrom = 3
	}
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "heights 1 to 2 are lost")

	wiped.isArchive = true
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "heights 1 to 2 are lost")

	archive.isArchive = false
	checkIncomplete(t, n.runAudit(), durability, "start the archive node n4")
}

func TestDiscardedHeightsAreNamedAndNotLost(t *testing.T) {
	n := newHealthyNetwork(t)
	n.rows, n.nodes[0].isArchive = nil, true
	for _, node := range n.nodes {
		node.historyFrom = 3
	}
	n.nodes[0].archiveSet = &client.ArchiveSet{Discarded: []client.HeightRange{{First: 1, Last: 1}}}
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "heights 2 to 2 are lost")

	n.nodes[0].archiveSet = &client.ArchiveSet{Discarded: []client.HeightRange{{First: 1, Last: 2}}}
	report := n.runAudit()
	require.Equal(t, finding.Pass, report.Verdict)
	require.Contains(t, report.Promises[durability].Detail, "heights 1 to 2 are discarded")
}

func TestBlocksAreNotLostWhileAnUnlistedEvictedNodeMayStoreThem(t *testing.T) {
	n := newHealthyNetwork(t)
	n.rows, n.nodes[0].isArchive = nil, true
	for _, node := range n.nodes {
		node.historyFrom = 3
		node.blocks[2].RosterChanges = []client.RosterChange{{Kind: changeEvict, Name: "n1"}, {Kind: changeEvict, Name: "unlisted"}}
	}
	checkIncomplete(t, n.runAudit(), durability, "start or drain unlisted")

	n.addEvents([]timedEvent{{5000, events.Leave, "unlisted"}})
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "heights 1 to 2 are lost")
}

func TestBlocksAreNotLostIfTheirHoldersEvictionIsAmongThem(t *testing.T) {
	n := newHealthyNetwork(t)
	n.rows, n.nodes[0].isArchive = nil, true
	for _, node := range n.nodes {
		node.historyFrom = 3
		node.blocks[0].RosterChanges = []client.RosterChange{{Kind: changeEvict, Name: "unlisted"}}
	}
	n.nodes[0].archiveSet = &client.ArchiveSet{EvictedNodes: []string{"unlisted"}}
	checkIncomplete(t, n.runAudit(), durability, "start or drain unlisted")

	n.addEvents([]timedEvent{{5000, events.Leave, "unlisted"}})
	checkVerdict(t, n.runAudit(), durability, finding.Fail, "heights 1 to 2 are lost")

	n.nodes[0].archiveSet = &client.ArchiveSet{UnlistedHeight: 1}
	checkIncomplete(t, n.runAudit(), durability, "evicted up to height 1")
}
