package dataloss

import (
	"errors"
	"fmt"
	"net/http"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// The invariants of the package comment.
var (
	errNotAncestor = errors.New("invariant 1, every answer is from the serving head's chain")
	errLastCopy    = errors.New("invariant 2, nothing unforced removes a last copy")
	errUnreported  = errors.New("invariant 3, exactly the lost answers are reported")
	errNoRemedy    = errors.New("invariant 4, the remedies bring the network back")
)

// checker judges the clients' exchanges and the disks' contents. It does no I/O.
type checker struct {
	*blockTree
	// discarded holds the heights that the operator has passed to `discard`.
	discarded []interval.Range
	// isDamaged holds the blocks that were damaged on an archive node, which may not have noticed yet.
	isDamaged map[*block]bool
}

// listPositions returns the positions that checkExchange looks up.
func (e exchange) listPositions() []position {
	return []position{e.networkHead, e.nodeHead, e.query.position, e.reply.Position}
}

// findUnknown returns a position of e that is not in the tree, or the zero position.
func (c *checker) findUnknown(e exchange) position {
	for _, named := range e.listPositions() {
		if known := c.blocks[named.id]; !named.isZero() && (known == nil || known.position != named || !c.isAncestor(c.genesis, known)) {
			return named
		}
	}
	return position{}
}

// checkExchange checks invariants 1 and 3.
func (c *checker) checkExchange(e exchange) error {
	if unknown := c.findUnknown(e); !unknown.isZero() {
		return fmt.Errorf("%w: no disk has held the whole chain of position %s", errLastCopy, unknown)
	}
	networkHead, nodeHead, sent, stated := c.blocks[e.networkHead.id], c.blocks[e.nodeHead.id], c.blocks[e.query.position.id], c.blocks[e.reply.Position.id]
	switch {
	case e.reply.Code == client.CodeChainReplaced:
		if nodeHead != nil && c.isAncestor(sent, nodeHead) {
			return fmt.Errorf("%w: the node's chain has the position that it calls replaced", errUnreported)
		}
		return nil
	case e.reply.Code == client.CodePruned:
		return c.checkDiscarded(e.query.height)
	case e.reply.statusCode == http.StatusNotFound:
		if stated = c.findAncestor(nodeHead, e.reply.AcceptedHeight); stated == nil {
			return nil
		}
	case stated == nil:
		return fmt.Errorf("%w: the answer has no position", errUnreported)
	}
	if nodeHead != nil && !c.isAncestor(stated, nodeHead) {
		return fmt.Errorf("%w: the answer's position is no ancestor of the node's head", errNotAncestor)
	}
	if e.reply.Confirmed && networkHead != nil && max(stated.epoch, e.nodeEpoch) <= networkHead.epoch && !c.isAncestor(stated, networkHead) && !c.isAncestor(networkHead, stated) {
		return fmt.Errorf("%w: a confirmed answer is from another branch than the network's head", errNotAncestor)
	}
	if sent != nil && !c.isAncestor(sent, stated) {
		return fmt.Errorf("%w: the node's chain lacks the position of the request", errUnreported)
	}
	return c.checkContents(e, stated)
}

// checkContents compares the body of an answer with the chain of stated.
func (c *checker) checkContents(e exchange, stated *block) error {
	switch e.query.kind {
	case readBlock:
		isEqual := func(served client.Payment, stored chain.Payment) bool { return chain.Payment(served) == stored }
		if e.reply.statusCode == http.StatusNotFound && e.query.height > stated.height {
			return nil
		} else if e.query.height != stated.height || e.reply.ID != stated.id.String() || !slices.EqualFunc(e.reply.Transfers, stated.payments, isEqual) {
			return fmt.Errorf("%w: the block differs from the stored block %s", errNotAncestor, stated)
		}
	case readBalance:
		if expected := c.computeBalance(e.query.payment.From, stated); e.reply.Balance != expected {
			return fmt.Errorf("%w: the balance is %d, expected %d", errNotAncestor, e.reply.Balance, expected)
		}
	case lookUp, submit:
		actual, expected := e.reply.outcome, c.computeOutcome(e.query.payment, stated)
		switch actual.Status {
		case client.StatusPruned:
			return c.checkDiscarded(expected.Height)
		case client.StatusPending:
			actual, expected = outcome{}, c.computeOutcome(e.query.payment, c.findAncestor(stated, e.reply.AcceptedHeight))
		}
		if actual != expected {
			return fmt.Errorf("%w: the outcome is %+v, expected %+v", errNotAncestor, actual, expected)
		}
	}
	return nil
}

func (c *checker) checkDiscarded(height uint64) error {
	if !interval.Contains(c.discarded, height) {
		return fmt.Errorf("%w: height %d is called pruned, but only %v are discarded", errUnreported, height, c.discarded)
	}
	return nil
}

// listRemoved returns the blocks of before that must have a copy, and have none in after. head is the
// network's, and archives names the archive nodes.
func (c *checker) listRemoved(before, after diskContents, head *block, archives []string) diskContents {
	removed := diskContents{}
	for stored, copies := range before {
		isProtected := func(held blockCopy) bool {
			switch {
			case !held.isAccepted || held.location == inPrunedLog:
				return false
			case c.isDamaged[stored]: // Other nodes prune on an archive node's word.
				return held.location == inHistory && slices.Contains(archives, held.node)
			default: // A quarantined block of an abandoned branch has been given up.
				return held.location != inQuarantine || c.isAncestor(stored, head)
			}
		}
		if len(after[stored]) == 0 && slices.ContainsFunc(copies, isProtected) {
			removed[stored] = copies
		}
	}
	return removed
}

// checkRecovery fails if a recovery from oldHead to newHead has dropped a block, although one of
// readableNodes had accepted it and its parent was kept.
func (c *checker) checkRecovery(before diskContents, readableNodes []string, oldHead, newHead *block) error {
	dropped := c.findFirstDropped(oldHead, newHead)
	for _, held := range before[dropped] {
		if held.isAccepted && slices.Contains(readableNodes, held.node) {
			return fmt.Errorf("%w: recover dropped block %s, which %s had in its %s", errLastCopy, dropped, held.node, held.location)
		}
	}
	return nil
}
