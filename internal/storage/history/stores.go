package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/platform/interval"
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
)

// StoreConfig names the object stores to which an archive node tiers its history.
type StoreConfig struct {
	// URLs are results of objectstore.NormalizeLocations.
	URLs []string `json:"urls"`
	// IsDurable says that one store alone may hold a block. Otherwise two must.
	IsDurable bool `json:"is_durable,omitempty"`
	// IDs has the ID in the marker of each store, by URL. It lacks the stores that no command has marked.
	IDs map[string]string `json:"ids,omitempty"`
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
	// config is what the file at path holds, unless isUnrecorded.
	config       StoreConfig
	isUnrecorded bool
	files        vfs.FileSystem
	path         string
	// requiredCopies stores must hold a block before the disk may drop it.
	requiredCopies int
	// isCopy is the result of detectCopy.
	isCopy bool
	// ctx ends with the History.
	ctx    context.Context
	cancel context.CancelFunc
}

// readStoreConfig returns the StoreConfig that the history in directory records, or the zero value if it has none.
func readStoreConfig(files vfs.FileSystem, directory string) (recorded StoreConfig, err error) {
	path := filepath.Join(directory, storesFileName)
	data, err := vfs.ReadFile(files, path)
	if err == nil {
		err = json.Unmarshal(data, &recorded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return StoreConfig{}, fmt.Errorf("read %s: %w", path, err)
	}
	return recorded, nil
}

// openStoreSet records config in directory, or reads the recorded one if config is empty. A store for which config
// has no ID keeps the recorded one. With marksNewStores, one on which no stub may rely gets an ID. It accesses no store.
func openStoreSet(files vfs.FileSystem, directory string, config StoreConfig, marksNewStores, hasStubs bool) (set storeSet, err error) {
	recorded, err := readStoreConfig(files, directory)
	isGiven := len(config.URLs) > 0
	if !isGiven {
		if config = recorded; err != nil {
			return set, err
		}
	}
	marksNewStores = marksNewStores && err == nil // A damaged record may name the store.
	set = storeSet{config: config, files: files, path: filepath.Join(directory, storesFileName), requiredCopies: config.getRequiredCopies()}
	set.config.IDs = map[string]string{}
	for _, url := range config.URLs {
		id, isRecorded := cmp.Or(config.IDs[url], recorded.IDs[url]), slices.Contains(recorded.URLs, url)
		if id == "" && (!isRecorded || !hasStubs) && marksNewStores {
			if id, err = requestMarker(files, directory); err != nil {
				return set, err
			}
		}
		store, err := newObjectStore(files, url, id)
		if err != nil {
			return set, err
		} else if id != "" {
			set.config.IDs[url] = id
		}
		store.isNew = !isRecorded || !hasStubs || id != cmp.Or(recorded.IDs[url], id)
		set.members = append(set.members, store)
	}
	set.ctx, set.cancel = context.WithCancel(context.Background())
	set.isUnrecorded = isGiven && (!slices.Equal(config.URLs, recorded.URLs) || config.IsDurable != recorded.IsDurable || !maps.Equal(set.config.IDs, recorded.IDs))
	if err = set.recordConfig(); storage.IsDiskFull(err) { // A new store may be what frees the disk. UpdateStores repeats the write.
		err = nil
	}
	return set, err
}

// openRecordedStores is openStoreSet for a tool. The set's calls end with ctx, or with its cancel function.
func openRecordedStores(ctx context.Context, directory string) (storeSet, error) {
	set, err := openStoreSet(vfs.OS{}, directory, StoreConfig{}, false, false)
	if err == nil {
		set.cancel()
		set.ctx, set.cancel = context.WithCancel(ctx)
	}
	return set, err
}

func (s *storeSet) recordConfig() error {
	if !s.isUnrecorded {
		return nil
	}
	encoded, err := json.Marshal(s.config)
	if err == nil {
		err = vfs.WriteAtomically(s.files, s.path, encoded)
	}
	s.isUnrecorded = err != nil
	return err
}

// preferResponsive makes the store that first returns a byte of key the first of sortByDelay. It reports whether any
// store has answered. A tool has no earlier reads to go by, and would otherwise wait for a silent store at each call.
func (s *storeSet) preferResponsive(key string) (hasAnswer bool) {
	if len(s.members) == 0 {
		return false
	}
	ctx, cancel := context.WithCancel(s.ctx)
	var probes sync.WaitGroup
	var isAnswered atomic.Bool
	for _, store := range s.members {
		probes.Go(func() {
			_, err := callStore(ctx, store, blockReadTimeout, func(ctx context.Context, bucket *objectstore.Bucket) ([]byte, error) {
				return bucket.ReadRange(ctx, key, 0, 1)
			})
			if err == nil || objectstore.IsRepairable(err) || errors.Is(err, errUnmarked) {
				isAnswered.Store(true)
			}
			if err == nil {
				cancel()
			} else {
				store.readDelay.Store(int64(objectTimeout))
			}
		})
	}
	probes.Wait()
	cancel()
	return isAnswered.Load()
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

// objectStore is one history store, and what this process has observed of it.
type objectStore struct {
	url    string
	bucket *objectstore.Bucket
	// id is that of the store's marker, or "" while none is known.
	id atomic.Pointer[string]
	// isNew says that no stub had this store when the History was opened, so an object that it lacks is no fault.
	isNew bool
	// readDelay is the duration of the last read of a block, or more than any timeout after a failure.
	readDelay atomic.Int64
	// responseTime is StoreStatus.ResponseTime.
	responseTime atomic.Int64
	// isSilent says that the last read of a block has timed out, and isProbed that another is in progress since.
	isSilent, isProbed atomic.Bool

	// Only UpdateStores uses the fields down to mutex. sizes has the objects of the last listing and those written
	// since, and markedSizes is its value when the store last had its marker.
	sizes, markedSizes map[string]int64
	// markerIDs are those of the last listing, which began at listedAt. The first one with id ended at firstMarkedAt.
	markerIDs               []string
	listedAt, firstMarkedAt time.Time
	// isListed says that the last listing succeeded, isMarked that it also had id, and isWritable that no write has failed since.
	isListed, isMarked, isWritable bool
	// isAlias says that the store may be an earlier one of its set under another name.
	isAlias bool
	// isRemoved says that keptStoresFileName lacks the store.
	isRemoved bool

	mutex                                sync.Mutex
	listErr, readErr, writeErr, aliasErr error
	// faultyKeys holds the objects that were missing or damaged, and have not been written or read intact since.
	faultyKeys map[string]bool
	status     StoreStatus
}

func newObjectStore(files vfs.FileSystem, url, id string) (store *objectStore, err error) {
	store = &objectStore{url: url}
	store.id.Store(&id)
	store.bucket, err = objectstore.New(files, url)
	return store, err
}

func (s *objectStore) getID() string { return *s.id.Load() }

// readObject returns the object key. With isCopy it also makes it durable, and fails unless the store still has its
// marker afterwards, since the read may have found the object below a bare mount point.
func (s *objectStore) readObject(ctx context.Context, key string, isCopy bool) ([]byte, error) {
	data, err := callStore(ctx, s, objectTimeout, func(ctx context.Context, bucket *objectstore.Bucket) ([]byte, error) {
		data, err := bucket.ReadFromDisk(ctx, key)
		if err == nil && isCopy {
			err = cmp.Or(bucket.Sync(ctx, key), s.checkMarker(ctx))
		}
		return data, err
	})
	if s.recordRead(key, 0, err); err == nil {
		s.clearFault(key)
		s.isSilent.Store(false)
	}
	return data, err
}

// writeObject is Bucket.Write, if the store has its marker.
func (s *objectStore) writeObject(ctx context.Context, keyPrefix string, data []byte) (key string, err error) {
	return callStore(ctx, s, objectTimeout, func(ctx context.Context, bucket *objectstore.Bucket) (string, error) {
		if err := s.checkMarker(ctx); err != nil {
			return "", err
		}
		return bucket.Write(ctx, keyPrefix, data)
	})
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
	// ProvenRanges are the heights of the stubs whose objects the store has just listed beside its marker.
	ProvenRanges []interval.Range
}

// ListStoreStatuses returns a status for each history store.
func (h *History) ListStoreStatuses() (statuses []StoreStatus) {
	for _, store := range h.stores.members {
		store.mutex.Lock()
		status := store.status
		status.URL, status.Err, status.OpenFaultCount = store.url, cmp.Or(store.listErr, store.writeErr, store.readErr, store.aliasErr), len(store.faultyKeys)
		store.mutex.Unlock()
		status.ResponseTime = time.Duration(store.responseTime.Load())
		statuses = append(statuses, status)
	}
	return statuses
}

// callStore returns the result of call, or an error after timeout. An object is missing only from a store that has its marker.
func callStore[T any](ctx context.Context, store *objectStore, timeout time.Duration, call func(context.Context, *objectstore.Bucket) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %s", timeout))
	defer cancel()
	value, err := call(ctx, store.bucket)
	if errors.Is(err, objectstore.ErrMissing) {
		err = cmp.Or(store.checkMarker(ctx), err)
	}
	return value, err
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

// provesObject is holdsObject for a store that has its marker.
func (s *objectStore) provesObject(key string) bool { return s.isMarked && s.holdsObject(key) }

// markFailed keeps UpdateStores from relying on the store until its next listing.
func (s *objectStore) markFailed() { s.isListed, s.isMarked, s.isWritable = false, false, false }
