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

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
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
	// IsRenumbered marks a replay that replaces the nonces of its trace.
	IsRenumbered bool `json:"is_renumbered,omitempty"`
}

// conflicts is what the live leases mean for a requested one.
type conflicts struct {
	// Blocker is the holder of a lease that excludes the requested one, or "".
	Blocker string `json:"blocker,omitempty"`
	// SharedIDs identifies the leases of the other kind that have one of the accounts.
	SharedIDs []string `json:"shared_ids,omitempty"`
	// IsShared is set if the holder of one of those is proven to run.
	IsShared bool `json:"is_shared,omitempty"`
	// IsRenewed answers leaseRequest.RenewedID.
	IsRenewed bool `json:"is_renewed,omitempty"`
	// ReleasedPosition is an agent's releasedPosition, or zero.
	ReleasedPosition client.Position `json:"released_position,omitzero"`
}

func (c *conflicts) addLease(live, requested leaseRecord, isHolderRunning bool) {
	switch {
	case !live.overlaps(requested):
	case live.IsSingle == requested.IsSingle || live.IsExclusive:
		c.Blocker = live.Holder
	default:
		c.IsShared, c.SharedIDs = c.IsShared || isHolderRunning, append(c.SharedIDs, live.ID)
	}
}

func (r leaseRecord) overlaps(other leaseRecord) bool {
	return r.ID != other.ID && r.GenesisHash == other.GenesisHash && r.Accounts.Overlaps(other.Accounts)
}

// busyError means that other accounts, or a later attempt, may succeed.
type busyError struct{ error }

// Lease is the right to choose the nonces of some accounts and to spend their balances. It is not safe for concurrent use.
type Lease struct {
	Accounts accountset.Set
	// RenumberedNonces are those that renumbered replays in this directory have abandoned, and that no command has closed.
	RenumberedNonces []chain.NonceKey

	client *Client
	record leaseRecord
	lock   *flock.Flock
	conflicts
	// minPosition is the latest ReleasedPosition that an agent has reported.
	minPosition client.Position
	// numberedAccounts are those whose nonces the holder chooses.
	numberedAccounts accountset.Set
	// pendingFile is nil until the first AddPending. It has pendingCount nonces.
	pendingFile  *os.File
	pendingCount int
	// releaseOnHosts is nil until the agents have been asked.
	releaseOnHosts func()
}

// Acquire leases the first of candidates that no other command holds, in this directory or in
// another operator's. If all are held, it waits up to 30 s. The caller must call Release.
func (c *Client) Acquire(ctx context.Context, commandName string, candidates ...accountset.Set) (*Lease, error) {
	return c.acquireLease(ctx, commandName, leaseRecord{}, nil, candidates)
}

// AcquireForTrace is Acquire for a replay that chooses the nonces of only numberedAccounts. It closes no abandoned nonce of the others.
func (c *Client) AcquireForTrace(ctx context.Context, accounts, numberedAccounts accountset.Set, isRenumbered bool) (*Lease, error) {
	return c.acquireLease(ctx, "replay", leaseRecord{IsRenumbered: isRenumbered}, accounts.Subtract(numberedAccounts), []accountset.Set{accounts})
}

// AcquireExclusive is Acquire, and also makes each later single transfer from the accounts wait.
func (c *Client) AcquireExclusive(ctx context.Context, commandName string, candidates ...accountset.Set) (*Lease, error) {
	return c.acquireLease(ctx, commandName, leaseRecord{IsExclusive: true}, nil, candidates)
}

// newLease returns an unregistered lease. It takes the boolean fields from kind.
func (c *Client) newLease(commandName string, kind leaseRecord, accounts accountset.Set) *Lease {
	hostname, _ := os.Hostname() // It only helps a reader of the message.
	holder := fmt.Sprintf("`snownet %s` (process %d on %s)", commandName, os.Getpid(), hostname)
	kind.Version, kind.GenesisHash, kind.ID, kind.Holder, kind.Accounts = leaseVersion, c.Genesis.Hash, rand.Text(), holder, accounts
	return &Lease{Accounts: accounts, client: c, record: kind}
}

func (c *Client) acquireLease(ctx context.Context, commandName string, kind leaseRecord, unnumberedAccounts accountset.Set, candidates []accountset.Set) (*Lease, error) {
	for deadline, isFirst := time.Now().Add(cmp.Or(c.leaseTimeoutOverride, leaseTimeout)), true; ; isFirst = false {
		var firstErr error
		for _, accounts := range candidates {
			lease := c.newLease(commandName, kind, accounts)
			lease.numberedAccounts = accounts.Subtract(unnumberedAccounts)
			err := lease.tryAcquire(ctx, deadline)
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

// tryAcquire registers the lease, waits for the leases of the other kind, and settles those whose holders have ended.
//
// A load waits until deadline for the single transfers that began before it, which may hold the nonce that it would begin with.
// Later ones see the load, and use other nonces. Since that opens a gap, they first wait until the load is proven to run or expires.
func (l *Lease) tryAcquire(ctx context.Context, deadline time.Time) error {
	var earlierIDs []string
	for isFirst := true; ; isFirst = false {
		abandoned, err := l.register(ctx)
		if isFirst {
			earlierIDs = slices.Clone(l.SharedIDs)
		}
		earlierIDs = slices.DeleteFunc(earlierIDs, func(id string) bool { return !slices.Contains(l.SharedIDs, id) })
		mustWait := len(earlierIDs) > 0 && (!l.record.IsSingle || !l.IsShared)
		if err == nil && !mustWait {
			err = l.settleAbandoned(ctx, abandoned)
		}
		for _, other := range abandoned {
			_ = other.lock.Close() // Closing releases the lock even if it reports an error.
		}
		if err != nil || !mustWait {
			return err
		}
		if !l.record.IsSingle && time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval) {
			if l.record.IsSingle {
				return busyError{fmt.Errorf("the lease of a load on account %s has neither been renewed nor expired", l.Accounts)}
			}
			return busyError{fmt.Errorf("a `snownet transfer` from one of the accounts %.60s still waits for its answer", l.Accounts)}
		}
	}
}

// register registers the lease, unless it has done so before, and sets l.conflicts. It returns the overlapping
// leases whose holders have ended, which the caller must unlock even after an error.
func (l *Lease) register(ctx context.Context) (abandoned []*Lease, err error) {
	l.conflicts = conflicts{}
	err = l.client.runLocked(ctx, func() (err error) {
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
	return abandoned, err
}

// createFile writes and locks the file of l. It must run inside runLocked.
func (l *Lease) createFile() error {
	if err := statefile.WriteJSON(vfs.OS{}, l.getPath(leaseExtension), l.record); err != nil {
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
// overlapping ones that have no holder.
func (l *Lease) inspectLeases() (abandoned []*Lease, err error) {
	for _, path := range l.client.listLeasePaths(leaseExtension) {
		record, err := statefile.ReadJSON[leaseRecord](path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			continue // Its holder has just released it.
		case err != nil:
			return abandoned, err
		case record.Version != leaseVersion:
			return abandoned, fmt.Errorf("%s has format version %d, expected %d", path, record.Version, leaseVersion)
		}
		if !record.overlaps(l.record) {
			continue
		}
		other := &Lease{client: l.client, record: record}
		switch isLocked, err := other.tryTakeOver(); {
		case isLocked:
			abandoned = append(abandoned, other)
		case err == nil && l.record.IsSingle && !record.IsSingle && other.hasHolderEnded():
			l.Blocker = "a command that settles the pending transfers of " + record.Holder
		case err == nil:
			l.addLease(record, l.record, true)
		case !errors.Is(err, fs.ErrNotExist):
			return abandoned, err
		}
	}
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

func (l *Lease) removeFiles() (err error) {
	for _, extension := range []string{replacementExtension, pendingExtension, awaitedExtension, leaseExtension} {
		err = errors.Join(err, os.RemoveAll(l.getPath(extension)))
	}
	return err
}

// Release ends the lease. If it has pending or refundable transfers, its files stay for the next holder.
func (l *Lease) Release() (err error) {
	if l.releaseOnHosts != nil {
		l.releaseOnHosts()
	}
	err = l.closePendingFile()
	if l.pendingCount == 0 && !statefile.Exists(l.getPath(refundsExtension)) {
		err = errors.Join(err, l.removeFiles())
	}
	if l.lock != nil {
		err = errors.Join(err, l.lock.Close())
	}
	return err
}
