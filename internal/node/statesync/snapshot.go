package statesync

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/node/store"
)

// parallelChunks is the number of chunk requests in flight.
const parallelChunks = 8

var (
	// ErrSnapshotMismatch means that the chain carries another hash for a snapshot's height.
	ErrSnapshotMismatch = errors.New("the snapshot does not match the chain")
	// ErrSnapshotPruned means that a snapshot is older than the history of the sampled peers, so it
	// can be neither checked nor extended.
	ErrSnapshotPruned = errors.New("peers have pruned the blocks after the snapshot")
)

// syncSnapshot stores the first of the snapshots at heights that can be downloaded.
func (s *Syncer) syncSnapshot(ctx context.Context, peers survey, heights []uint64) (failures error) {
	for _, height := range heights {
		startedAt := time.Now()
		holders := peers.excludeArchives(peers.listPeers(func(offer summary) bool { return slices.Contains(offer.Snapshots, height) }))
		manifest, err := s.fetchManifest(ctx, peers, holders, height)
		if err == nil {
			err = s.downloadSnapshot(ctx, holders, manifest)
		}
		if err == nil {
			s.logger.Info("downloaded snapshot", "height", height, "bytes", manifest.Size, "peers", len(holders), "duration_ms", time.Since(startedAt).Milliseconds())
			return nil
		}
		if failures = errors.Join(failures, fmt.Errorf("snapshot at height %d: %w", height, err)); ctx.Err() != nil {
			break
		}
	}
	return failures
}

// fetchManifest returns the manifest whose hash the chain carries for height.
func (s *Syncer) fetchManifest(ctx context.Context, peers survey, holders []chain.ValidatorID, height uint64) (store.Manifest, error) {
	commitment, err := s.client.confirmHeader(ctx, peers, height+s.parameters.SnapshotDelay())
	if err != nil {
		return store.Manifest{}, err
	}
	return askAny(ctx, s.client, holders, rand.Int(), func(peer chain.ValidatorID) (store.Manifest, error) {
		reply, err := s.client.callBytes(ctx, queryTimeout, peer, methodManifest, height)
		if err != nil {
			return store.Manifest{}, err
		}
		reader := wire.NewReader(reply)
		manifest := store.ReadManifest(&reader)
		if manifest.Height != height {
			reader.Fail("its height is %d, expected %d", manifest.Height, height)
		}
		if err := reader.Finish(); err != nil {
			return manifest, fmt.Errorf("manifest: %w", err)
		}
		return manifest, checkCommitment(manifest, commitment)
	})
}

func checkCommitment(manifest store.Manifest, commitment linkedHeader) error {
	if hash := manifest.ComputeHash(); hash != commitment.SnapshotHash {
		return fmt.Errorf("%w: its hash is %s, but block %d carries %s", ErrSnapshotMismatch, hash, commitment.Height, commitment.SnapshotHash)
	}
	return nil
}

// downloadSnapshot fetches the chunks that an earlier attempt did not store. It moves to another
// peer when one fails or sends a chunk with the wrong hash.
func (s *Syncer) downloadSnapshot(ctx context.Context, holders []chain.ValidatorID, manifest store.Manifest) (err error) {
	download, err := s.storage.BeginDownload(manifest)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, download.Close()) }()
	missing := download.ListMissingChunks()
	s.progress.beginPhase(time.Now(), PhaseSnapshot, len(missing))

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelChunks)
	for _, index := range missing {
		group.Go(func() error {
			_, err := askAny(ctx, s.client, holders, index, func(peer chain.ValidatorID) (struct{}, error) {
				chunk, err := s.client.callBytes(ctx, bulkTimeout, peer, methodSnapshotChunk, chunkRequest{Height: manifest.Height, Index: index})
				if err == nil {
					err = download.WriteChunk(index, chunk)
				}
				return struct{}{}, err
			})
			if err == nil {
				s.progress.recordChunk()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	_, err = download.Install()
	return err
}

// StoreLocalSnapshot stores a snapshot that did not come from peers, if an accepted block carries
// its hash. Only ErrSnapshotMismatch and ErrSnapshotPruned are final errors.
func (s *Syncer) StoreLocalSnapshot(ctx context.Context, manifest store.Manifest, data []byte) error {
	if !s.parameters.IsSnapshotHeight(manifest.Height) {
		return fmt.Errorf("%w: its height %d is not a positive multiple of %d", ErrSnapshotMismatch, manifest.Height, s.parameters.SnapshotInterval)
	}
	peers, err := s.client.takeSurvey(ctx, s.client.drawSample(sampledArchives))
	if err != nil {
		return err
	}
	commitHeight := manifest.Height + s.parameters.SnapshotDelay()
	if peers.height < commitHeight {
		return fmt.Errorf("the snapshot's hash is due in block %d, and peers are at height %d", commitHeight, peers.height)
	}
	if len(peers.listHolders(manifest.Height+1, commitHeight)) == 0 {
		return ErrSnapshotPruned
	}
	commitment, err := s.client.confirmHeader(ctx, peers, commitHeight)
	if err != nil {
		return err
	}
	if err := checkCommitment(manifest, commitment); err != nil {
		return err
	}
	return s.storage.SaveSnapshot(manifest, data)
}
