package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/objectstore"
)

const (
	// TieredBytesPerTransfer is about what the index and the stubs take, at the reference load.
	TieredBytesPerTransfer = 8
	// No object spans a multiple of objectAlignment heights. So archives that begin at different heights cut the same objects.
	objectAlignment = 4096
	listInterval    = 10 * time.Second
	// keysPerListing is the most that one request of S3 lists.
	keysPerListing = 1000
	// objectsPerStep bounds each step of one call of UpdateStores, so that none starves the others.
	objectsPerStep = 16
	// The stores are verified at scrubBytesPerSecond, with scrubPassInterval between two passes.
	scrubBytesPerSecond = 4 << 20
	scrubPassInterval   = 10 * time.Second
	// proofLifetime is how long a listing proves a stub if no later one follows.
	proofLifetime = time.Minute
	// Blocks with too few copies in the stores return to the disk while it has minFreeRestoreBytes. Where a stub may
	// take their place, they leave minFreeBytesBeforeStub to the new blocks, which cannot be dropped meanwhile.
	minFreeRestoreBytes    = 128 << 20
	minFreeBytesBeforeStub = 1 << 30
)

// tieringState is what UpdateStores keeps between its calls. The stores and the stubs hold all that must survive.
type tieringState struct {
	// adoptable holds the heights that the stores may supply, and is nil until they were listed.
	adoptable atomic.Pointer[[]interval.Range]
	// offered holds the heights for which a store lists an object that may be of this chain. While a store is
	// not known to have its marker, that is every height.
	offered atomic.Pointer[[]interval.Range]
	// dropsSegments says that enough stores were writable in the last round.
	dropsSegments atomic.Bool

	generation uint32
	listedAt   time.Time
	// listed has an entry for each key that a store has had.
	listed map[string]*listedObject
	// scrubbedKey is the last object that the current pass has verified.
	scrubbedKey string
	nextScrubAt time.Time
}

type listedObject struct {
	BlockObject
	// isAncestor says that BlockID is proven. isRejected says that it is refuted, or that the contents cannot be used.
	isAncestor, isRejected bool
}

// tieringRound is the state of one call of UpdateStores.
type tieringRound struct {
	*History
	ctx context.Context
	// objects holds the objects of this chain, sorted by key. The Heights of a stub's object are the stub's.
	objects []BlockObject
	// verifiedKeys holds the objects that the round has read back from enough stores.
	verifiedKeys map[string]bool
	// freeBytes is the disk's free space when the round began.
	freeBytes int64
	// workCount counts the objects that were read or written.
	workCount int
}

// HasStores reports whether the History has history stores.
func (h *History) HasStores() bool { return len(h.stores.members) > 0 }

// UpdateStores tiers the history of an archive, and reports whether more work is due. Only one call may run at a time.
// It holds no lock while it waits for a store. The errors of stores are in ListStoreStatuses, and its own are those of the disk.
//
// It uploads each complete object to each store that lacks it. It drops a segment beyond the retention once its blocks are
// indexed, and it has just read them back from enough stores. It fills the history's gaps from any intact object.
func (h *History) UpdateStores(ctx context.Context) (hasMore bool, err error) {
	generation := h.GetGeneration()
	if !h.HasStores() || !h.IsArchive() || h.GetAccumulator() == nil {
		return false, nil
	}
	if state := &h.tiering; state.generation != generation || state.listed == nil {
		state.generation, state.listed, state.listedAt = generation, map[string]*listedObject{}, time.Time{}
	}
	r := &tieringRound{History: h, ctx: ctx, verifiedKeys: map[string]bool{}}
	if r.freeBytes, err = h.files.GetFreeBytes(h.directory); err != nil {
		return false, err
	}
	if _, isDue := r.planObject(h.tiering.listOwnHeights(h)); time.Since(h.tiering.listedAt) >= listInterval || isDue && r.hasWritableStore() {
		err = r.listStores()
	}
	r.classifyObjects()
	r.classifyStubs()
	for _, step := range []func() error{r.repairObjects, r.uploadObjects, r.dropSegments, r.stores.recordConfig, r.adoptObjects} {
		r.workCount = 0
		err = errors.Join(err, step())
		hasMore = hasMore || r.workCount >= objectsPerStep
	}
	r.scrubObject()
	r.classifyStubs()
	h.tiering.dropsSegments.Store(len(excludeAliases(r.listTargets(""))) >= h.stores.requiredCopies)
	return hasMore && err == nil && ctx.Err() == nil, err
}

// listOwnHeights returns the heights that the stubs and the proven objects cover.
func (s *tieringState) listOwnHeights(h *History) []interval.Range {
	var ranges []interval.Range
	for _, object := range s.listed {
		if object.isAncestor && !object.isRejected {
			ranges = append(ranges, object.Heights)
		}
	}
	return interval.Merge(ranges, mergeRanges(*h.stubs.Load(), (*segment).getProvenRange))
}

func (r *tieringRound) hasWritableStore() bool {
	return slices.ContainsFunc(r.stores.members, func(store *objectStore) bool { return store.isWritable })
}

func (r *tieringRound) canContinue() bool { return r.workCount < objectsPerStep && r.ctx.Err() == nil }

// listStores lists each store, but one that has failed only once in each listInterval.
func (r *tieringRound) listStores() (err error) {
	isRetryDue := time.Since(r.tiering.listedAt) >= listInterval
	for _, store := range r.stores.members {
		if store.isWritable || isRetryDue {
			r.listStore(store)
			err = errors.Join(err, r.identifyStore(store))
			r.markAsShared(store)
		}
		if key, isFound := store.drawListedFault(); isFound && isRetryDue { // It may have been repaired in place.
			r.readFromStore(store, key, false)
		}
	}
	if r.stores.findAliases(); isRetryDue {
		r.tiering.listedAt = time.Now()
	}
	return err
}

func (r *tieringRound) listStore(store *objectStore) {
	startedAt := time.Now()
	objects, err := store.listObjects(r.ctx)
	if store.setError(&store.listErr, err); !store.isListed {
		return
	}
	store.responseTime.Store(int64(time.Since(startedAt)) / int64(1+len(objects)/keysPerListing))
	sizes := make(map[string]int64, len(objects))
	for _, object := range objects {
		if sizes[object.Key] = object.Size; r.tiering.listed[object.Key] == nil {
			parsed, isValid := ParseBlockObject(object.Key)
			r.tiering.listed[object.Key] = &listedObject{BlockObject: parsed, isRejected: !isValid}
		}
	}
	if store.sizes = sizes; !store.isMarked {
		return
	}
	expectedSizes := map[string]int64{}
	for key, size := range store.markedSizes {
		if object := r.tiering.listed[key]; object != nil && object.isAncestor && !object.isRejected && !store.isFaulty(key) {
			expectedSizes[key] = size
		}
	}
	for key, size := range sizes {
		if previous, wasListed := store.markedSizes[key]; !wasListed || previous != size {
			store.clearFault(key) // It may have been put back.
		}
	}
	for _, stub := range *r.stubs.Load() {
		if _, isListed := sizes[stub.object.Key]; isListed || r.stores.requiredCopies >= len(r.stores.members) && !store.isNew {
			expectedSizes[stub.object.Key] = stub.object.size
		}
	}
	for key, expected := range expectedSizes {
		if size, isListed := sizes[key]; !isListed {
			store.recordFault(key, fmt.Errorf("object %s %w", key, objectstore.ErrMissing))
		} else if size != expected {
			store.recordFault(key, fmt.Errorf("object %s %w: it has %d bytes, expected %d", key, objectstore.ErrDamaged, size, expected))
		}
	}
	store.markedSizes = sizes
}

// classifyObjects sets r.objects, and the adoptable and the offered heights. Stubs need no proof but their own.
func (r *tieringRound) classifyObjects() {
	objects := map[string]BlockObject{}
	var adoptable, offered []interval.Range
	if !r.stores.isEveryStoreMarked() {
		offered = append(offered, interval.All)
	}
	for _, stub := range *r.stubs.Load() {
		if heights := stub.getProvenRange(); heights.First <= heights.Last {
			objects[stub.object.Key] = BlockObject{stub.object.Key, heights, stub.object.BlockID}
			r.acceptProofOfStub(stub)
		}
	}
	pruneLimit, newestHeight := r.getPruneLimit(), r.GetNewestRange().Last
	for key, object := range r.tiering.listed {
		if !object.isAncestor && !object.isRejected {
			id := r.FindAncestorID(object.Heights.Last)
			object.isAncestor, object.isRejected = id == object.BlockID, !id.IsZero() && id != object.BlockID
		}
		if object.isRejected = object.isRejected || object.Heights.First <= r.version1Height.Load(); object.isRejected {
			continue
		}
		if object.isAncestor {
			objects[key] = object.BlockObject
		}
		if len(r.listHolders(key)) == 0 {
			continue
		}
		offered = append(offered, object.Heights)
		if object.Heights.First <= pruneLimit && object.Heights.Last <= newestHeight && (r.canAdoptAsStub(key) || r.freeBytes >= minFreeRestoreBytes) {
			adoptable = append(adoptable, interval.Range{First: object.Heights.First, Last: min(object.Heights.Last, pruneLimit)})
		}
	}
	r.objects = slices.SortedFunc(maps.Values(objects), func(a, b BlockObject) int { return cmp.Compare(a.Key, b.Key) })
	r.tiering.adoptable.Store(new(interval.Subtract(interval.Merge(adoptable), mergeRanges(*r.stubs.Load(), (*segment).getRange))))
	r.tiering.offered.Store(new(interval.Merge(offered)))
}

// acceptProofOfStub saves the proof of an object that ends with the proven stub.
func (r *tieringRound) acceptProofOfStub(stub *segment) {
	if object := r.tiering.listed[stub.object.Key]; object != nil && stub.getProvenRange().Last == object.Heights.Last {
		object.isAncestor = true
	}
}

// listHolders returns the stores from which key may be read.
func (r *tieringRound) listHolders(key string) []*objectStore {
	return slices.DeleteFunc(r.stores.sortByDelay(), func(store *objectStore) bool { return !store.holdsObject(key) })
}

// listCopies returns the holders of key that count as a copy each.
func (r *tieringRound) listCopies(key string) []*objectStore {
	return excludeAliases(slices.DeleteFunc(r.listHolders(key), func(store *objectStore) bool { return !store.isMarked || store.isRemoved }))
}

func excludeAliases(stores []*objectStore) []*objectStore {
	return slices.DeleteFunc(stores, func(store *objectStore) bool { return store.isAlias })
}

// listTargets returns the stores that lack key, and may accept it.
func (r *tieringRound) listTargets(key string) []*objectStore {
	return slices.DeleteFunc(slices.Clone(r.stores.members), func(store *objectStore) bool { return !store.isWritable || store.holdsObject(key) })
}

// readFromStore is objectStore.readObject, and returns nil after a failure. A store that has failed to answer is not
// asked again until the next listing.
func (r *tieringRound) readFromStore(store *objectStore, key string, isCopy bool) []byte {
	data, err := store.readObject(r.ctx, key, isCopy)
	if err == nil {
		return data
	} else if !objectstore.IsRepairable(err) {
		store.markFailed()
	}
	return nil
}

// readFromHolders returns the object key from the first store that has it intact, or nil.
func (r *tieringRound) readFromHolders(key string) (data []byte) {
	holders := r.listHolders(key)
	r.workCount += min(len(holders), 1)
	for index := 0; index < len(holders) && data == nil; index++ {
		data = r.readFromStore(holders[index], key, false)
	}
	return data
}

// readBack returns the object key if copyCount distinct stores have it intact and durable, and otherwise nil.
func (r *tieringRound) readBack(key string, copyCount int) []byte {
	copies := r.listCopies(key)
	if len(copies) < copyCount {
		return nil
	}
	r.workCount++
	for _, store := range copies {
		if data := r.readFromStore(store, key, true); data != nil {
			if copyCount--; copyCount == 0 {
				return data
			}
		}
	}
	return nil
}

// encodeObject returns the contents and the key prefix of the object for heights, all of which are on the disk.
func (r *tieringRound) encodeObject(heights interval.Range) (data []byte, keyPrefix string, err error) {
	data = make([]byte, 0, r.sumPayloadSizes(heights)+1024)
	for height := heights.Last; height >= heights.First && err == nil; height-- {
		data, err = r.appendCheckedPayload(data, height, 0)
	}
	if err != nil {
		return nil, "", err
	}
	_, id, err := decodePayloadHeader(data)
	return data, FormatBlockObjectPrefix(heights, id), err
}

// writeObject writes data to each of targets, and returns its key.
func (r *tieringRound) writeObject(targets []*objectStore, keyPrefix string, data []byte) (key string) {
	r.workCount++
	for _, store := range targets {
		written, err := store.writeObject(r.ctx, keyPrefix, data)
		store.setError(&store.writeErr, err)
		if store.isWritable = err == nil; err == nil {
			key, store.sizes[written] = written, int64(len(data))
			store.clearFault(key)
		} else if errors.Is(err, errUnmarked) {
			store.markFailed()
		}
	}
	return key
}

// repairObjects writes each known object to the stores that lack it, from the disk or from another store.
func (r *tieringRound) repairObjects() error {
	local := r.listLocalRanges()
	for _, object := range slices.Backward(r.objects) {
		targets := r.listTargets(object.Key)
		if len(targets) == 0 {
			continue
		} else if !r.canContinue() {
			return nil
		}
		named, _ := ParseBlockObject(object.Key)
		keyPrefix, isLocal := FormatBlockObjectPrefix(named.Heights, named.BlockID), containsRange(local, named.Heights)
		var data []byte
		if isLocal {
			var err error
			if data, _, err = r.encodeObject(named.Heights); err != nil {
				return err
			} else if objectstore.FormatKey(keyPrefix, data) != object.Key {
				data = nil
			}
		}
		if data == nil {
			data = r.readFromHolders(object.Key)
		}
		if data != nil {
			r.writeObject(targets, keyPrefix, data)
		} else if listed := r.tiering.listed[object.Key]; listed != nil && isLocal {
			listed.isRejected = true // The key is not that of these blocks, so uploadObjects cuts another object.
		}
	}
	return nil
}

func containsRange(ranges []interval.Range, heights interval.Range) bool {
	return slices.ContainsFunc(ranges, func(outer interval.Range) bool { return outer.Contains(heights.First) && outer.Contains(heights.Last) })
}

// planObject returns the lowest complete object that the disk can supply outside covered. It begins after a multiple of
// objectAlignment or another object, and ends at the next, or with the block that fills half a segment.
func (r *tieringRound) planObject(covered []interval.Range) (heights interval.Range, isFound bool) {
	covered = interval.Merge(covered, []interval.Range{{First: 0, Last: r.version1Height.Load()}})
	for _, free := range interval.Subtract(r.listLocalRanges(), covered) {
		if !interval.Contains(covered, free.First-1) {
			free.First += (objectAlignment - (free.First-1)%objectAlignment) % objectAlignment
		}
		var size int64
		for height := free.First; height <= free.Last; height++ {
			size += r.sumPayloadSizes(interval.Range{First: height, Last: height})
			if size >= r.segmentBytes/2 || height%objectAlignment == 0 || height == free.Last && interval.Contains(covered, height+1) {
				return interval.Range{First: free.First, Last: height}, true
			}
		}
	}
	return heights, false
}

// uploadObjects writes the blocks that no object has yet.
func (r *tieringRound) uploadObjects() error {
	covered := r.tiering.listOwnHeights(r.History)
	for r.canContinue() && r.hasWritableStore() {
		heights, isDue := r.planObject(covered)
		if !isDue {
			return nil
		}
		data, keyPrefix, err := r.encodeObject(heights)
		if err != nil || r.GetGeneration() != r.tiering.generation {
			return err
		}
		if object, isWritten := ParseBlockObject(r.writeObject(r.listTargets(""), keyPrefix, data)); isWritten {
			r.tiering.listed[object.Key], r.objects = &listedObject{BlockObject: object, isAncestor: true}, append(r.objects, object)
			covered = interval.Merge(covered, []interval.Range{heights})
		}
	}
	return nil
}

// splitListedObject returns the blocks in data, which is the listed object key, or nil. It rejects an object whose contents are not what its key states.
func (r *tieringRound) splitListedObject(key string, data []byte) []objectBlock {
	listed := r.tiering.listed[key]
	if listed == nil || data == nil {
		return nil
	}
	blocks, err := listed.splitContents(data)
	listed.isRejected = listed.isRejected || err != nil
	return blocks
}

// verifyObject reads object back from copyCount stores, and writes a stub for those of its heights up to maxHeight
// that have none. It reports whether the stores had the object, even if the disk has refused a stub.
func (r *tieringRound) verifyObject(object BlockObject, maxHeight uint64, copyCount int) (isVerified bool, err error) {
	if r.verifiedKeys[object.Key] {
		return true, nil
	}
	data := r.readBack(object.Key, copyCount)
	if data == nil {
		return false, nil
	}
	object.Heights.Last = min(object.Heights.Last, maxHeight)
	if missing := interval.Subtract([]interval.Range{object.Heights}, mergeRanges(*r.stubs.Load(), (*segment).getRange)); len(missing) > 0 {
		blocks := r.splitListedObject(object.Key, data)
		if blocks == nil {
			return false, nil
		}
		for _, heights := range missing {
			if err := r.addObjectStub(r.tiering.listed[object.Key].BlockObject, blocks, heights); err != nil {
				return true, err
			}
		}
	}
	r.verifiedKeys[object.Key] = copyCount >= r.stores.requiredCopies
	return true, nil
}

// addObjectStub lists a stub for heights of object, whose proven contents are blocks.
func (r *tieringRound) addObjectStub(object BlockObject, blocks []objectBlock, heights interval.Range) error {
	if err := r.receiverKeyFlag.WriteIfNeeded(r.files, r.directory, func() bool {
		return slices.ContainsFunc(blocks, func(block objectBlock) bool { return block.hasReceiverKey })
	}); err != nil {
		return err
	}
	headers, bounds := make([]chain.Header, len(blocks)), make([]uint32, len(blocks)+1)
	for index, block := range slices.Backward(blocks) {
		headers[index], bounds[index] = block.Header, bounds[index+1]+uint32(len(block.payload))
	}
	first, end := heights.First-object.Heights.First, heights.Last-object.Heights.First+1
	return r.addStub(r.tiering.generation, object, int64(bounds[0]), headers[first:end], bounds[first:end+1])
}

// getLocalLimit returns the size of the newest segments, which stay on the disk. The cache takes the rest of the retention.
func (h *History) getLocalLimit() int64 { return h.retentionBytes - h.storeCache.capacityBytes }

// GetExcessBytes returns the size of the segments that UpdateStores has yet to drop, if it drops any.
func (h *History) GetExcessBytes() (size int64) {
	if len(h.stores.members) < h.stores.requiredCopies {
		return 0
	}
	for _, local := range *h.localSegments.Load() {
		size += local.getSize()
	}
	return max(0, size-h.getLocalLimit())
}

// dropSegments replaces the segments beyond getLocalLimit by stubs, oldest first. A full disk has room for neither a run of
// the index nor a stub, so there a segment goes first. adoptObjects then writes its stubs, and the index reads the stores.
func (r *tieringRound) dropSegments() error {
	segments, indexed, pruneLimit := *r.localSegments.Load(), r.ListIndexedRanges(), r.getPruneLimit()
	for keptBytes := int64(0); len(segments) > 0; segments = segments[:len(segments)-1] {
		if keptBytes += segments[len(segments)-1].getSize(); keptBytes > r.getLocalLimit() {
			break
		}
	}
	for _, expired := range segments {
		heights := expired.getRange()
		if expired.hasWithheld() || heights.Last > pruneLimit || !containsRange(indexed, heights) && r.freeBytes >= 2*minFreeTieredIndexBytes {
			continue
		}
		var usable []BlockObject
		var covered []interval.Range
		for _, object := range r.objects {
			if object.Heights.First <= heights.Last && heights.First <= object.Heights.Last && len(r.listCopies(object.Key)) >= r.stores.requiredCopies {
				usable, covered = append(usable, object), append(covered, object.Heights)
			}
		}
		if !containsRange(interval.Merge(covered), heights) {
			continue
		} else if !r.canContinue() {
			return nil
		}
		var stubless []interval.Range
		for _, object := range usable {
			if _, err := r.verifyObject(object, pruneLimit, r.stores.requiredCopies); storage.IsDiskFull(err) {
				stubless = append(stubless, object.Heights)
			} else if err != nil {
				return err
			}
		}
		r.classifyStubs() // The new stubs are proven before the segment goes.
		if err := r.removeIfVerified(expired, stubless); err != nil || len(stubless) > 0 {
			return err
		}
	}
	return nil
}

// removeIfVerified deletes expired if each of its heights is in verified, or has a stub whose object the round has read back.
func (r *tieringRound) removeIfVerified(expired *segment, verified []interval.Range) error {
	if hasChanged, err := r.updateRemovals(); hasChanged || err != nil {
		clear(r.verifiedKeys)
		return err
	}
	r.maintenanceMutex.Lock()
	defer r.maintenanceMutex.Unlock()
	for _, stub := range *r.stubs.Load() {
		if r.verifiedKeys[stub.object.Key] && !stub.hasWithheld() && stub.damage.Load() == nil {
			verified = append(verified, stub.getRange())
		}
	}
	r.writeMutex.Lock()
	isRedundant := r.GetGeneration() == r.tiering.generation && slices.Contains(r.listSegments(), expired) && containsRange(interval.Merge(verified), expired.getRange())
	if isRedundant {
		expired.isFinished.Store(true)
	}
	r.writeMutex.Unlock()
	if !isRedundant {
		return nil
	}
	if err := storage.RemoveIfExists(r.files, expired.getPath()); err != nil {
		return err
	}
	return errors.Join(r.replaceSegment(expired), r.files.SyncDirectory(r.directory))
}

// canAdoptAsStub reports whether the object key needs no copy on the disk, or the disk has no room for one.
func (r *tieringRound) canAdoptAsStub(key string) bool {
	copyCount := len(r.listCopies(key))
	return copyCount >= r.stores.requiredCopies || copyCount > 0 && r.stores.config.DropsSegments() && r.freeBytes < minFreeBytesBeforeStub
}

// listAdoptionGaps returns the heights up to maxHeight that have neither a block nor a stub that may be of use.
func (r *tieringRound) listAdoptionGaps(maxHeight uint64) []interval.Range {
	stubs := slices.DeleteFunc(slices.Clone(*r.stubs.Load()), func(stub *segment) bool { return stub.object.isLost.Load() })
	return interval.Subtract([]interval.Range{{First: 1, Last: maxHeight}}, interval.Merge(r.listLocalRanges(), mergeRanges(stubs, (*segment).getRange)))
}

// adoptObjects fills the gaps from the stores, newest first, since each object proves the next.
func (r *tieringRound) adoptObjects() error {
	pruneLimit := r.getPruneLimit()
	gaps := r.listAdoptionGaps(pruneLimit)
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(r.tiering.listed))) {
		object := r.tiering.listed[key]
		missing := interval.Intersect(gaps, []interval.Range{object.Heights})
		if len(gaps) == 0 || !r.canContinue() {
			break
		} else if object.isRejected || len(missing) == 0 || !object.isAncestor && r.FindAncestorID(object.Heights.Last) != object.BlockID {
			continue
		}
		var isAdopted bool
		var err error
		// A height has one stub. The blocks of a lost one return to the disk, from which repairObjects writes its object again.
		if hasLostStub := len(interval.Intersect(missing, mergeRanges(*r.stubs.Load(), (*segment).getRange))) > 0; !hasLostStub && r.canAdoptAsStub(key) {
			isAdopted, err = r.verifyObject(object.BlockObject, pruneLimit, min(len(r.listCopies(key)), r.stores.requiredCopies))
		} else if r.freeBytes >= minFreeRestoreBytes {
			isAdopted, err = r.restoreObject(key, missing)
		}
		if err == nil && isAdopted {
			gaps, err = r.listAdoptionGaps(pruneLimit), r.ProveWithheld() // The object may link to blocks below it.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreObject stores the blocks at heights from the object key, which is proven. It reports whether a store had it.
func (r *tieringRound) restoreObject(key string, heights []interval.Range) (isRestored bool, err error) {
	data := r.readFromHolders(key)
	if r.splitListedObject(key, data) == nil {
		return false, nil
	}
	blocks, err := DecodeBlocks(data)
	if err != nil || r.GetGeneration() != r.tiering.generation {
		return false, err
	}
	r.freeBytes -= int64(len(data))
	return true, r.storeAncestors(slices.DeleteFunc(blocks, func(block chain.ExecutedBlock) bool { return !interval.Contains(heights, block.Height) }))
}

// scrubObject reads the next object from each store that lists it, if that is due.
func (r *tieringRound) scrubObject() {
	state := &r.tiering
	if time.Now().Before(state.nextScrubAt) {
		return
	}
	index := slices.IndexFunc(r.objects, func(object BlockObject) bool { return object.Key > state.scrubbedKey })
	if index < 0 {
		state.scrubbedKey, state.nextScrubAt = "", time.Now().Add(scrubPassInterval)
		return
	}
	state.scrubbedKey = r.objects[index].Key
	var size int64
	for _, store := range r.stores.members {
		if listedSize, isListed := store.sizes[state.scrubbedKey]; isListed && store.isListed {
			r.readFromStore(store, state.scrubbedKey, false)
			size += listedSize
		}
	}
	state.nextScrubAt = time.Now().Add(time.Duration(size) * time.Second / scrubBytesPerSecond)
}

// classifyStubs calls classifyStub for each stub, and sets each store's StoreStatus.ProvenRanges.
func (r *tieringRound) classifyStubs() {
	stubs := *r.stubs.Load()
	for _, stub := range stubs {
		r.classifyStub(stub)
	}
	for _, store := range r.stores.members {
		proven := mergeRanges(slices.DeleteFunc(slices.Clone(stubs), func(stub *segment) bool { return !store.provesObject(stub.object.Key) }), (*segment).getServedRange)
		store.mutex.Lock()
		store.status.ProvenRanges = proven
		store.mutex.Unlock()
	}
}

// classifyStub decides whether stub is proven, lost or unknown.
func (r *tieringRound) classifyStub(stub *segment) {
	var provenAt time.Time
	isHeld := false
	for _, store := range r.stores.members {
		if isHeld = isHeld || store.holdsObject(stub.object.Key); store.provesObject(stub.object.Key) && store.listedAt.After(provenAt) {
			provenAt = store.listedAt
		}
	}
	if stub.object.provenAt.Store(&provenAt); isHeld || r.stores.isEveryStoreMarked() {
		stub.object.isLost.Store(!isHeld)
	}
}
