package history

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/objectstore"
)

// maxHeaderReads bounds the concurrent reads of ListStoreObjects.
const maxHeaderReads = 16

// UnknownEpoch stands in StoreListing.Epochs for an object that cannot be read, which may be of any epoch.
const UnknownEpoch = math.MaxUint32

// StoreListing is the result of ListStoreObjects.
type StoreListing struct {
	Objects []BlockObject `json:"objects"`
	// Epochs has the epoch of each object's last block, by key. It omits epoch 0, and an object in which that header is damaged.
	Epochs map[string]uint32 `json:"epochs,omitempty"`
	// DamagedHeaders has the keys of the objects in which that header is damaged.
	DamagedHeaders map[string]bool `json:"damaged_headers,omitempty"`
	// IsShared says that a copy of a data directory has used the store.
	IsShared bool `json:"is_shared,omitempty"`
}

// ListStoreObjects returns the objects with blocks in the store at url, of any chain. It fails unless the listing is proven
// to be the store's: by the marker with id or, if id is "", by any marker or object.
func ListStoreObjects(ctx context.Context, url, id string) (listing StoreListing, err error) {
	store, err := newObjectStore(vfs.OS{}, url, id)
	if err != nil {
		return listing, err
	}
	listed, err := store.listObjects(ctx)
	sizes := map[string]int64{}
	for _, entry := range listed {
		if object, isValid := ParseBlockObject(entry.Key); isValid {
			listing.Objects, sizes[entry.Key] = append(listing.Objects, object), entry.Size
		}
		listing.IsShared = listing.IsShared || entry.Key == copyMarkerKey
	}
	if err == nil || id == "" && len(listing.Objects)+len(store.markerIDs) > 0 {
		err = store.readEpochs(ctx, &listing, sizes)
	}
	return listing, err
}

// readEpochs sets listing.Epochs and listing.DamagedHeaders. It reads only the header at the start of each object. sizes is indexed by key.
func (s *objectStore) readEpochs(ctx context.Context, listing *StoreListing, sizes map[string]int64) error {
	listing.Epochs, listing.DamagedHeaders = map[string]uint32{}, map[string]bool{}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxHeaderReads)
	for _, object := range listing.Objects {
		group.Go(func() error {
			prefix, err := callStore(ctx, s, objectTimeout, func(ctx context.Context, bucket *objectstore.Bucket) ([]byte, error) {
				return bucket.ReadRange(ctx, object.Key, 0, min(sizes[object.Key], int64(blockLengthSize+chain.MaxHeaderSize)))
			})
			var epoch uint32
			var isDamaged bool
			if err != nil && !objectstore.IsRepairable(err) {
				// Only the failure of the whole store fails the listing, since its other objects may hold the newest blocks.
				if s.isMarked && s.checkMarker(ctx) != nil || ctx.Err() != nil {
					return err
				}
				epoch = UnknownEpoch
			} else if header, id, err := decodePayloadHeader(prefix); err == nil && id == object.BlockID {
				epoch = header.Epoch
			} else {
				isDamaged = true
			}
			mutex.Lock()
			defer mutex.Unlock()
			if isDamaged {
				listing.DamagedHeaders[object.Key] = true
			} else if epoch > 0 {
				listing.Epochs[object.Key] = epoch
			}
			return nil
		})
	}
	return group.Wait()
}

// ReadStoreObject returns the contents of an object that ListStoreObjects has listed, or nil if it is damaged.
func ReadStoreObject(ctx context.Context, url, id, key string) ([]byte, error) {
	store, err := newObjectStore(vfs.OS{}, url, id)
	if err != nil {
		return nil, err
	}
	data, err := store.readObject(ctx, key, false)
	if objectstore.IsRepairable(err) {
		return nil, nil
	}
	return data, err
}

// DecodeContents returns the blocks in data, in ascending order. It checks that they are those that the key of o states.
func (o BlockObject) DecodeContents(data []byte) ([]chain.ExecutedBlock, error) {
	if _, err := o.splitContents(data); err != nil {
		return nil, err
	}
	blocks, err := DecodeBlocks(data)
	slices.Reverse(blocks)
	return blocks, err
}

// CopyToKeptStores reads the object of each stub in a node's history from the stores of keptURLs. If none has it intact,
// it writes it there from another store. It returns the heights that only such another store holds, or may hold. The node may be
// running, and until its next start drops no further block for the copy in another store.
func CopyToKeptStores(ctx context.Context, dataDirectory string, keptURLs []string) (uncopied []interval.Range, err error) {
	// The new store may be what frees a full disk.
	if err := statefile.WriteJSON(vfs.OS{}, filepath.Join(dataDirectory, storage.HistoryDirectoryName, keptStoresFileName), keptURLs); err != nil && !storage.IsDiskFull(err) {
		return nil, err
	}
	segments, listErr := listSegmentFiles(dataDirectory)
	stores, err := openRecordedStores(ctx, filepath.Join(dataDirectory, storage.HistoryDirectoryName))
	if err := errors.Join(listErr, err); err != nil {
		return nil, err
	}
	defer stores.cancel()
	for _, stub := range segments {
		// The node writes a stub that is damaged again, from an object that it reads.
		if stub.getSuffix() == stubSuffix && stub.useReadOnly(func() error { return nil }) == nil && !stores.copyToKept(stub.object.BlockObject, keptURLs) {
			uncopied = append(uncopied, stub.getRange())
		}
	}
	return interval.Merge(uncopied), context.Cause(ctx)
}

// copyToKept reports whether a store of keptURLs has an intact copy of object afterwards, or the others are proven to have none.
// It asks no store again that has failed to answer.
func (s *storeSet) copyToKept(object BlockObject, keptURLs []string) bool {
	read := func(store *objectStore, isCopy bool) (data []byte) {
		if !store.isSilent.Load() {
			var err error
			data, err = store.readObject(s.ctx, object.Key, isCopy)
			if store.isSilent.Store(err != nil && !objectstore.IsRepairable(err)); err != nil {
				return nil
			}
		}
		return data
	}
	isKept := func(store *objectStore) bool { return slices.Contains(keptURLs, store.url) }
	kept := collections.Filter(s.members, isKept)
	if slices.ContainsFunc(kept, func(store *objectStore) bool { return read(store, true) != nil }) {
		return true
	}
	isLost := true
	for _, source := range slices.DeleteFunc(slices.Clone(s.members), isKept) {
		if data := read(source, false); data != nil {
			return slices.ContainsFunc(kept, func(store *objectStore) bool {
				if store.isSilent.Load() {
					return false
				}
				_, err := store.writeObject(s.ctx, FormatBlockObjectPrefix(object.Heights, object.BlockID), data)
				return err == nil && read(store, true) != nil
			})
		}
		isLost = isLost && !source.isSilent.Load()
	}
	return isLost
}
