package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/objectstore"
)

// maxSaveAttempts bounds the restarts from a newer head. Nodes may discard blocks after the head was chosen.
const maxSaveAttempts = 3

const progressInterval = 2 * time.Second

// saver copies a network to a bucket.
type saver struct {
	contents
	network *apply.Executor
	sources *sources
	// reusable holds the segments of the last backup and of earlier attempts.
	reusable []segment
	// earlierIDLists is the IDLists of the last backup. Without an archive node, the network prunes them.
	earlierIDLists map[uint64]string
	progress       rate.Sometimes
}

// Save writes a backup of a running network to bucket, at a height that covers every answer given before the call.
// It includes those of fileNames that exist in the network's directory. It fails if a block is on no
// reachable disk, unless the chain has discarded it. Objects of earlier backups are used again, or repaired.
func Save(ctx context.Context, network *apply.Executor, bucket *objectstore.Bucket, fileNames []string) (*Report, error) {
	genesis, genesisErr := network.GetGenesis()
	earlier, err := listBackups(ctx, bucket)
	if err := errors.Join(genesisErr, err); err != nil {
		return nil, err
	}
	s := &saver{contents: contents{manifest: manifest{Version: formatVersion}, bucket: bucket, genesis: genesis, idLists: idLists{}}, network: network}
	s.progress.Interval = progressInterval
	if len(earlier) > 0 {
		last, err := readManifest(ctx, bucket, earlier[len(earlier)-1].key)
		if err != nil && !objectstore.IsRepairable(err) {
			return nil, err
		} else if err == nil && !strings.HasSuffix(last.Genesis, genesis.Hash.String()) {
			return nil, errors.New("it holds the backups of another network: pass another location")
		}
		s.earlierIDLists = last.IDLists
		s.reusable = slices.DeleteFunc(last.Segments, func(stored segment) bool { return stored.IsUnchecked })
	}
	if err := s.addListedSegments(ctx); err != nil {
		return nil, err
	}
	for attempt := 1; ; attempt++ {
		err := s.saveChain(ctx)
		if _, isMissing := errors.AsType[missingBlocksError](err); err == nil {
			break
		} else if !isMissing || ctx.Err() != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		} else if attempt == maxSaveAttempts {
			return nil, fmt.Errorf("%w: no node that answers has them, so start an archive node and its agent; see 'snownet status'", err)
		}
		s.reusable = append(s.Segments, s.reusable...)
	}
	if other, err := s.findUnrelatedBackup(ctx, earlier); err != nil {
		return nil, err
	} else if other != nil {
		return nil, fmt.Errorf("it holds a backup of block %d (%s), which is no proven ancestor of this network's head, as after a restore or a recovery: pass another location", other.height, other.blockID)
	}
	if err := s.repairBackups(ctx, earlier); err != nil {
		return nil, err
	}
	debug.FreeOSMemory() // The accounts that follow are outside the heap, so they would start no collection.
	if err := s.saveNetworkFiles(ctx, fileNames); err != nil {
		return nil, err
	}
	_, err = s.write(ctx, bucket)
	return s.buildReport(), err
}

// saveChain chooses a snapshot and a head, and copies that chain.
func (s *saver) saveChain(ctx context.Context) (err error) {
	// The snapshot comes first, so that the head is not below the block that carries its hash.
	if _, s.state, err = s.network.FetchCommittedState(ctx); err != nil {
		_, _, headErr := waitForHead(ctx, s.network, s.genesis.Hash) // A missing quorum is the cause to report.
		return cmp.Or(headErr, err)
	}
	if s.sources, s.Head, err = findSources(ctx, s.network, s.genesis.Hash); err != nil {
		return err
	}
	s.network.ReportProgress("saving the chain up to height %d", s.Head.Height)
	s.Segments = nil
	for _, heights := range []interval.Range{{First: s.state.Height + 1, Last: s.Head.Height}, {First: 1, Last: s.state.Height}} {
		if err := s.applySpanRecords(ctx); err != nil {
			return err
		}
		// A segment from one disk can prove one that another disk has offered before.
		for segmentCount := -1; segmentCount < len(s.Segments); {
			segmentCount = len(s.Segments)
			if err := s.copyBlocks(ctx, heights); err != nil {
				return err
			}
		}
	}
	if err := cmp.Or(s.saveIDLists(ctx), s.checkChain(ctx)); err != nil {
		return err
	}
	s.Snapshot, err = s.bucket.Write(ctx, fmt.Sprintf("snapshots/%016d-", s.state.Height), s.takeState().Encode())
	return err
}

// copyBlocks adds those missing blocks of heights that an earlier backup or a node has, and that are proven.
func (s *saver) copyBlocks(ctx context.Context, heights interval.Range) error {
	reuseSegments := func() (err error) {
		for index := 0; index < len(s.reusable) && err == nil; index++ {
			err = s.reuseSegment(ctx, &s.reusable[index], heights)
		}
		return err
	}
	if err := reuseSegments(); err != nil {
		return err
	}
	for _, node := range s.sources.nodes {
		for _, missing := range slices.Backward(s.listMissingHeights(heights)) {
			for _, part := range s.splitAboveReusable(missing) {
				segmentCount := len(s.Segments)
				for _, remaining := range slices.Backward(s.listMissingHeights(part)) {
					if err := s.copyFromNode(ctx, node, remaining); err != nil {
						return err
					}
				}
				// The copied blocks may prove a reusable segment, whose heights no node must supply.
				if len(s.Segments) > segmentCount {
					if err := reuseSegments(); err != nil {
						return err
					}
				}
			}
		}
	}
	return context.Cause(ctx)
}

// splitAboveReusable returns the parts of heights, highest first, that end where a reusable segment does.
func (s *saver) splitAboveReusable(heights interval.Range) (parts []interval.Range) {
	firstHeights := []uint64{heights.First}
	for _, stored := range s.reusable {
		if stored.Key != "" && heights.First <= stored.LastHeight && stored.LastHeight < heights.Last {
			firstHeights = append(firstHeights, stored.LastHeight+1)
		}
	}
	slices.Sort(firstHeights)
	for _, first := range slices.Backward(slices.Compact(firstHeights)) {
		parts, heights.Last = append(parts, interval.Range{First: first, Last: heights.Last}), first-1
	}
	return parts
}

// addListedSegments appends to s.reusable the other objects with blocks, which archive nodes may have uploaded, highest first.
func (s *saver) addListedSegments(ctx context.Context) error {
	objects, err := s.bucket.ListObjects(ctx, history.BlockObjectPrefix)
	isKnown := map[string]bool{}
	for _, stored := range s.reusable {
		isKnown[stored.Key] = true
	}
	for _, object := range slices.Backward(objects) {
		if named, isValid := history.ParseBlockObject(object.Key); isValid && !isKnown[object.Key] {
			s.reusable = append(s.reusable, segment{FirstHeight: named.Heights.First, LastHeight: named.Heights.Last, BlockID: named.BlockID, Key: object.Key})
		}
	}
	return err
}

// reuseSegment adds stored if it begins within heights, fills a gap, is proven and is intact. A segment
// without Bytes is known only by its key, so it counts only if its headers commit to its outcomes.
func (s *saver) reuseSegment(ctx context.Context, stored *segment, heights interval.Range) error {
	if stored.Key == "" || stored.LastHeight > s.Head.Height || !heights.Contains(stored.LastHeight) && !heights.Contains(stored.FirstHeight) || !s.canAddSegment(ctx, *stored) {
		return nil
	}
	encoded, err := s.bucket.Read(ctx, stored.Key)
	if err != nil && !objectstore.IsRepairable(err) {
		return err
	}
	if err == nil && stored.Bytes == 0 {
		read, blocks, decodeErr := decodeSegment(encoded)
		if read.Key = stored.Key; decodeErr == nil && read.getHeights() == stored.getHeights() && read.BlockID == stored.BlockID && blocks[len(blocks)-1].HasResult() {
			*stored = read
		}
	}
	if err != nil || stored.Bytes == 0 {
		stored.Key = "" // Its heights are copied from a node.
		return nil
	}
	s.addSegment(*stored)
	return s.bucket.Sync(ctx, stored.Key)
}

// copyFromNode copies missing from the top.
func (s *saver) copyFromNode(ctx context.Context, node inventory.NodeStatus, missing interval.Range) error {
	readMissing := func() []byte {
		if missing.First > missing.Last {
			return nil
		}
		return s.sources.readBlocks(ctx, node, missing)
	}
	for encoded := readMissing(); len(encoded) > 0 && ctx.Err() == nil; {
		read, _, err := decodeSegment(encoded)
		if err != nil || read.FirstHeight < missing.First || read.LastHeight > missing.Last {
			return nil // Other nodes may have these heights, and checkChain reports those that none has.
		}
		if missing.Last = read.FirstHeight - 1; !s.canAddSegment(ctx, read) {
			if read.LastHeight > s.state.Height {
				return nil // Only its child can prove a block above the snapshot.
			}
			encoded = readMissing()
			continue
		}
		var writer sync.WaitGroup // The next segment is read during the write.
		written := encoded
		writer.Go(func() {
			read.Key, err = s.bucket.Write(ctx, history.FormatBlockObjectPrefix(read.getHeights(), read.BlockID), written)
		})
		encoded = readMissing()
		if writer.Wait(); err != nil {
			return err
		}
		read.IsUnchecked = overlapsAny(read.getHeights(), node.Detail.UncheckedRanges)
		s.addSegment(read)
	}
	return nil
}

// canAddSegment reports whether all heights of candidate are missing, and its blocks are proven ancestors of the head.
func (s *saver) canAddSegment(ctx context.Context, candidate segment) bool {
	if index, _ := s.findSegment(candidate.LastHeight); index < len(s.Segments) && s.Segments[index].LastHeight >= candidate.FirstHeight {
		return false
	}
	if candidate.LastHeight <= s.state.Height && s.checkLink(candidate.LastHeight, candidate.BlockID) == ancestry.Unknown {
		s.fetchIDList(ctx, s.ancestry.GetSpan(candidate.LastHeight))
	}
	return s.checkLink(candidate.LastHeight, candidate.BlockID) == ancestry.Ancestor
}

func (s *saver) addSegment(added segment) {
	index, _ := s.findSegment(added.LastHeight)
	s.Segments = slices.Insert(s.Segments, index, added)
	s.progress.Do(func() { s.network.ReportProgress("saved %s of blocks", humanize.IBytes(uint64(s.sumBlockBytes()))) })
}

// fetchIDList returns the ID list of span, or nil if it has no hash, or neither the last backup nor a node has it.
func (s *saver) fetchIDList(ctx context.Context, span ancestry.Span) ancestry.IDList {
	if _, wasAsked := s.idLists[span.Hash]; !wasAsked && !span.Hash.IsZero() {
		ids := s.readEarlierIDList(ctx, span)
		if ids == nil {
			ids = s.sources.findIDList(ctx, span)
		}
		s.idLists[span.Hash] = ids
	}
	return s.idLists[span.Hash]
}

// readEarlierIDList returns the ID list of span from the last backup, or nil if that has no intact one.
func (s *saver) readEarlierIDList(ctx context.Context, span ancestry.Span) (ids ancestry.IDList) {
	if key, isSaved := s.earlierIDLists[span.First]; isSaved {
		if encoded, err := s.bucket.Read(ctx, key); err == nil {
			ids, _ = span.DecodeIDList(encoded) // The list of another chain has another hash.
		}
	}
	return ids
}

// saveIDLists saves the lists that the blocks do not yield, and those that prove the block below a gap.
func (s *saver) saveIDLists(ctx context.Context) (err error) {
	s.IDLists = map[uint64]string{}
	for _, missing := range s.listMissingHeights(interval.Range{First: 1, Last: s.state.Height}) {
		for height := max(missing.First-1, 1); height <= missing.Last && err == nil; {
			span := s.ancestry.GetSpan(height)
			if ids := s.fetchIDList(ctx, span); ids != nil {
				s.IDLists[span.First], err = s.bucket.Write(ctx, fmt.Sprintf("ids/%016d-%016d-", span.First, span.Last), ids.AppendEncoded(nil))
			}
			height = span.Last + 1
		}
	}
	return err
}

func (s *saver) saveNetworkFiles(ctx context.Context, fileNames []string) error {
	seed, seedErr := s.network.GetAccountSeed()
	nodes, nodesErr := s.network.ListNodes()
	clientAccounts, err := s.network.GetClientAccounts()
	if err := errors.Join(seedErr, nodesErr, err); err != nil {
		return err
	}
	s.UsesAPITLS = new(slices.ContainsFunc(nodes, func(node inventory.Node) bool { return node.IsPresent() && node.UsesAPITLS() }))
	err = s.network.Local.UseAccounts(ctx, s.genesis, func(accounts chain.Accounts) (err error) {
		if err = (&spec.Origin{Genesis: s.genesis, Accounts: accounts, AccountSeed: seed}).Validate(); err == nil {
			s.Accounts, err = s.bucket.Write(ctx, "network/accounts-", accounts)
		}
		return err
	})
	writeFile := func(name string, data []byte) (key string) {
		if err == nil {
			key, err = s.bucket.Write(ctx, "network/"+name+"-", data)
		}
		return key
	}
	s.Genesis, s.AccountSeed = writeFile("genesis", s.genesis.Bytes()), writeFile("account-seed", seed[:])
	s.ClientAccounts, s.Files = clientAccounts, map[string]string{}
	for _, name := range fileNames {
		if data, readErr := os.ReadFile(filepath.Join(s.network.GetDirectory(), name)); readErr == nil {
			s.Files[name] = writeFile(filepath.Base(name), data)
		} else if !errors.Is(readErr, fs.ErrNotExist) {
			return readErr
		}
	}
	return err
}
