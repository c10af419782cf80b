package history

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/objectstore"
)

const (
	// storesFileName holds the StoreConfig as JSON, so that the tools which read a history can resolve its stubs.
	storesFileName = "stores"

	blockReadTimeout = 4 * time.Second
	listTimeout      = 15 * time.Second
	objectTimeout    = time.Minute
	// maxStoreCalls bounds the calls of one store that are in progress, those that have timed out included.
	maxStoreCalls = 32
)

// StoreConfig names the object stores to which an archive node tiers its history.
type StoreConfig struct {
	// URLs are results of objectstore.NormalizeLocations.
	URLs []string `json:"urls"`
	// IsDurable says that one store alone may hold a block. Otherwise two must.
	IsDurable bool `json:"is_durable,omitempty"`
}

func (c StoreConfig) getRequiredCopies() int {
	if c.IsDurable {
		return 1
	}
	return 2
}

// DropsSegments reports whether the stores are enough to replace the disk's copy of a block.
func (c StoreConfig) DropsSegments() bool { return len(c.URLs) >= c.getRequiredCopies() }

// storeSet is the stores of a StoreConfig. Its zero value has none.
type storeSet struct {
	members []*objectStore
	// requiredCopies stores must hold a block before the disk may drop it.
	requiredCopies int
	// ctx ends with the History.
	ctx    context.Context
	cancel context.CancelFunc
}

// openStoreSet records config in directory, or reads the recorded one if config is empty. It accesses no store.
func openStoreSet(files vfs.FileSystem, directory string, config StoreConfig) (set storeSet, err error) {
	path, recorded := filepath.Join(directory, storesFileName), StoreConfig{}
	data, err := vfs.ReadFile(files, path)
	if err == nil {
		err = json.Unmarshal(data, &recorded)
	}
	if len(config.URLs) == 0 {
		if config = recorded; err != nil && !errors.Is(err, fs.ErrNotExist) {
			return set, fmt.Errorf("read %s: %w", path, err)
		}
	} else if encoded, _ := json.Marshal(config); !bytes.Equal(encoded, data) {
		if err := vfs.WriteAtomically(files, path, encoded); err != nil {
			return set, err
		}
	}
	set.requiredCopies = config.getRequiredCopies()
	set.ctx, set.cancel = context.WithCancel(context.Background())
	for _, url := range config.URLs {
		set.members = append(set.members, &objectStore{url: url, files: files, isNew: !slices.Contains(recorded.URLs, url), calls: make(chan struct{}, maxStoreCalls)})
	}
	return set, nil
}

// sortByDelay returns the stores, first those whose last read was fastest.
func (s *storeSet) sortByDelay() []*objectStore {
	return slices.SortedStableFunc(slices.Values(s.members), func(a, b *objectStore) int { return cmp.Compare(a.readDelay.Load(), b.readDelay.Load()) })
}

// readBlocks returns the verified blocks of stub from one ordinal up to another, with one read of each store until one succeeds.
func (s *storeSet) readBlocks(stub *segment, firstOrdinal, lastOrdinal int) (blocks []objectBlock, err error) {
	topID, err := stub.readID(lastOrdinal)
	if err != nil {
		return nil, err
	}
	key, offset := stub.object.Key, int64(stub.object.bounds[lastOrdinal+1])
	length := int64(stub.object.bounds[firstOrdinal]) - offset
	err = errors.New("none is configured")
	for _, store := range s.sortByDelay() {
		isProbe := store.isSilent.Load()
		if isProbe && !store.isProbed.CompareAndSwap(false, true) { // Waiting reads would fill the slots of those that need no store.
			err = fmt.Errorf("%s: no answer within %s", store.url, blockReadTimeout)
			continue
		}
		startedAt, timeout := time.Now(), blockReadTimeout*time.Duration(1+length/readAheadBytes)
		blocks, err = callStore(s.ctx, store, timeout, func(ctx context.Context, bucket *objectstore.Bucket) ([]objectBlock, error) {
			data, err := bucket.ReadRange(ctx, key, offset, length)
			if err != nil {
				return nil, err
			}
			blocks, err := splitObject(data, topID)
			if err != nil || len(blocks) != lastOrdinal-firstOrdinal+1 {
				return nil, fmt.Errorf("object %s %w at offset %d: %w", key, objectstore.ErrDamaged, offset, cmp.Or(err, errors.New("it has other blocks")))
			}
			return blocks, nil
		})
		if store.isSilent.Store(time.Since(startedAt) >= timeout); isProbe {
			store.isProbed.Store(false)
		}
		if store.recordRead(key, time.Since(startedAt), err); err == nil {
			return blocks, nil
		}
		err = fmt.Errorf("%s: %w", store.url, err)
	}
	return nil, fmt.Errorf("%w: %s", storage.ErrStoresUnavailable, err.Error()) // The cause must not match an error of the local disk.
}

// readObject reads key from one store after another, until copyCount have returned it intact. It returns their number.
func (s *storeSet) readObject(ctx context.Context, stores []*objectStore, key string, copyCount int) (data []byte, intactCount int) {
	for _, store := range stores {
		if intactCount == copyCount {
			break
		}
		read, err := callStore(ctx, store, objectTimeout, func(ctx context.Context, bucket *objectstore.Bucket) ([]byte, error) { return bucket.Read(ctx, key) })
		if store.recordRead(key, 0, err); err == nil {
			data, intactCount = read, intactCount+1
			store.clearFault(key)
			store.isSilent.Store(false)
		}
	}
	return data, intactCount
}

// objectStore is one history store, and what this process has observed of it.
type objectStore struct {
	url   string
	files vfs.FileSystem
	// isNew says that no stub had this store when the History was opened. Only then is a missing directory created, since it may be unmounted.
	isNew  bool
	bucket atomic.Pointer[objectstore.Bucket]
	calls  chan struct{}
	// readDelay is the duration of the last read of a block, or more than any timeout after a failure.
	readDelay atomic.Int64
	// responseTime is StoreStatus.ResponseTime.
	responseTime atomic.Int64
	// isSilent says that the last read of a block has timed out, and isProbed that another is in progress since.
	isSilent, isProbed atomic.Bool

	// sizes has the objects of the last listing and those written since. Only UpdateStores uses it and the next two fields.
	sizes map[string]int64
	// isListed says that the last listing succeeded, and isWritable that no write has failed since.
	isListed, isWritable bool

	mutex                      sync.Mutex
	listErr, readErr, writeErr error
	// faultyKeys holds the objects that were missing or damaged, and have not been written or read intact since.
	faultyKeys map[string]bool
	status     StoreStatus
}

// StoreStatus is what a process has observed of one history store.
type StoreStatus struct {
	URL string
	// Err is the error of the last listing, read or write, if one has failed.
	Err error
	// ResponseTime is that of one request of the last listing that succeeded.
	ResponseTime time.Duration
	// FaultCount objects were missing or damaged, and OpenFaultCount still are. LastFault describes the last.
	FaultCount, OpenFaultCount int
	LastFault                  error
	LastFaultAt                time.Time
}

// ListStoreStatuses returns a status for each history store.
func (h *History) ListStoreStatuses() (statuses []StoreStatus) {
	for _, store := range h.stores.members {
		store.mutex.Lock()
		status := store.status
		status.URL, status.Err, status.OpenFaultCount = store.url, cmp.Or(store.listErr, store.writeErr, store.readErr), len(store.faultyKeys)
		store.mutex.Unlock()
		status.ResponseTime = time.Duration(store.responseTime.Load())
		statuses = append(statuses, status)
	}
	return statuses
}

// callStore returns the result of call, or an error after timeout. A read of a directory ignores its context, so call may outlive that.
func callStore[T any](ctx context.Context, store *objectStore, timeout time.Duration, call func(context.Context, *objectstore.Bucket) (T, error)) (value T, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %s", timeout))
	defer cancel()
	select {
	case store.calls <- struct{}{}:
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-store.calls }()
		bucket, err := store.openBucket(ctx)
		if err == nil {
			result, err = call(ctx, bucket)
		}
		done <- err
	}()
	select {
	case err := <-done:
		if err == nil || ctx.Err() == nil {
			return result, err
		}
	case <-ctx.Done():
	}
	return value, context.Cause(ctx)
}

// openBucket returns a Bucket that is never closed, since neither kind holds a resource of its own.
func (s *objectStore) openBucket(ctx context.Context) (*objectstore.Bucket, error) {
	if bucket := s.bucket.Load(); bucket != nil {
		return bucket, nil
	}
	bucket, err := objectstore.Open(ctx, s.files, s.url, s.isNew)
	if err == nil {
		s.bucket.Store(bucket)
	}
	return bucket, err
}

// recordRead records the result of a read of key. A duration of 0 is that of a whole object, which is not comparable.
func (s *objectStore) recordRead(key string, duration time.Duration, err error) {
	if err != nil {
		duration = objectTimeout
	}
	if duration > 0 {
		s.readDelay.Store(int64(duration))
	}
	if objectstore.IsRepairable(err) {
		s.recordFault(key, err)
		err = nil
	}
	s.setError(&s.readErr, err)
}

func (s *objectStore) setError(field *error, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	*field = err
}

func (s *objectStore) recordFault(key string, fault error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.faultyKeys == nil {
		s.faultyKeys = map[string]bool{}
	}
	if !s.faultyKeys[key] {
		s.faultyKeys[key], s.status.LastFault, s.status.LastFaultAt = true, fault, time.Now()
		s.status.FaultCount++
	}
}

func (s *objectStore) clearFault(key string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.faultyKeys, key)
}

func (s *objectStore) isFaulty(key string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.faultyKeys[key]
}

// drawListedFault returns any faulty object that the store lists.
func (s *objectStore) drawListedFault() (key string, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key := range s.faultyKeys {
		if _, isListed := s.sizes[key]; isListed && s.isListed {
			return key, true
		}
	}
	return "", false
}

// holdsObject reports whether the store lists key, and no read has found it damaged.
func (s *objectStore) holdsObject(key string) bool {
	_, isListed := s.sizes[key]
	return s.isListed && isListed && !s.isFaulty(key)
}
