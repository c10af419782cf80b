package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keytable"
)

// keyTableTimeout allows for the 200 pages of a full key table.
const keyTableTimeout = 2 * time.Minute

// modelKeys is what the replayed blocks say about the opened accounts and the keys.
type modelKeys struct {
	genesis *chain.Genesis
	// changes are the accepted ones since the last block that was not replayed, and byAccount their indexes by their To.
	changes   []client.AccountChange
	byAccount map[uint32][]int
	// openingHeights has the height of each opening among changes.
	openingHeights []uint64
	// forgottenHeight is that of the last block that was not replayed.
	forgottenHeight uint64
}

// addUnknownAccounts extends the model to count accounts, which were opened in blocks that it has not seen.
func (m *model) addUnknownAccounts(count int) {
	for len(m.accounts) < count {
		m.addAccount(modelAccount{high: m.supply, changedHeight: m.keys.forgottenHeight})
	}
}

func (m *model) addAccount(account modelAccount) {
	m.accounts, m.usedNonces.highestRanges = append(m.accounts, account), append(m.usedNonces.highestRanges, nonceRange{})
}

// admitAccounts checks that the accounts of a transfer of the block at height exist, and adds the one that it opens.
func (m *model) admitAccounts(height uint64, transfer client.BlockTransfer) error {
	isOpening := transfer.Kind == client.KindOpenAccount && transfer.Status == client.StatusAccepted
	count := int(max(transfer.From, transfer.To)) + 1
	if isOpening {
		count = int(transfer.To)
	}
	if !m.complete && count <= m.keys.genesis.GetMaxAccountCount() {
		m.addUnknownAccounts(count)
	}
	switch {
	case count > len(m.accounts) || int(transfer.From) >= len(m.accounts):
		return fmt.Errorf("only %d accounts exist", len(m.accounts))
	case !isOpening:
	case count < len(m.accounts):
		return fmt.Errorf("the next account is %d, and not %d", len(m.accounts), count)
	case count >= m.keys.genesis.GetMaxAccountCount():
		return fmt.Errorf("the network has its limit of %d accounts", count)
	default:
		m.addAccount(modelAccount{changedHeight: height})
	}
	return nil
}

// checkSenderKey checks that the key which verifies a transfer of the block at height is in force.
func (m *model) checkSenderKey(height uint64, transfer client.BlockTransfer) error {
	indexes, expected := m.keys.byAccount[transfer.From], client.PublicKey{}
	isKnown := m.complete
	for _, index := range indexes {
		if change := &m.keys.changes[index]; change.KeyHeight <= height {
			expected, isKnown = change.PublicKey, true
		} else if change.Kind == client.KindOpenAccount {
			return fmt.Errorf("the sender's key is in force only from height %d", change.KeyHeight)
		}
	}
	if isKnown && transfer.SenderKey != expected {
		return fmt.Errorf("it is verified with the key %q, and the key in force is %q, where \"\" is that of the genesis", transfer.SenderKey, expected)
	}
	return nil
}

// checkReceiverKey checks that a transfer has no key, or its receiver's opening key.
func (m *model) checkReceiverKey(transfer client.BlockTransfer) error {
	if transfer.Kind != "" || transfer.PublicKey.IsZero() {
		return nil
	}
	isValid := int(transfer.To) >= m.keys.genesis.AccountCount
	if indexes := m.keys.byAccount[transfer.To]; len(indexes) > 0 && m.keys.changes[indexes[0]].Kind == client.KindOpenAccount {
		isValid = transfer.PublicKey == m.keys.changes[indexes[0]].PublicKey
	}
	if !isValid {
		return fmt.Errorf("its public_key %q is not the receiver's opening key", transfer.PublicKey)
	}
	return nil
}

// applyAccountChange checks the outcome of an account change that has used its nonce, and records an accepted one.
// isRejected says that a rule for account changes rejects it, so that its funds do not matter.
func (m *model) applyAccountChange(height uint64, transfer client.BlockTransfer) (isRejected bool, err error) {
	k, expected := &m.keys, ""
	indexes := k.byAccount[transfer.From]
	switch {
	case transfer.Kind == client.KindOpenAccount:
		if transfer.Status != client.StatusAccepted && len(m.accounts) == k.genesis.GetMaxAccountCount() {
			expected = client.ReasonAccountLimit
		}
	case transfer.To != transfer.From || transfer.Amount != 0:
		return false, errors.New("a key replacement pays nothing")
	case slices.ContainsFunc(indexes, func(index int) bool { return k.changes[index].PublicKey == transfer.PublicKey }):
		expected = client.ReasonKeyReused
	case len(indexes) > 0 && k.changes[indexes[len(indexes)-1]].KeyHeight > height:
		expected = client.ReasonKeyPending
	case len(indexes) >= keytable.GuaranteedReplacements && transfer.Reason == client.ReasonKeyLimit:
		expected = client.ReasonKeyLimit
	}
	isRejected = transfer.Status != client.StatusAccepted && transfer.Reason != client.ReasonInsufficientFunds
	if expected != "" && !isRejected || m.complete && isRejected && transfer.Reason != expected {
		return isRejected, fmt.Errorf("the rules for account changes give the reason %q", expected)
	}
	if transfer.Status == client.StatusAccepted {
		k.byAccount[transfer.To] = append(k.byAccount[transfer.To], len(k.changes))
		k.changes = append(k.changes, client.AccountChange{Kind: transfer.Kind, Payment: transfer.Payment, Height: height, KeyHeight: height + k.genesis.Parameters.Depth})
		if transfer.Kind == client.KindOpenAccount {
			k.openingHeights = append(k.openingHeights, height)
		}
	}
	return isRejected, nil
}

// adoptAccountCount compares the number of accounts at height, which the model must have reached. It returns the expected number.
func (m *model) adoptAccountCount(height uint64, count int) int {
	if !m.complete && count <= m.keys.genesis.GetMaxAccountCount() {
		m.addUnknownAccounts(count)
	}
	index, _ := slices.BinarySearch(m.keys.openingHeights, height+1)
	return len(m.accounts) - (len(m.keys.openingHeights) - index)
}

// checkKeyTable compares the account changes that node lists with those of the replayed blocks.
func (a *auditor) checkKeyTable(ctx context.Context, node *auditedNode) error {
	ctx, cancel := context.WithTimeout(ctx, keyTableTimeout)
	defer cancel()
	k, lastHeight := &a.reference.model.keys, a.reference.replayedHeight
	remaining := k.changes
	for listed, err := range node.api.WithMinHeight(lastHeight).ListAccountChanges(ctx, client.AccountChangeFilter{}) {
		if client.HasCode(err, client.CodeNotFound) {
			break // A release without the path has no account changes.
		} else if err != nil {
			return err
		} else if listed.ID = ""; listed.Height <= k.forgottenHeight || listed.Height > lastHeight {
			continue
		} else if len(remaining) == 0 || listed != remaining[0] {
			a.findings.recordViolation(checkAccountTable, node.getLocation(listed.Height), "%s lists the key %s for account %d at height %d, which is not the next account change in the blocks",
				node.Name, listed.PublicKey, listed.To, listed.Height)
			return nil
		}
		remaining = remaining[1:]
	}
	if len(remaining) > 0 {
		a.findings.recordViolation(checkAccountTable, node.getLocation(remaining[0].Height), "%s does not list the key %s that block %d gave account %d",
			node.Name, remaining[0].PublicKey, remaining[0].Height, remaining[0].To)
	}
	return nil
}
