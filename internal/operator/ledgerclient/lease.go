package ledgerclient

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	leaseVersion   = 2
	leaseExtension = ".lease"
	// leaseTimeout bounds the wait of a load for accounts that another command holds. A single transfer waits until its context ends.
	leaseTimeout = 30 * time.Second
)

// leaseRecord describes a lease, in its file and to the agents.
type leaseRecord struct {
	Version     int            `json:"version"`
	GenesisHash chain.Hash     `json:"genesis_hash"`
	ID          string         `json:"id"`
	Holder      string         `json:"holder"`
	Accounts    accountset.Set `json:"accounts"`
	// IsSingle marks the lease of a single transfer. Such leases exclude each other, and so do
	// those of loads, but a single transfer may share its account with a load.
	IsSingle bool `json:"is_single,omitempty"`
	// IsExclusive marks a load that depends on exact balances, so that no single transfer may begin beside it.
	IsExclusive bool `json:"is_exclusive,omitempty"`
	// HasFixedNonce marks a single transfer whose caller chose the nonce.
	HasFixedNonce bool `json:"has_fixed_nonce,omitempty"`
	// StartedUnixNs is 0 without HasFixedNonce.
	StartedUnixNs int64 `json:"started_unix_ns,omitempty"`
	// HasChecksums says that the holder writes a checksum for each pending transfer.
	HasChecksums bool `json:"has_checksums,omitempty"`
}

// conflicts is what the live leases mean for a requested one.
type conflicts struct {
	// Blocker is the holder of a lease that excludes the requested one, or "".
	Blocker string `json:"blocker,omitempty"`
	// IsShared is set if a lease of the other kind has one of the accounts.
	IsShared bool `json:"is_shared,omitempty"`
	// SharedIDs identifies those leases.
	SharedIDs []string `json:"shared_ids,omitempty"`
}

func (c *conflicts) addLease(live, requested leaseRecord) {
	switch {
	case !live.overlaps(requested):
	case live.IsSingle == requested.IsSingle || live.IsExclusive:
		c.Blocker = live.Holder
	default:
		c.IsShared, c.SharedIDs = true, append(c.SharedIDs, live.ID)
	}
}

func (r leaseRecord) overlaps(other leaseRecord) bool {
	return r.ID != other.ID && r.GenesisHash == other.GenesisHash && r.Accounts.Overlaps(other.Accounts)
}

// busyError means that other accounts, or a later attempt, may succeed.
type busyError struct{ error }

// Lease is the right to choose the nonces of some accounts and to spend their balances. Every
// transfer of an earlier holder in this directory is decided. It is not safe for concurrent use.
type Lease struct {
	Accounts accountset.Set

	client *Client
	record leaseRecord
	lock   *flock.Flock
	conflicts
	// Both files are nil until the first AddPending. The first has pendingCount transfers.
	pendingFile, checksumFile *os.File
	pendingCount              int
	// releaseOnHosts is nil until the agents have been asked.
	releaseOnHosts func()
}

// Acquire leases the first of candidates that no other command holds, in this directory or in
// another operator's. If all are held, it waits up to 30 s. The caller must call Release.
func (c *Client) Acquire(ctx context.Context, commandName string, candidates ...accountset.Set) (*Lease, error) {
	return c.acquireLease(ctx, commandName, leaseRecord{}, candidates)
}

// AcquireExclusive is Acquire, and also makes each later single transfer from the accounts wait.
func (c *Client) AcquireExclusive(ctx context.Context, commandName string, candidates ...accountset.Set) (*Lease, error) {
	return c.acquireLease(ctx, commandName, leaseRecord{IsExclusive: true}, candidates)
}

// newLease returns an unregistered lease. It takes IsSingle, IsExclusive, HasFixedNonce and StartedUnixNs from kind.
func (c *Client) newLease(commandName string, kind leaseRecord, accounts accountset.Set) *Lease {
	hostname, _ := os.Hostname() // It only helps a reader of the message.
	holder := fmt.Sprintf("`snownet %s` (process %d on %s)", commandName, os.Getpid(), hostname)
	return &Lease{Accounts: accounts, client: c, record: leaseRecord{leaseVersion, c.Genesis.Hash, rand.Text(), holder, accounts, kind.IsSingle, kind.IsExclusive, kind.HasFixedNonce, kind.StartedUnixNs, true}}
}

func (c *Client) acquireLease(ctx context.Context, commandName string, kind leaseRecord, candidates []accountset.Set) (*Lease, error) {
	for deadline, isFirst := time.Now().Add(cmp.Or(c.leaseTimeoutOverride, leaseTimeout)), true; ; isFirst = false {
		var firstErr error
		for _, accounts := range candidates {
			lease := c.newLease(commandName, kind, accounts)
			err := lease.tryAcquire(ctx)
			if err == nil && !kind.IsSingle {
				err = lease.waitForEarlierTransfers(ctx, deadline)
			}
			if err == nil {
				return lease, nil
			}
			if _, isBusy := errors.AsType[busyError](err); lease.Release() != nil || !isBusy {
				return nil, err
			}
			firstErr = cmp.Or(firstErr, err)
		}
		if isFirst && !kind.IsSingle {
			c.ReportProgress("waiting up to %s: %v", leaseTimeout, firstErr)
		}
		if !kind.IsSingle && time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval/2+mathrand.N(retryInterval)) {
			return nil, fmt.Errorf("nothing was sent: %w", errors.Join(firstErr, context.Cause(ctx)))
		}
	}
}

// tryAcquire registers the lease, unless it has done so before, and takes over the overlapping ones whose holders have ended.
func (l *Lease) tryAcquire(ctx context.Context) error {
	var abandoned []*Lease
	defer func() {
		for _, other := range abandoned {
			_ = other.lock.Close() // Closing releases the lock even if it reports an error.
		}
	}()
	err := l.client.runLocked(ctx, func() (err error) {
		if abandoned, err = l.inspectLeases(); err != nil || l.Blocker != "" || l.lock != nil {
			return err
		}
		return l.createFile()
	})
	if err == nil && l.Blocker == "" {
		err = l.acquireOnHosts(ctx, abandoned)
	}
	if err == nil && l.Blocker != "" {
		err = busyError{fmt.Errorf("%s uses some of the accounts %.60s", l.Blocker, l.Accounts)}
	}
	if err != nil {
		return err
	}
	remaining, err := l.client.orderResends(ctx, abandoned)
	for _, other := range remaining {
		if err == nil {
			err = other.settlePending(ctx)
		}
		if err == nil {
			err = other.Refund(ctx)
		}
		if err == nil {
			err = other.removeFiles()
		}
	}
	return err
}

// createFile writes and locks the file of l. It must run inside runLocked.
func (l *Lease) createFile() error {
	if err := statefile.WriteJSON(l.getPath(leaseExtension), l.record); err != nil {
		return err
	}
	_, err := l.tryLock()
	return err
}

// announcePayment registers l with payment as pending, so that later commands wait for it. It waits for no other lease.
func (l *Lease) announcePayment(ctx context.Context, payment chain.Payment) error {
	err := l.client.runLocked(ctx, l.createFile)
	if err == nil {
		err = l.AddPending([]chain.Payment{payment})
	}
	return errors.Join(err, l.announceOnHosts(ctx))
}

// inspectLeases sets l.conflicts from the live leases of the directory. It locks and returns the
// overlapping ones that have no holder, in the order in which they must be settled.
func (l *Lease) inspectLeases() (abandoned []*Lease, err error) {
	var fixedNonceRecords []leaseRecord
	for _, path := range l.client.listLeasePaths(leaseExtension) {
		record, err := statefile.ReadJSON[leaseRecord](path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue // Its holder has just released it.
		case err != nil:
			return abandoned, err
		case record.Version != leaseVersion:
			return abandoned, fmt.Errorf("%s has format version %d, expected %d", path, record.Version, leaseVersion)
		case record.HasFixedNonce:
			fixedNonceRecords = append(fixedNonceRecords, record)
		}
		if !record.overlaps(l.record) {
			continue
		}
		other := &Lease{client: l.client, record: record}
		switch isLocked, err := other.tryTakeOver(); {
		case isLocked:
			abandoned = append(abandoned, other)
		case err == nil && l.record.IsSingle && !record.IsSingle && other.hasHolderEnded():
			l.Blocker = "a command that resends the pending transfers of " + record.Holder
		case err == nil:
			l.addLease(record, l.record)
		case !errors.Is(err, fs.ErrNotExist):
			return abandoned, err
		}
	}
	return l.prependCancellations(abandoned, fixedNonceRecords)
}

// prependCancellations keeps a resend from overtaking a later transfer that may cancel it. Those of fixedNonceRecords
// that overlap an abandoned lease come first, newest first. One that has a holder sets l.Blocker.
func (l *Lease) prependCancellations(abandoned []*Lease, fixedNonceRecords []leaseRecord) ([]*Lease, error) {
	for _, record := range fixedNonceRecords {
		if slices.ContainsFunc(abandoned, func(other *Lease) bool { return other.record.ID == record.ID }) ||
			!slices.ContainsFunc(abandoned, func(other *Lease) bool { return other.record.overlaps(record) }) {
			continue
		}
		other := &Lease{client: l.client, record: record}
		switch isLocked, err := other.tryTakeOver(); {
		case isLocked:
			abandoned = append(abandoned, other)
		case err == nil:
			l.Blocker = record.Holder
		case !errors.Is(err, fs.ErrNotExist):
			return abandoned, err
		}
	}
	slices.SortStableFunc(abandoned, func(a, b *Lease) int { return cmp.Compare(b.record.StartedUnixNs, a.record.StartedUnixNs) })
	return abandoned, nil
}

func (l *Lease) getPath(extension string) string {
	return l.client.getLeasePath(l.record.ID + extension)
}

func (l *Lease) tryLock() (bool, error) {
	l.lock = flock.New(l.getPath(leaseExtension), flock.SetFlag(os.O_RDONLY))
	return l.lock.TryLock()
}

// tryTakeOver locks the lease of another command if no process has locked it. It keeps a shared lock, which
// excludes a second takeover and differs from a holder's exclusive lock. It must run inside runLocked.
func (l *Lease) tryTakeOver() (bool, error) {
	if isLocked, err := l.tryLock(); !isLocked {
		return false, err
	}
	if err := l.lock.Unlock(); err != nil {
		return false, err
	}
	return l.lock.TryRLock()
}

// hasHolderEnded reports whether the file of l is deleted or has no exclusive lock. It must run inside runLocked.
func (l *Lease) hasHolderEnded() bool {
	isLocked, err := l.lock.TryRLock()
	_ = l.lock.Close() // Closing releases the lock even if it reports an error.
	return isLocked || errors.Is(err, fs.ErrNotExist)
}

func (l *Lease) removeFiles() error {
	return errors.Join(os.RemoveAll(l.getPath(pendingExtension)), os.RemoveAll(l.getPath(checksumExtension)), os.RemoveAll(l.getPath(leaseExtension)))
}

// Release ends the lease. If it has pending or refundable transfers, its files stay for the next holder.
func (l *Lease) Release() (err error) {
	if l.releaseOnHosts != nil {
		l.releaseOnHosts()
	}
	err = l.closePendingFiles()
	if l.pendingCount == 0 && !statefile.Exists(l.getPath(refundsExtension)) {
		err = errors.Join(err, l.removeFiles())
	}
	if l.lock != nil {
		err = errors.Join(err, l.lock.Close())
	}
	return err
}
