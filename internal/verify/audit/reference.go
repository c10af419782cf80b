package audit

import (
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/verify/finding"
)

// maxBlockIDs caps the table of block IDs at 64 MiB, over two days of blocks. When it is full the
// older half is dropped, and a node whose last block is that old cannot be compared.
const maxBlockIDs = 1 << 21

// decision records the winner of a nonce. Its fields are exported for encoding/gob.
type decision struct {
	Payment chain.Payment
	Height  uint64
	// Reason is empty if the transfer was accepted.
	Reason string
}

// referenceChain is the one chain that the audit reads, from any nodes, and compares all nodes
// with. It checks hash links and replays transfers in the model. It is not safe for concurrent use.
type referenceChain struct {
	findings *findings
	model    *model
	roster   *rosterHistory
	// blockIDs ends at height.
	blockIDs []chain.Hash
	height   uint64
	// linkedFrom and replayedFrom start the unbroken runs of checked links and of replayed blocks.
	linkedFrom, replayedFrom uint64
	// replayedHeight is the height of the model.
	replayedHeight uint64
	// lastTransferHeight is that of the last replayed block with a transfer.
	lastTransferHeight uint64
	fees               FeeTable

	sampledBlocks blockSample
	// decisions stays empty unless keepsDecisions, since only answers are compared with it. buffer holds those of one block.
	keepsDecisions              bool
	buffer                      []decision
	decisions                   spool[[]decision]
	transferCount, balanceCount uint64
}

func newReferenceChain(genesis *chain.Genesis, openingBalances []uint64, fees FeeTable, findings *findings) *referenceChain {
	return &referenceChain{
		fees: fees, findings: findings, model: newModel(openingBalances, genesis), roster: newRosterHistory(genesis),
		blockIDs: []chain.Hash{genesis.Hash}, linkedFrom: 1, replayedFrom: 1,
	}
}

// getBlockID returns false for a height that the table does not cover.
func (r *referenceChain) getBlockID(height uint64) (string, bool) {
	if height > r.height || r.height-height >= uint64(len(r.blockIDs)) {
		return "", false
	}
	return r.blockIDs[len(r.blockIDs)-1-int(r.height-height)].String(), true
}

// skipToHeight makes height the next one, because no node has the blocks before it.
func (r *referenceChain) skipToHeight(height uint64) {
	r.blockIDs, r.height, r.linkedFrom = nil, height-1, height
}

// appendHeader extends the chain without replaying the block. If the block does not extend the
// chain, it records a violation and returns an error.
func (r *referenceChain) appendHeader(source string, header client.BlockHeader) error {
	var id, parentID chain.Hash
	if id.UnmarshalText([]byte(header.ID)) != nil || parentID.UnmarshalText([]byte(header.ParentID)) != nil {
		return fmt.Errorf("block at height %d has a malformed ID", header.Height)
	}
	if len(r.blockIDs) == 0 {
		r.blockIDs = append(r.blockIDs, parentID)
	}
	if expectedID := r.blockIDs[len(r.blockIDs)-1]; header.Height != r.height+1 || parentID != expectedID {
		r.findings.recordViolation(checkHashLink, finding.Location{Node: source, Height: header.Height}, "%s has a block at height %d with parent %.16s, but the block at height %d is %.16s",
			source, header.Height, parentID, r.height, expectedID)
		return errForked
	}
	if len(r.blockIDs) == maxBlockIDs {
		r.blockIDs = slices.Delete(r.blockIDs, 0, maxBlockIDs/2)
	}
	r.blockIDs, r.height = append(r.blockIDs, id), header.Height
	return nil
}

// appendBlock is appendHeader, followed by a replay of the block's transfers.
func (r *referenceChain) appendBlock(source string, block client.Block) error {
	if err := r.appendHeader(source, block.BlockHeader); err != nil {
		return err
	}
	if r.replayedHeight != block.Height-1 {
		r.model.forgetBalances(block.Height - 1)
		r.roster.forgetChanges()
		r.replayedFrom = block.Height
	}
	r.roster.applyBlock(block)
	r.replayedHeight = block.Height
	if len(block.Transfers) > 0 {
		r.lastTransferHeight = block.Height
	}
	var hasFee bool
	if r.model.fee, hasFee = r.fees[block.RuleVersion]; block.RuleVersion > highestKnownRules && !hasFee && r.model.knowsRules {
		r.model.knowsRules = false
		r.findings.recordOmission(checkRuleVersion, finding.Location{Height: block.Height},
			"funds and balances from height %d on, because the ledger of rule version %d is unknown; specify it with --rules, or in a scenario under rules",
			block.Height, block.RuleVersion)
	}
	r.model.allowsExpiry = block.RuleVersion <= uint8(chain.Rules1) || r.model.allowsExpiry || !r.model.complete
	r.sampledBlocks.offerBlock(source, block)
	decisions := r.buffer[:0]
	for index, transfer := range block.Transfers {
		payment := chain.Payment(transfer.GetSignedPayment())
		if err := r.model.applyTransfer(block.Height, transfer); err != nil {
			r.findings.recordViolation(checkOutcome, finding.Location{Node: source, Height: block.Height}, "%s shows transfer %d of height %d (%s) as %s, but %v",
				source, index, block.Height, payment.Describe(), formatOutcome(transfer.Status, transfer.Reason), err)
		}
		if r.keepsDecisions && transfer.Reason != client.ReasonNonceConflict && transfer.Reason != client.ReasonNonceExpired {
			decisions = append(decisions, decision{payment, block.Height, transfer.Reason})
		}
	}
	if len(decisions) > 0 {
		r.decisions.appendValue(decisions)
	}
	r.buffer = decisions
	r.transferCount += uint64(len(block.Transfers))
	return nil
}

// checkAccount compares an account that a node reported with the model, if the model knows the
// account's state at that height.
func (r *referenceChain) checkAccount(node string, account client.Account) {
	index, height, balance := account.Index, account.AcceptedHeight, account.Balance
	if height > r.replayedHeight || int(index) >= len(r.model.accounts) {
		return
	}
	if err := r.model.checkNextNonce(index, height, account.NextNonce); err != nil {
		r.findings.recordViolation(checkNextNonce, finding.Location{Node: node, Height: height},
			"%s reports a next nonce of %d for account %d at height %d, but %v", node, account.NextNonce, index, height, err)
	}
	checked, err := r.model.checkBalance(index, height, balance)
	if err != nil {
		r.findings.recordViolation(checkBalance, finding.Location{Node: node, Height: height}, "%s reports a balance of %d for account %d at height %d, but %v", node, balance, index, height, err)
	}
	if checked {
		r.balanceCount++
	}
}

func formatOutcome(status, reason string) string {
	if reason == "" {
		return status
	}
	return status + "/" + reason
}
