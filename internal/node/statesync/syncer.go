package statesync

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/lineage"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/storage/store"
)

// probeSize is the number of peers that ProbePeers asks.
const probeSize = 2

// A node with a chain prefers a snapshot to blocks if it skips minSkippedSteps snapshot steps and minSkippedHeights, or an interval.
const minSkippedSteps, minSkippedHeights = 4, 1024

// A node prefers blocks only while they arrive, since a peer may list blocks that it cannot read. After
// maxFailedBlockDownloads in a row, it takes any snapshot above its head.
const maxFailedBlockDownloads = 2

// ErrForked means that the peers' chain does not extend the local one, so nothing can be imported.
var ErrForked = errors.New("the network's chain does not extend this node's chain")

// Head names a node's highest durably accepted block.
type Head = ancestry.Head

// Replica is the node that a Syncer brings up to date.
type Replica interface {
	GetHead() Head
	// ImportBlocks executes consecutive accepted blocks, and returns once they are durable. It skips
	// those that the node has accepted meanwhile.
	ImportBlocks(ctx context.Context, blocks []*chain.Block) error
}

// Step is the result of one call of Syncer.Sync.
type Step int

const (
	// NoStep means that no sampled peer is ahead, or that the call failed.
	NoStep Step = iota
	// ImportedBlocks means that the replica has executed more blocks.
	ImportedBlocks
	// StoredSnapshot means that the store has a snapshot above the replica's head. The caller must
	// rebuild the replica from it.
	StoredSnapshot
)

// Syncer catches a node up. Only GetProgress and CheckOutsider may be called concurrently with its other methods.
type Syncer struct {
	client     *Client
	storage    *store.Store
	epochs     *lineage.File
	parameters chain.Parameters
	logger     *slog.Logger
	progress   progressTracker
	hasFailed  bool
	// failedBlockDownloadCount counts the failed downloads of headers or blocks since the node last advanced or was up to date.
	failedBlockDownloadCount int

	checkSnapshot SnapshotCheck
	// refusedSnapshots holds the errors of checkSnapshot by manifest, so that a file is downloaded once.
	refusedSnapshots map[chain.Hash]error
}

// NewSyncer returns a Syncer that downloads snapshots into storage.
func NewSyncer(client *Client, storage *store.Store, epochs *lineage.File, parameters chain.Parameters, checkSnapshot SnapshotCheck, logger *slog.Logger) *Syncer {
	return &Syncer{client: client, storage: storage, epochs: epochs, parameters: parameters, logger: logger, checkSnapshot: checkSnapshot, refusedSnapshots: map[chain.Hash]error{}}
}

// GetProgress reports on the catch-up since the last call of ResetProgress.
func (s *Syncer) GetProgress() Progress { return s.progress.getProgress(time.Now()) }

// ResetProgress ends the report on a catch-up.
func (s *Syncer) ResetProgress() { s.progress.reset() }

// ProbePeers reports whether a recorded epoch or one of probeSize random peers is ahead of head. It is
// the cheap check for a stall, when every node asks and none has anything new.
func (s *Syncer) ProbePeers(ctx context.Context, head Head) bool {
	if head.Epoch < s.epochs.GetRecord().Epoch {
		return true
	}
	peers := s.client.drawSample(0)
	result, err := s.client.surveyAnyChain(ctx, peers[:min(len(peers), probeSize)], head, func(peers survey) bool { return peers.isAheadOf(head) })
	return err == nil && result.isAheadOf(head)
}

// Sync takes one step towards the peers' height: it stores a snapshot, or imports up to maxHeaders
// blocks. After an error, the next call draws other peers and resumes.
func (s *Syncer) Sync(ctx context.Context, replica Replica) (Step, error) {
	// There are few archive nodes, and many nodes may fall a little behind at once, so a first attempt
	// does not favor them. A new node's does, since its sample may hold only other new nodes.
	archiveCount := 0
	if s.hasFailed || replica.GetHead().Height == 0 {
		archiveCount = sampledArchives
	}
	step, err := s.takeStep(ctx, replica, s.client.drawSample(archiveCount))
	if s.hasFailed = err != nil; !s.hasFailed {
		s.failedBlockDownloadCount = 0
	}
	return step, err
}

func (s *Syncer) takeStep(ctx context.Context, replica Replica, sample []chain.ValidatorID) (Step, error) {
	var machinePeers []chain.ValidatorID
	if !s.hasFailed { // After a failure, the nearest peers that are ahead may be the ones that cannot help.
		machinePeers = s.client.listMachinePeers()
	}
	// The replies of this machine come at once, and must not cut the random sample short.
	added := collections.Filter(machinePeers, func(peer chain.ValidatorID) bool { return !slices.Contains(sample, peer) })
	peers, err := s.client.surveyAnyChain(ctx, slices.Concat(sample, added), s.storage.History.FindHighestDescendant(replica.GetHead()),
		func(peers survey) bool {
			return !s.hasFailed && peers.excludePeers(added).isAheadOf(replica.GetHead())
		})
	peers.machinePeers = machinePeers
	head := replica.GetHead()
	err = errors.Join(s.checkPeersEpoch(ctx, peers, head), err)
	if err != nil || !peers.isAheadOf(head) {
		return NoStep, err
	}
	s.progress.recordHeights(time.Now(), head.Height, peers.height)
	if peers.epoch > head.Epoch {
		if err := s.checkExtension(ctx, peers); err != nil {
			return NoStep, err
		}
	}
	target := peers.chooseTarget(head.Height + 1)
	// A snapshot leaves a gap for backfill, so a node that has history takes one only to skip many blocks.
	minSnapshotHeight, minSkippedBlocks := head.Height+1, min(s.parameters.SnapshotInterval, max(minSkippedHeights, minSkippedSteps*s.parameters.GetSnapshotStep()))
	prefersBlocks := head.Height > 0 && target > 0 && s.failedBlockDownloadCount < maxFailedBlockDownloads
	if prefersBlocks {
		minSnapshotHeight += minSkippedBlocks
	}
	heights := slices.DeleteFunc(peers.listCommittedSnapshots(s.parameters, minSnapshotHeight), func(height uint64) bool {
		return prefersBlocks && peers.areBlocksCheaper(head.Height+1, height)
	})
	if len(heights) > 0 {
		if target == 0 && !s.hasFailed && !peers.hasVerdict(ancestry.Ancestor) && !peers.hasVerdict(ancestry.Fork) {
			s.hasFailed = true
			return s.Sync(ctx, replica) // An archive node may be able to check this node's head.
		}
		if err = s.syncSnapshot(ctx, peers, heights); err == nil {
			return StoredSnapshot, nil
		} else if target == 0 || ctx.Err() != nil || errors.Is(err, ErrForked) {
			return NoStep, err
		}
		s.logger.Warn("snapshot download failed, importing blocks until the next attempt", "error", err)
		target = min(target, head.Height+minSkippedBlocks)
	}
	if target == 0 {
		return NoStep, fmt.Errorf("none of %d sampled peers holds block %d or a usable later snapshot", len(peers.summaries), head.Height+1)
	}
	if err := s.syncBlocks(ctx, replica, peers, head, target); err != nil {
		return NoStep, err
	}
	return ImportedBlocks, nil
}
