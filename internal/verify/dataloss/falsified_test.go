package dataloss

import (
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// forkedTree has the block shared, whose children are dropped, with payment, and kept, with rival.
type forkedTree struct {
	checker
	shared, dropped, kept *block
	payment, rival        chain.Payment
}

func newForkedTree() *forkedTree {
	f := &forkedTree{checker: checker{blockTree: newBlockTree(chain.Hash{1})}, payment: chain.Payment{To: 1, Amount: 5}, rival: chain.Payment{To: 2, Amount: 7}}
	addChild := func(parent *block, epoch uint32, transfers ...chain.Transfer) *block {
		header := chain.Header{Format: chain.Format1, Rules: chain.Rules2, Height: parent.height + 1, Epoch: epoch, Parent: parent.id}
		return f.addBlock(chain.NewBlock(header, nil, transfers))
	}
	f.shared = addChild(f.genesis, 0)
	f.dropped, f.kept = addChild(f.shared, 0, chain.Transfer{Payment: f.payment}), addChild(f.shared, 9, chain.Transfer{Payment: f.rival})
	return f
}

func TestCheckerRefusesFalsifiedExchanges(t *testing.T) {
	f := newForkedTree()
	f.discarded = []interval.Range{{First: 1, Last: 1}}
	shared, dropped, kept := f.shared.position, f.dropped.position, f.kept.position
	accepted := outcome{Status: client.StatusAccepted, Height: 2}
	for name, test := range map[string]struct {
		falsify  func(*exchange)
		expected error
	}{
		"correct answer":    {func(*exchange) {}, nil},
		"reported loss":     {func(e *exchange) { e.query.position, e.reply = dropped, reply{Code: client.CodeChainReplaced} }, nil},
		"discarded block":   {func(e *exchange) { e.query.height, e.reply = 1, reply{Code: client.CodePruned} }, nil},
		"unreported loss":   {func(e *exchange) { e.query.position = dropped }, errUnreported},
		"false report":      {func(e *exchange) { e.reply = reply{Code: client.CodeChainReplaced} }, errUnreported},
		"pruned block":      {func(e *exchange) { e.query.height, e.reply = 2, reply{Code: client.CodePruned} }, errUnreported},
		"pruned outcome":    {func(e *exchange) { e.reply.outcome = outcome{Status: client.StatusPruned} }, errUnreported},
		"dropped outcome":   {func(e *exchange) { e.query.payment = f.payment }, errNotAncestor},
		"forgotten outcome": {func(e *exchange) { e.reply = reply{statusCode: http.StatusNotFound, AcceptedHeight: 2} }, errNotAncestor},
		"dropped balance":   {func(e *exchange) { e.query.kind, e.reply.Balance = readBalance, openingBalance-5 }, errNotAncestor},
		"dropped block":     {func(e *exchange) { e.query, e.reply.ID = query{kind: readBlock, height: 2}, dropped.id.String() }, errNotAncestor},
		"dropped position":  {func(e *exchange) { e.query.payment, e.reply.Position, e.networkHead = f.payment, dropped, shared }, errNotAncestor},
		"dropped head":      {func(e *exchange) { e.query.payment, e.reply.Position, e.nodeHead = f.payment, dropped, dropped }, errNotAncestor},
		"unstored block":    {func(e *exchange) { e.reply.Position.id = chain.Hash{2} }, errLastCopy},
	} {
		t.Run(name, func(t *testing.T) {
			e := exchange{query: query{kind: lookUp, payment: f.rival, position: shared}, reply: reply{outcome: accepted, Position: kept, Confirmed: true}, networkHead: kept, nodeHead: kept}
			test.falsify(&e)
			require.ErrorIs(t, f.checkExchange(e), test.expected)
		})
	}
}

// The disks supply the blocks in any order, so a search may precede the arrival of an ancestor.
func TestAncestorSearchEqualsAWalkOverTheParents(t *testing.T) {
	random, tree := rand.New(rand.NewPCG(1, 1)), newBlockTree(chain.Hash{1})
	blocks := []*chain.Block{{ID: tree.genesis.id}}
	for index := range 300 {
		parent := blocks[max(0, index-random.IntN(3))]
		blocks = append(blocks, chain.NewBlock(chain.Header{Rules: chain.Rules2, Height: parent.Height + 1, Parent: parent.ID, Epoch: uint32(index)}, nil, nil))
	}
	for _, index := range random.Perm(len(blocks)) {
		tree.addBlock(blocks[index])
		for _, head := range tree.blocks {
			height, expected := random.Uint64N(head.height+2), head
			for expected != nil && expected.height != height {
				expected = tree.blocks[expected.parentID]
			}
			require.Same(t, expected, tree.findAncestor(head, height))
		}
	}
}

func TestCheckerFindsRemovedAndDroppedBlocks(t *testing.T) {
	f := newForkedTree()
	inHistoryOfN0, inQuarantineOfN0 := []blockCopy{{"n0", inHistory, true}}, []blockCopy{{"n0", inQuarantine, true}}
	before := diskContents{f.shared: inHistoryOfN0, f.dropped: inHistoryOfN0, f.kept: {{"n0", inLog, false}}}
	quarantined := diskContents{f.shared: inQuarantineOfN0, f.dropped: inQuarantineOfN0}
	require.Len(t, f.listRemoved(before, nil, f.kept, nil), 2)
	require.Empty(t, f.listRemoved(before, quarantined, f.kept, nil))
	require.Equal(t, diskContents{f.shared: inQuarantineOfN0}, f.listRemoved(quarantined, nil, f.kept, nil))

	f.isDamaged = map[*block]bool{f.shared: true}
	require.NotContains(t, f.listRemoved(before, nil, f.kept, nil), f.shared)
	require.Contains(t, f.listRemoved(before, nil, f.kept, []string{"n0"}), f.shared)

	require.ErrorIs(t, f.checkRecovery(before, []string{"n0"}, f.dropped, f.kept), errLastCopy)
	require.NoError(t, f.checkRecovery(before, []string{"n1"}, f.dropped, f.kept))
	require.NoError(t, f.checkRecovery(before, []string{"n0"}, f.shared, f.kept))
}
