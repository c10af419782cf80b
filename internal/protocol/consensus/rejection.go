package consensus

import (
	"errors"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/snow"
)

var errInvalidSignature = errors.New("a transfer's signature is invalid")

// SetSignatureCheck gives Restore the check for the blocks whose acceptance has chain.RejectedSignatureBallot.
func (c *Chain) SetSignatureCheck(areValid func([]chain.Transfer) bool) {
	c.areSignaturesValid = areValid
}

// SetBuild must precede Restore. It keeps the binary that build identifies from both backing a block and reporting its signatures
// invalid, across restarts. A check that relies on verdicts is random, and a
// forgery that is found late would otherwise void the lock of a quorum.
func (c *Chain) SetBuild(build uint64) { c.buildTag = uint32(build) | 1 }

// logCheck logs what this build has concluded about the signatures of node, unless the log has that.
func (c *Chain) logCheck(node *Node, kind chain.RecordKind) (isAppended bool) {
	if c.buildTag == 0 || node.loggedCheck == kind {
		return false
	}
	c.logBlock(node)
	node.loggedCheck = kind
	c.appendRecord(chain.Record{Kind: kind, Height: node.Height, Sequence: c.log.issued.sequence, Ballot: c.buildTag, BlockID: node.ID})
	return true
}

// syncRejection reports whether peers may hear that node is invalid here. For an invalid signature, it
// first has that synced, and refuses if this build has backed the block. Every other fault follows from the block, its ancestors and the binary alone.
func (c *Chain) syncRejection(node *Node) (isDurable bool) {
	if !errors.Is(node.fault, errInvalidSignature) {
		return true
	}
	if node.loggedCheck == chain.BackingRecord {
		return false
	}
	if c.logCheck(node, chain.RejectionRecord) {
		node.rejectionBatch, c.log.rejectionBatch = c.log.batchCount+1, c.log.batchCount+1
	}
	return node.rejectionBatch <= c.log.batchCount-uint64(len(c.log.unsynced))
}

func (c *Chain) getVetoSize(height uint64) int {
	return snow.GetVetoSize(c.step.Parameters.Theta, c.state.Roster.GetSize(height))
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
