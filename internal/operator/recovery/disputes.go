package recovery

import (
	"encoding/binary"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/store"
	"rowena.example/snownet/internal/protocol/message"
)

// receiptSenderSize is the size of the sender's key, which precedes the receipt in a store.ReceiptRecord.
const receiptSenderSize = 8

// readHeardSequences returns Survey.HeardSequences for epoch.
func readHeardSequences(source *store.Store, epoch uint32) map[chain.ValidatorID]uint64 {
	records, _ := source.ReadReceipts() // The node also starts without receipts that it cannot read.
	sequences := map[chain.ValidatorID]uint64{}
	for _, record := range records {
		receipt := message.NewReceipt(record[receiptSenderSize:])
		if sequence, isValid := receipt.ReadSequence(epoch); isValid {
			sequences[chain.ValidatorID(binary.BigEndian.Uint64(record[:]))] = sequence
		}
	}
	return sequences
}

// findDisputedDisks sets p.Disputed, and reports whether the other intact disks are a quorum of each roster.
// A disputed node votes only after those have accepted more blocks.
func (p *Plan) findDisputedDisks(nodes []Node, theta float64) (hasQuorum bool) {
	heardSequences := map[chain.ValidatorID]uint64{}
	for _, node := range nodes {
		if node.Epoch == p.Epoch && !slices.Contains(p.Forked, node.Name) {
			for key, sequence := range node.HeardSequences {
				heardSequences[key] = max(heardSequences[key], sequence)
			}
		}
	}
	var undisputed []Node
	for _, node := range nodes {
		if node.VoteSequence != nil && *node.VoteSequence < heardSequences[node.Key] {
			p.Disputed = append(p.Disputed, node.Name)
		} else {
			undisputed = append(undisputed, node)
		}
	}
	return (&Plan{Forked: p.Forked, rosters: p.rosters}).countIntactDisks(undisputed, theta)
}
