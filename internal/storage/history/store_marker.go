package history

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/objectstore"
)

// A history store is proven by its marker: the empty object blocks/.store-ID-HASH, whose ID is random and recorded
// outside the store. A bare mount point, an emptied store and a server's error page all list without it.
//
//   - Without its marker a store gets no write, counts as no copy, and proves no absence. Reading needs no marker.
//   - Stores that have each other's marker are one copy. A store may have several, since networks share it, and none is replaced.
//   - A stub is proven while a marked store lists its object, lost once every store is marked and lacks it, and otherwise
//     unknown. Only a proven one is among ListSyncedRanges, on which other copies are deleted.
//
// A marker is written on the request of the operator's command that names a new store. The request is a file in one
// history, which is removed with the first success. A store without a recorded ID is marked once it yields an intact
// object of this chain.
const (
	markerPrefix        = BlockObjectPrefix + ".store-"
	markerRequestSuffix = ".unmarked"
)

var errUnmarked = errors.New("it lacks its marker")

func formatMarkerPrefix(id string) string { return markerPrefix + id + "-" }

// parseMarkerID returns "" unless key is that of a marker.
func parseMarkerID(key string) string {
	id, _, _ := strings.Cut(strings.TrimPrefix(key, markerPrefix), "-")
	if key != objectstore.FormatKey(formatMarkerPrefix(id), nil) {
		return ""
	}
	return id
}

func newUnmarkedError(id string) error {
	if id == "" {
		return fmt.Errorf("%w and has no block of this chain: mount it or, if it is new, name it again with 'snownet restart --all --history-store'", errUnmarked)
	}
	return fmt.Errorf("%w %s%s: mount it or, if it is destroyed, name it with 'snownet restart --all --destroyed-store'", errUnmarked, markerPrefix, id)
}

// checkMarker returns nil if the store has its marker now.
func (s *objectStore) checkMarker(ctx context.Context) error {
	id := s.getID()
	if id == "" {
		return newUnmarkedError(id)
	}
	_, err := s.bucket.Read(ctx, objectstore.FormatKey(formatMarkerPrefix(id), nil))
	if errors.Is(err, objectstore.ErrMissing) {
		return newUnmarkedError(id)
	} else if errors.Is(err, objectstore.ErrDamaged) { // Its name is the proof.
		return nil
	}
	return err
}

// listObjects lists the store, and sets the fields that describe the last listing. With errUnmarked it also returns the objects.
func (s *objectStore) listObjects(ctx context.Context) ([]objectstore.Object, error) {
	s.listedAt, s.markerIDs = time.Now(), nil
	objects, err := callStore(ctx, s, listTimeout, func(ctx context.Context, bucket *objectstore.Bucket) ([]objectstore.Object, error) {
		return bucket.ListObjects(ctx, BlockObjectPrefix)
	})
	for _, object := range objects {
		if id := parseMarkerID(object.Key); id != "" {
			s.markerIDs = append(s.markerIDs, id)
		}
	}
	s.isListed, s.isMarked = err == nil, slices.Contains(s.markerIDs, s.getID())
	if s.isMarked && s.firstMarkedAt.IsZero() {
		s.firstMarkedAt = time.Now()
	}
	if s.isWritable = s.isMarked; s.isListed && !s.isMarked {
		err = newUnmarkedError(s.getID())
	}
	return objects, err
}

func (s *storeSet) isEveryStoreMarked() bool {
	return !slices.ContainsFunc(s.members, func(store *objectStore) bool { return !store.isMarked })
}

// isDistinctFrom reports whether the last listings prove that s and other, which are both marked, are two stores.
// One that has the other's marker may be a copy of it. The other then lacks a marker that existed before its listing.
func (s *objectStore) isDistinctFrom(other *objectStore) bool {
	hasOtherID, isInOther := slices.Contains(s.markerIDs, other.getID()), slices.Contains(other.markerIDs, s.getID())
	return !hasOtherID && (!isInOther || s.listedAt.After(other.firstMarkedAt)) || !isInOther && other.listedAt.After(s.firstMarkedAt)
}

// findAliases sets isAlias of each store.
func (s *storeSet) findAliases() {
	for index, store := range s.members {
		var aliasErr error
		for _, earlier := range s.members[:index] {
			if store.isMarked && earlier.isMarked && !store.isDistinctFrom(earlier) {
				aliasErr = fmt.Errorf("it has the markers of %s, so both count as one copy: name another store", earlier.url)
			}
		}
		store.isAlias = aliasErr != nil
		store.setError(&store.aliasErr, aliasErr)
	}
}

// requestMarker draws an ID, and durably permits the history in directory to write its marker once.
func requestMarker(files vfs.FileSystem, directory string) (id string, err error) {
	id = rand.Text()
	return id, vfs.WriteAtomically(files, getMarkerRequestPath(directory, id), nil)
}

func getMarkerRequestPath(directory, id string) string {
	return filepath.Join(directory, id+markerRequestSuffix)
}

// writeMarker gives the store at url a marker with id, and creates a missing directory.
func writeMarker(ctx context.Context, files vfs.FileSystem, url, id string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, listTimeout, fmt.Errorf("no answer within %s", listTimeout))
	defer cancel()
	bucket, err := objectstore.Open(ctx, files, url, true)
	if err == nil {
		_, err = bucket.Write(ctx, formatMarkerPrefix(id), nil)
	}
	return err
}

// completeMarkerRequest writes the marker with id if the history in directory has a request for it. storeErr
// is the store's failure, after which the request stays.
func completeMarkerRequest(ctx context.Context, files vfs.FileSystem, directory, url, id string) (storeErr, err error) {
	path := getMarkerRequestPath(directory, id)
	if !statefile.Exists(path) {
		return nil, nil
	} else if storeErr = writeMarker(ctx, files, url, id); storeErr != nil {
		return storeErr, nil
	}
	return nil, errors.Join(storage.RemoveIfExists(files, path), files.SyncDirectory(directory))
}

// MarkStores returns the IDs of the stores of config, and marks those that have none. The node of dataDirectory may be
// running. It marks the stores in failures, which is indexed by URL, once they answer.
//
// A store that the node already uses keeps its ID, unless it is among destroyedURLs. If it has none although the node
// has stubs, it may be unmounted, and is left to the node.
func MarkStores(ctx context.Context, files vfs.FileSystem, dataDirectory string, config StoreConfig, destroyedURLs []string) (ids, failures map[string]string, err error) {
	directory := filepath.Join(dataDirectory, storage.HistoryDirectoryName)
	recorded, recordErr := readStoreConfig(files, directory)
	segments, err := listSegmentFiles(dataDirectory)
	if err := errors.Join(recordErr, err); err != nil {
		return nil, nil, err
	}
	hasStubs := slices.ContainsFunc(segments, func(stored *segment) bool { return stored.getSuffix() == stubSuffix })
	ids, failures = map[string]string{}, map[string]string{}
	for _, url := range config.URLs {
		id, isDestroyed := cmp.Or(config.IDs[url], recorded.IDs[url]), slices.Contains(destroyedURLs, url)
		if id == "" && hasStubs && slices.Contains(recorded.URLs, url) && !isDestroyed {
			continue
		} else if id == "" || isDestroyed {
			if id, err = requestMarker(files, directory); err != nil {
				return nil, nil, err
			}
		}
		ids[url] = id
		if storeErr, err := completeMarkerRequest(ctx, files, directory, url, id); err != nil {
			return nil, nil, err
		} else if storeErr != nil {
			failures[url] = storeErr.Error()
		}
	}
	return ids, failures, nil
}

// identifyStore follows a listing of store. It writes a marker that is requested, or finds an ID if the store has none.
func (r *tieringRound) identifyStore(store *objectStore) error {
	if id := store.getID(); id != "" {
		if !statefile.Exists(getMarkerRequestPath(r.directory, id)) {
			return nil
		}
		storeErr, err := completeMarkerRequest(r.ctx, r.files, r.directory, store.url, id)
		if storeErr == nil {
			r.listStore(store)
		} else {
			store.setError(&store.listErr, fmt.Errorf("write its marker: %w", storeErr))
		}
		return err
	}
	if store.isListed && len(store.markerIDs) == 0 && r.hasOwnObject(store) {
		if err := writeMarker(r.ctx, r.files, store.url, rand.Text()); err != nil {
			store.setError(&store.listErr, fmt.Errorf("write its marker: %w", err))
			return nil
		}
		r.listStore(store)
	}
	if !store.isListed || len(store.markerIDs) == 0 {
		return nil
	}
	id := store.markerIDs[0]
	store.id.Store(&id)
	r.stores.config.IDs[store.url], r.stores.isUnrecorded = id, true
	r.listStore(store)
	return nil
}

// hasOwnObject reports whether store yields an intact object of this chain.
func (r *tieringRound) hasOwnObject(store *objectStore) bool {
	r.classifyObjects()
	return slices.ContainsFunc(r.objects, func(object BlockObject) bool {
		return store.holdsObject(object.Key) && r.readFromStore(store, object.Key, false) != nil
	})
}
