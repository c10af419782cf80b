package consensus

import (
	"errors"
	"slices"

	"rowena.example/snownet/internal/chain"
)

var errInvalidSignature = errors.New("a transfer's signature is invalid")

// SetSignatureCheck gives Restore the check for the blocks whose acceptance has chain.RejectedSignatureBallot.
func (c *Chain) SetSignatureCheck(areValid func([]chain.Transfer) bool) {
	c.areSignaturesValid = areValid
}

// recheckSignatures rejects node if an earlier process diverged over its signatures, and this release does too.
func (c *Chain) recheckSignatures(node *Node, acceptance chain.Record) (areValid bool) {
	if acceptance.Ballot != chain.RejectedSignatureBallot || c.areSignaturesValid == nil || c.areSignaturesValid(node.Block.Transfers) {
		return true
	}
	c.rejectBlock(node, errInvalidSignature)
	return false
}

// FindRejected returns the lowest undecided block that is invalid here and the reason, or nil. A block of an
// unknown rule version does not count.
func (c *Chain) FindRejected() (*Node, error) {
	if index := slices.IndexFunc(c.tree.rejected, func(node *Node) bool { return !node.HasUnknownRules() }); index >= 0 {
		return c.tree.rejected[index], c.tree.rejected[index].fault
	}
	return nil, nil
}
