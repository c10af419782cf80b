package recovery

import (
	"context"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/storedstate"
)

// heardSequencesTask returns the highest vote sequence that a node has heard from each key, in the epoch of the request's Head.
var heardSequencesTask = newStoreTask("recovery-heard-sequences", func(opened *store.Store, _ stoppedNode, request diskRequest) (map[chain.ValidatorID]uint64, error) {
	receipts, err := storedstate.ReadReceipts(opened)
	sequences := map[chain.ValidatorID]uint64{}
	for _, receipt := range receipts {
		if sequence, isValid := receipt.Receipt.ReadSequence(request.Head.Epoch); isValid {
			sequences[receipt.Sender] = max(sequences[receipt.Sender], sequence)
		}
	}
	return sequences, err
})

// markDisputedDisks sets Node.isDisputed in r.nodes, from the receipts of the nodes with the most of r.branch.
func (r *recoverer) markDisputedDisks(ctx context.Context) {
	for _, name := range listLongestChains(r.branch.filterNodes(r.nodes)) {
		// A node that cannot read its receipts disputes no disk when it runs either.
		sequences, _ := heardSequencesTask.Call(ctx, r.disks.hosts[name], diskRequest{Name: name, Head: r.branch.Head})
		for index := range r.nodes {
			if node := &r.nodes[index]; sequences[node.Key] > r.branch.getLoggedSequence(*node) {
				node.isDisputed = true
			}
		}
	}
}

// getLoggedSequence returns the sequence up to which the log of node has its votes in the epoch of b. A log
// that continues in another epoch, outside b, has given its sequences to other votes, so it proves none.
func (b *Branch) getLoggedSequence(node Node) uint64 {
	if node.Epoch != b.Head.Epoch && !b.contains[node.BlockID] {
		return 0
	}
	return node.Sequence
}
