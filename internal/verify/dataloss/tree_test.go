package dataloss

import (
	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// block is a node of the blockTree.
type block struct {
	position
	parentID chain.Hash
	payments []chain.Payment
	// skipTarget caches the ancestor whose height is this block's without its lowest set bit.
	skipTarget *block
}

// nonceUse is the payment at an index of a block.
type nonceUse struct {
	block *block
	index int
}

// blockTree holds every block that any disk has held, of all branches. The genesis is its root.
type blockTree struct {
	genesis *block
	blocks  map[chain.Hash]*block
	uses    map[chain.NonceKey][]nonceUse
}

func newBlockTree(genesisHash chain.Hash) *blockTree {
	genesis := &block{position: position{id: genesisHash}}
	return &blockTree{genesis, map[chain.Hash]*block{genesisHash: genesis}, map[chain.NonceKey][]nonceUse{}}
}

func (t *blockTree) addBlock(decoded *chain.Block) *block {
	if known := t.blocks[decoded.ID]; known != nil {
		return known
	}
	added := &block{position: position{decoded.Height, decoded.ID, decoded.Epoch}, parentID: decoded.Parent}
	for index, transfer := range decoded.Transfers {
		added.payments = append(added.payments, transfer.Payment)
		t.uses[transfer.NonceKey()] = append(t.uses[transfer.NonceKey()], nonceUse{added, index})
	}
	t.blocks[added.id] = added
	return added
}

// findAncestor returns the block at height in the chain of head, or nil. It takes a polylogarithmic
// number of steps, since a checker whose cost per exchange grows with the height falls behind the load.
func (t *blockTree) findAncestor(head *block, height uint64) *block {
	if head != nil && head.height < height {
		return nil
	}
	for head != nil && head.height != height {
		skipHeight := head.height & (head.height - 1)
		if skipHeight < height {
			head = t.blocks[head.parentID]
			continue
		}
		if head.skipTarget == nil {
			head.skipTarget = t.findAncestor(t.blocks[head.parentID], skipHeight)
		}
		head = head.skipTarget
	}
	return head
}

// isAncestor reports whether the chain of head, which includes head, has the block ancestor.
func (t *blockTree) isAncestor(ancestor, head *block) bool {
	return t.findAncestor(head, ancestor.height) == ancestor
}

// findFirstDropped returns the lowest block of oldHead's chain that newHead's lacks, or nil.
func (t *blockTree) findFirstDropped(oldHead, newHead *block) (dropped *block) {
	for ; oldHead != nil && !t.isAncestor(oldHead, newHead); oldHead = t.blocks[oldHead.parentID] {
		dropped = oldHead
	}
	return dropped
}

// outcome is a transfer's final answer. It is zero for an undecided one.
type outcome struct {
	Status   string `json:"status"`
	Reason   string `json:"reason"`
	WinnerID string `json:"winner_id"`
	Height   uint64 `json:"height"`
}

// computeOutcome returns the outcome of payment in the chain of head. It needs no balances, since an
// amount of the workload is either overdraftAmount or always covered.
func (t *blockTree) computeOutcome(payment chain.Payment, head *block) outcome {
	var first nonceUse
	for _, use := range t.uses[payment.NonceKey()] {
		if t.isAncestor(use.block, head) && (first.block == nil || use.block.height < first.block.height) {
			first = use
		}
	}
	if first.block == nil {
		return outcome{}
	}
	result := outcome{Status: client.StatusRejected, Height: first.block.height}
	switch winner := first.block.payments[first.index]; {
	case winner != payment:
		result.Reason, result.WinnerID = client.ReasonNonceConflict, winner.FormatID(t.genesis.id)
	case payment.Amount == overdraftAmount:
		result.Reason = client.ReasonInsufficientFunds
	default:
		result.Status = client.StatusAccepted
	}
	return result
}

// computeBalance returns the balance of account after head.
func (t *blockTree) computeBalance(account uint32, head *block) uint64 {
	balance, isCounted := uint64(openingBalance), map[chain.Payment]bool{}
	for current := head; current != nil; current = t.blocks[current.parentID] {
		for _, payment := range current.payments {
			if payment.From != account && payment.To != account || isCounted[payment] || t.computeOutcome(payment, head).Status != client.StatusAccepted {
				continue
			}
			if isCounted[payment] = true; payment.From == account {
				balance -= payment.Amount
			}
			if payment.To == account {
				balance += payment.Amount
			}
		}
	}
	return balance
}
