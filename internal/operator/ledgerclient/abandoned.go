package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/statefile"
)

// An account's balance and next nonce ignore pending transfers. So a command first waits while the nodes decide
// those that an earlier command has abandoned. Before it chooses an account's nonces, it then closes the
// abandoned ones with transfers of amount 0. It never sends the payments: they may have been canceled, or paid anew.
const (
	// quietPeriod is how long the chain must advance without deciding an abandoned transfer before the others count as
	// lost. It is the latency that the network promises. A later transfer competes with the closing one, and one of them wins.
	quietPeriod = 2 * time.Second
	// awaitedExtension names the empty file of an abandoned lease whose quietPeriod has passed.
	awaitedExtension = ".awaited"
	// settleTimeout is the longest wait for the next block, or for the next answer to a closing transfer.
	settleTimeout = 5 * time.Second
)

// settleAbandoned waits for the transfers of abandoned, which l has locked, and closes their nonces of l.numberedAccounts.
// Their other nonces stay listed and open, for the command that resumes or repeats their holder.
func (l *Lease) settleAbandoned(ctx context.Context, abandoned []*Lease) error {
	nonces, awaited := make([][]chain.NonceKey, len(abandoned)), map[chain.NonceKey]bool{}
	var lastAwaited *Lease
	for index, other := range abandoned {
		var err error
		if nonces[index], err = other.readPending(); err != nil {
			return err
		} else if !statefile.Exists(other.getPath(awaitedExtension)) {
			for _, key := range nonces[index] {
				awaited[key], lastAwaited = true, other
			}
		}
	}
	if len(awaited) > 0 {
		l.client.ReportProgress("waiting for up to %d transfers that an earlier command left without an answer", len(awaited))
		if isQuiet, err := l.client.waitUntilQuiet(ctx, awaited); err != nil {
			return err
		} else if !isQuiet {
			return lastAwaited.newUndecidedError()
		}
	}
	closing, mayOpenGap := map[chain.NonceKey]bool{}, map[chain.NonceKey]bool{}
	for index, other := range abandoned {
		for _, key := range nonces[index] {
			// No command resumes a single transfer, and its repetition must not take effect beside it.
			mayOpenGap[key] = mayOpenGap[key] || other.record.IsSingle && !other.record.HasFixedNonce
			// The refunds of an exclusive lease depend on all its nonces. A load that runs beside a single transfer may resume other.
			if other.record.IsExclusive || l.numberedAccounts.Contains(key.Account) && (!l.record.IsSingle || !l.IsShared || mayOpenGap[key]) {
				closing[key] = true
			} else if other.record.IsRenumbered {
				l.RenumberedNonces = append(l.RenumberedNonces, key)
			}
		}
	}
	undecided, err := l.client.closeNonces(ctx, closing, mayOpenGap)
	if err != nil {
		return err
	}
	for index, other := range abandoned {
		remaining := slices.DeleteFunc(nonces[index], func(key chain.NonceKey) bool { return closing[key] && !undecided[key] })
		if err = cmp.Or(other.keepNonces(ctx, remaining), err); slices.ContainsFunc(remaining, func(key chain.NonceKey) bool { return undecided[key] }) {
			err = cmp.Or(err, other.newUndecidedError())
		}
	}
	return err
}

func (l *Lease) newUndecidedError() error {
	return busyError{fmt.Errorf("the transfers that %s left pending are still undecided; see `snownet status`, or delete %s to ignore them",
		l.record.Holder, l.getPath(pendingExtension))}
}

// waitUntilQuiet returns true once the chain has advanced for quietPeriod without using one of nonces, and false if it does not advance.
func (c *Client) waitUntilQuiet(ctx context.Context, nonces map[chain.NonceKey]bool) (bool, error) {
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return false, err
	}
	var quietSince time.Time
	for height, advancedAt := reader.MinHeight, time.Now(); time.Since(advancedAt) < settleTimeout && clock.Sleep(ctx, retryInterval); {
		nodes, _ := c.probeNodes(ctx, probeCount) // Without an answer, the timeout runs.
		if len(nodes) == 0 || nodes[0].status.AcceptedHeight <= height {
			continue
		}
		if quietSince.IsZero() {
			quietSince = time.Now()
		}
		err := streamFromNode(ctx, nodes[0].Client, height+1, nodes[0].status.AcceptedHeight, func(block client.Block) bool {
			height, advancedAt = block.Height, time.Now()
			for _, transfer := range block.Transfers {
				if key := chain.Payment(transfer.Payment).NonceKey(); nonces[key] {
					quietSince = advancedAt
					delete(nonces, key)
				}
			}
			return true
		})
		if err == nil && (len(nonces) == 0 || time.Since(quietSince) >= quietPeriod) {
			return true, c.SavePosition(ctx)
		}
	}
	return false, nil
}

// keepNonces makes an abandoned lease list only nonces. Without any, it completes the lease's refunds and deletes it.
func (l *Lease) keepNonces(ctx context.Context, nonces []chain.NonceKey) error {
	if len(nonces) > 0 {
		return errors.Join(l.SetPending(buildClosingPayments(nonces)), l.closePendingFile(), os.WriteFile(l.getPath(awaitedExtension), nil, 0o600))
	}
	if err := l.Refund(ctx); err != nil {
		return err
	}
	return l.removeFiles()
}

func buildClosingPayments(nonces []chain.NonceKey) (payments []chain.Payment) {
	for _, key := range nonces {
		payments = append(payments, chain.Payment{From: key.Account, To: key.Account, Nonce: key.Nonce})
	}
	return payments
}

// closeNonces sends a transfer of amount 0 with each of nonces, and returns the undecided ones that a command may choose.
// Unless mayOpenGap has it, it leaves out a nonce that the others cannot connect to its account's next nonce.
func (c *Client) closeNonces(ctx context.Context, nonces, mayOpenGap map[chain.NonceKey]bool) (map[chain.NonceKey]bool, error) {
	undecided, counts := map[chain.NonceKey]bool{}, map[uint32]uint64{}
	if len(nonces) == 0 {
		return undecided, nil
	}
	for key := range nonces {
		counts[key.Account]++
	}
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return nil, err
	}
	table, err := reader.ReadAccounts(ctx, accountset.Collect(slices.Values(slices.Sorted(maps.Keys(counts)))))
	if err != nil {
		return nil, err
	}
	keys := slices.SortedFunc(maps.Keys(nonces), func(a, b chain.NonceKey) int { return cmp.Compare(a.Nonce, b.Nonce) })
	keys = slices.DeleteFunc(keys, func(key chain.NonceKey) bool {
		return !mayOpenGap[key] && key.Nonce-min(key.Nonce, table.NextNonces[key.Account]) >= counts[key.Account]
	})
	if len(keys) == 0 {
		return undecided, nil
	}
	c.ReportProgress("closing the unused ones of %d nonces that an earlier command abandoned, with transfers of amount 0", len(keys))
	unanswered, err := c.sendPayments(ctx, buildClosingPayments(keys))
	for _, payment := range unanswered {
		// An old nonce has no answer while the archive nodes are down.
		undecided[payment.NonceKey()] = payment.Nonce >= table.NextNonces[payment.From] || ctx.Err() != nil
	}
	return undecided, err
}
