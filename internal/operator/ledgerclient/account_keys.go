package ledgerclient

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/clock"
)

// ErrKeyNotHeld means that the directory cannot derive an account's key.
var ErrKeyNotHeld = errors.New("this directory does not hold its key")

// UseKey makes c sign for account with key, instead of the derived one. Call it before any other method.
func (c *Client) UseKey(account uint32, key ed25519.PrivateKey) {
	c.givenAccount, c.givenKey = account, key
}

func (c *Client) signPayment(signer *keys.Signer, payment chain.Payment) client.Transfer {
	if c.givenKey == nil || payment.From != c.givenAccount {
		return client.Transfer{Payment: client.Payment(payment), Signature: signer.Sign(payment).Signature}
	}
	message := payment.SignedBytes(c.Genesis.Hash)
	return client.Transfer{Payment: client.Payment(payment), Signature: client.Signature(ed25519.Sign(c.givenKey, message[:]))}
}

// ListAccountChanges returns the accepted account changes that match filter, up to r.MinHeight at least.
func (r *Reader) ListAccountChanges(ctx context.Context, filter client.AccountChangeFilter) (changes []client.AccountChange, err error) {
	for page := (client.AccountChangePage{HasMore: true}); page.HasMore; changes = append(changes, page.Changes...) {
		next := page.Next
		page, err = readWithFailover(ctx, r, 0, func(ctx context.Context, node *client.Client) (client.AccountChangePage, error) {
			page, err := node.GetAccountChanges(ctx, filter, next)
			if client.HasCode(err, client.CodeNotFound) {
				return client.AccountChangePage{}, nil // A release without the path has no account changes.
			}
			return page, err
		})
		if err != nil {
			return nil, fmt.Errorf("list the account changes: %w", err)
		}
	}
	return changes, nil
}

// CountAccounts returns the number of accounts, the opened ones included.
func (c *Client) CountAccounts(ctx context.Context) (int, error) {
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return 0, err
	}
	network, err := readWithFailover(ctx, reader, 0, func(ctx context.Context, node *client.Client) (client.Network, error) { return node.GetNetwork(ctx) })
	return network.AccountCount, err
}

// UnknownAccountError says that an index is not that of an account.
type UnknownAccountError struct {
	Index        uint64
	AccountCount int
}

func (e *UnknownAccountError) Error() string {
	return fmt.Sprintf("account %d does not exist; indexes run from 0 to %d", e.Index, e.AccountCount-1)
}

// CheckAccountExists may return an *UnknownAccountError. It asks the network only about an index beyond the genesis.
func (c *Client) CheckAccountExists(ctx context.Context, index uint64) error {
	if index < uint64(c.Genesis.AccountCount) {
		return nil
	}
	count, err := c.CountAccounts(ctx)
	if err == nil && index >= uint64(count) {
		return &UnknownAccountError{index, count}
	}
	return err
}

// ListHeldAccounts returns the accounts whose keys the directory derives, and that no block is known to have replaced.
// It asks the nodes only once, so that it does not delay a command for a stopped network. A payment from an account that
// it wrongly returns is refused, and has no effect.
func (c *Client) ListHeldAccounts(ctx context.Context) (accountset.Set, error) {
	derived, err := spec.ListDerivedAccounts(c.Genesis)
	if err != nil {
		return nil, err
	}
	nodes, _ := c.probeNodes(ctx, probeCount)
	for _, node := range nodes[:min(len(nodes), maxProofAttempts)] {
		if replaced, err := listReplacedAccounts(ctx, node.Client); err == nil {
			return derived.Subtract(replaced), nil
		}
	}
	return derived, nil
}

// ListReplacedAccounts returns the accounts whose keys a block has replaced. It needs a node that reaches a quorum.
func (c *Client) ListReplacedAccounts(ctx context.Context) (accountset.Set, error) {
	reader, err := c.OpenServingReader(ctx)
	if err != nil {
		return nil, err
	}
	changes, err := reader.ListAccountChanges(ctx, client.AccountChangeFilter{Kind: client.KindSetKey})
	return collectChangedAccounts(changes), err
}

func listReplacedAccounts(ctx context.Context, node *client.Client) (accountset.Set, error) {
	ctx, _, cancel := withIdleTimeout(ctx)
	defer cancel()
	var changes []client.AccountChange
	for change, err := range node.ListAccountChanges(ctx, client.AccountChangeFilter{Kind: client.KindSetKey}) {
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return collectChangedAccounts(changes), nil
}

func collectChangedAccounts(changes []client.AccountChange) accountset.Set {
	var accounts []uint32
	for _, change := range changes {
		accounts = append(accounts, change.To)
	}
	slices.Sort(accounts)
	return accountset.Collect(slices.Values(slices.Compact(accounts)))
}

// NeedsOpeningKey reports whether a recovery or a restore may have preceded the opening of the account at index.
// A node of release 4 neither reports that nor demands the key, so a command checks it before it sends a bare index.
func (c *Client) NeedsOpeningKey(ctx context.Context, index uint32) (bool, error) {
	openingIndex := int(index) - c.Genesis.AccountCount
	if openingIndex < 0 {
		return false, nil
	}
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return false, err
	}
	account, err := reader.ReadAccount(ctx, index)
	if err != nil || account.OpeningKey != "" || account.Position.Epoch == 0 {
		return account.NeedsOpeningKey, err
	}
	reader.MinHeight = max(reader.MinHeight, account.AcceptedHeight)
	openings, err := reader.ListAccountChanges(ctx, client.AccountChangeFilter{Kind: client.KindOpenAccount})
	if err != nil || openingIndex >= len(openings) {
		return true, err
	}
	for block, err := range c.StreamBlocks(ctx, openings[openingIndex].Height, openings[openingIndex].Height) {
		if err != nil {
			return true, fmt.Errorf("a node of release 4 does not report whether account %d needs its opening key, and the block of its opening is unavailable: %w", index, err)
		} else if block.Epoch == 0 {
			return false, nil
		}
	}
	return true, nil
}

// findEarlierChange returns the Receipt of an accepted account change that has had the effect of change, or nil.
func (c *Client) findEarlierChange(ctx context.Context, change chain.Payment) (*Receipt, error) {
	reader, err := c.OpenServingReader(ctx)
	if err != nil {
		return nil, err
	}
	earlier, err := reader.ListAccountChanges(ctx, client.AccountChangeFilter{Kind: client.Payment(change).GetKind(), PublicKey: change.PublicKey})
	index := slices.IndexFunc(earlier, func(other client.AccountChange) bool {
		return other.From == change.From && (change.Reference == 0 || other.Reference == change.Reference)
	})
	if index < 0 {
		return nil, err
	}
	found := earlier[index]
	receipt := &Receipt{Payment: found.Payment, Result: client.Result{ID: found.ID, Status: client.StatusAccepted, Height: found.Height, KeyHeight: found.KeyHeight, AlreadyKnown: true}}
	reader.MinHeight = max(reader.MinHeight, found.Height)
	account, err := reader.ReadAccount(ctx, found.To)
	switch receipt.AcceptedHeight, receipt.ChainView = account.AcceptedHeight, account.ChainView; {
	case err != nil:
		return nil, err
	case found.Amount != change.Amount:
		return nil, fmt.Errorf("account %d has already opened account %d for this key, with the amount %d; to open a second one, pass a new --reference", found.From, found.To, found.Amount)
	case change.IsOpening():
		receipt.Account, receipt.To = found.To, client.NewAccount
	case cmp.Or(account.NextPublicKey, account.PublicKey) != change.PublicKey.String():
		return nil, fmt.Errorf("account %d has had this key, and never returns to an earlier one", change.From)
	}
	return receipt, c.SavePosition(ctx)
}

// WaitForKey returns once the next block is at keyHeight or above. No later read in this directory is older.
func (c *Client) WaitForKey(ctx context.Context, account uint32, keyHeight uint64) error {
	for {
		state, err := c.ReadAccount(ctx, account)
		if err != nil || state.AcceptedHeight+1 >= keyHeight {
			return err
		} else if !clock.Sleep(ctx, retryInterval) {
			return context.Cause(ctx)
		}
	}
}
