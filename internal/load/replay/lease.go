package replay

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/platform/statefile"
)

// An account's next nonce ignores pending transfers, so commands that run at the same time, or
// after one that left transfers pending, would choose the same nonces. Each command therefore
// leases one partition of the nonce space: the nonces whose bits 32 to 39 equal its index. A
// command that runs alone gets partition 0, and so continues from each next nonce without a gap.
const (
	partitionCount = 256
	partitionShift = 32
	// maxFirstNonce leaves room for one more cycle of partitions below 2^64.
	maxFirstNonce = math.MaxUint64 - 2*(partitionCount<<partitionShift)

	leaseVersion = 1
	// pendingExpiry is how long a partition is avoided after transfers were left pending in it.
	pendingExpiry = time.Hour
)

// leaseRecord is the contents of leases/INDEX.json, which leases/INDEX.lock guards.
type leaseRecord struct {
	Version     int        `json:"version"`
	GenesisHash chain.Hash `json:"genesis_hash"`
	// PendingSince is set while the partition may have undecided transfers.
	PendingSince time.Time `json:"pending_since,omitzero"`
	// AnsweredHeight is the greatest height in an answer to a holder of the lease.
	AnsweredHeight uint64 `json:"answered_height"`
}

// nonceLease is the exclusive use of one partition.
type nonceLease struct {
	partition uint64
	path      string
	record    leaseRecord
	locks     []*flock.Flock
}

// acquireNonceLease leases the lowest partition that is not in use and has nothing pending.
func acquireNonceLease(networkDirectory string, genesisHash chain.Hash) (*nonceLease, error) {
	directory := filepath.Join(networkDirectory, cluster.LeaseDirectoryName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	for partition := range partitionCount {
		name := strconv.Itoa(partition)
		lease := &nonceLease{partition: uint64(partition), path: filepath.Join(directory, name+".json")}
		if isLocked, err := lease.tryLock(name); err != nil {
			return nil, err
		} else if !isLocked {
			continue
		}
		if lease.record = readLeaseRecord(lease.path, genesisHash); time.Since(lease.record.PendingSince) > pendingExpiry {
			return lease, nil
		}
		lease.unlock()
	}
	return nil, fmt.Errorf("all %d nonce partitions are in use or have pending transfers; once those are decided, delete %s", partitionCount, directory)
}

// tryLock takes the named lock until the lease is released, unless another command holds it.
func (l *nonceLease) tryLock(name string) (bool, error) {
	lock := flock.New(filepath.Join(filepath.Dir(l.path), name+".lock"))
	isLocked, err := lock.TryLock()
	if isLocked {
		l.locks = append(l.locks, lock)
	}
	return isLocked, err
}

// unlock releases the lease. Closing a lock file releases its lock even if that reports an error.
func (l *nonceLease) unlock() {
	for _, lock := range l.locks {
		_ = lock.Close()
	}
}

// markPending must precede the first send, so that it also covers a killed command.
func (l *nonceLease) markPending() error {
	l.record.PendingSince = time.Now()
	return statefile.WriteJSON(l.path, l.record)
}

// recordAnswers must follow the last answer.
func (l *nonceLease) recordAnswers(answeredHeight uint64, hasPending bool) error {
	l.record.AnsweredHeight = max(l.record.AnsweredHeight, answeredHeight)
	if hasPending {
		return l.markPending()
	}
	l.record.PendingSince = time.Time{}
	return statefile.WriteJSON(l.path, l.record)
}

var errNoncesExhausted = errors.New("the account has used a nonce too close to 2^64-1 to leave unused ones above it")

// findFirstNonce returns the lowest nonce of the partition that is at least nextNonce.
func (l *nonceLease) findFirstNonce(nextNonce uint64) (uint64, error) {
	if nextNonce > maxFirstNonce {
		return 0, errNoncesExhausted
	}
	block := nextNonce >> partitionShift
	return max(nextNonce, (block+(l.partition-block)%partitionCount)<<partitionShift), nil
}

// readLeaseRecord returns an empty record in place of one that is missing or of another network.
func readLeaseRecord(path string, genesisHash chain.Hash) leaseRecord {
	record, err := statefile.ReadJSON[leaseRecord](path)
	if err != nil || record.Version != leaseVersion || record.GenesisHash != genesisHash {
		return leaseRecord{Version: leaseVersion, GenesisHash: genesisHash}
	}
	return record
}

// readAnsweredHeight returns the greatest height that any lease has recorded.
func readAnsweredHeight(networkDirectory string, genesisHash chain.Hash) (height uint64) {
	directory := filepath.Join(networkDirectory, cluster.LeaseDirectoryName)
	entries, _ := os.ReadDir(directory) // The directory is missing until the first lease.
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == ".json" {
			height = max(height, readLeaseRecord(filepath.Join(directory, entry.Name()), genesisHash).AnsweredHeight)
		}
	}
	return height
}
