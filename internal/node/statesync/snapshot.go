package statesync

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/storage/snapshot"
)

const (
	// parallelChunks is the number of chunk requests in flight.
	parallelChunks = 8
	// maxRefusedSnapshots bounds Syncer.refusedSnapshots, which is cleared when it is full.
	maxRefusedSnapshots = 64
)

var (
	// ErrSnapshotMismatch means that the chain carries another hash for a snapshot's height.
	ErrSnapshotMismatch = errors.New("the snapshot does not match the chain")
	// ErrSnapshotPruned means that a snapshot is older than the history of the sampled peers, so it
	// can be neither checked nor extended.
	ErrSnapshotPruned = errors.New("peers have pruned the blocks after the snapshot")
	// ErrSnapshotAhead means that a snapshot is above the head of the sampled peers, as after a restore of the network.
	ErrSnapshotAhead = errors.New("the snapshot is above the head of the chain")
)

// SnapshotCheck returns an error unless input decodes to the state that manifest names, and that
// carrier commits to.
type SnapshotCheck func(manifest snapshot.Manifest, input io.Reader, carrier *chain.Header) error

// snapshotOffer is one encoding of a snapshot, with the peers that store exactly those bytes.
type snapshotOffer struct {
	manifest snapshot.Manifest
	hash     chain.Hash
	holders  []chain.ValidatorID
}

// DownloadSnapshot stores the newest snapshot from minHeight on that peers offer and this release can use.
// head is that of the log and the snapshots. The history may be of another branch, so the peers must have both.
func (s *Syncer) DownloadSnapshot(ctx context.Context, minHeight uint64, head Head) error {
	var highest Head
	if header, id, err := s.storage.History.ReadStoredHeader(s.storage.History.GetStoredHeight()); err == nil {
		highest = Head{Height: header.Height, BlockID: id, Epoch: header.Epoch}
	}
	var peers survey
	var heights []uint64
	sample := s.client.drawSample(sampledArchives)
	for _, block := range slices.Compact([]Head{head, highest}) {
		var err error
		peers, err = s.client.surveyAnyChain(ctx, sample, block, waitForAll)
		if heights = peers.listCommittedSnapshots(s.parameters, minHeight); len(heights) == 0 {
			return cmp.Or(err, errNoPeers)
		}
		if err := cmp.Or(s.checkPeersEpoch(ctx, peers, Head{}), s.checkExtension(ctx, peers)); err != nil {
			return err
		}
	}
	return s.syncSnapshot(ctx, peers, heights)
}

// syncSnapshot stores the first of the snapshots at heights that can be downloaded.
func (s *Syncer) syncSnapshot(ctx context.Context, peers survey, heights []uint64) (failures error) {
	// The snapshot leaves a gap, across which the history cannot check a parent link.
	if err := s.checkExtension(ctx, peers); err != nil {
		return err
	}
	for _, height := range heights {
		err := s.syncSnapshotAt(ctx, peers, height)
		if err == nil {
			return nil
		}
		if failures = errors.Join(failures, fmt.Errorf("snapshot at height %d: %w", height, err)); ctx.Err() != nil {
			break
		}
	}
	return failures
}

// syncSnapshotAt tries each encoding that peers offer. The chain commits to the state and not to a
// file, so only decoding a download shows whether this release can use it.
func (s *Syncer) syncSnapshotAt(ctx context.Context, peers survey, height uint64) (failures error) {
	carrier, err := s.client.confirmHeader(ctx, peers, height+s.parameters.SnapshotDelay())
	if err != nil {
		return err
	}
	offers, err := s.client.listOffers(ctx, peers, height)
	if err != nil {
		return err
	}
	for _, offer := range offers {
		startedAt := time.Now()
		err, isRefused := s.refusedSnapshots[offer.hash]
		if !isRefused {
			err = s.downloadSnapshot(ctx, peers, offer.holders, offer.manifest, &carrier.Header)
		}
		if err == nil {
			s.logger.Info("downloaded snapshot", "height", height, "bytes", offer.manifest.Size, "peers", len(offer.holders), "duration_ms", time.Since(startedAt).Milliseconds())
			return nil
		}
		if failures = errors.Join(failures, fmt.Errorf("the file of peer %s: %w", offer.holders[0], err)); ctx.Err() != nil {
			break
		}
	}
	return failures
}

// listOffers returns the encodings of the snapshot at height, the one with the most holders first.
func (c *Client) listOffers(ctx context.Context, peers survey, height uint64) (offers []snapshotOffer, err error) {
	holders := peers.listPeers(func(offer summary) bool { return slices.Contains(offer.Snapshots, height) })
	manifests, err := askAll(ctx, c, holders, func(ctx context.Context, peer chain.ValidatorID) (snapshot.Manifest, error) {
		return c.fetchManifest(ctx, peer, height)
	})
	for peer, manifest := range manifests {
		hash := hashManifest(manifest)
		index := slices.IndexFunc(offers, func(offer snapshotOffer) bool { return offer.hash == hash })
		if index < 0 {
			index, offers = len(offers), append(offers, snapshotOffer{manifest: manifest, hash: hash})
		}
		offers[index].holders = append(offers[index].holders, peer)
	}
	slices.SortFunc(offers, func(a, b snapshotOffer) int {
		return cmp.Or(cmp.Compare(len(b.holders), len(a.holders)), bytes.Compare(a.hash[:], b.hash[:]))
	})
	return offers, err
}

func hashManifest(manifest snapshot.Manifest) chain.Hash {
	return chain.ComputeHash(manifest.AppendEncoded(nil))
}

func (c *Client) fetchManifest(ctx context.Context, peer chain.ValidatorID, height uint64) (snapshot.Manifest, error) {
	reply, err := c.callBytes(ctx, queryTimeout, peer, methodManifest, height)
	if err != nil {
		return snapshot.Manifest{}, err
	}
	reader := wire.NewReader(reply)
	manifest := snapshot.ReadManifest(&reader)
	if manifest.Height != height {
		reader.Fail("its height is %d, expected %d", manifest.Height, height)
	}
	if err := reader.Finish(); err != nil {
		return manifest, fmt.Errorf("manifest: %w", err)
	}
	return manifest, nil
}

// downloadSnapshot fetches the chunks that an earlier attempt did not store. It moves to another
// peer when one fails or sends a chunk with the wrong hash.
func (s *Syncer) downloadSnapshot(ctx context.Context, peers survey, holders []chain.ValidatorID, manifest snapshot.Manifest, carrier *chain.Header) (err error) {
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
			sources, rotation := peers.orderSources(holders, index)
			err := downloadFromAny(ctx, s.client, sources, rotation, func(ctx context.Context, peer chain.ValidatorID) ([]byte, error) {
				return s.client.callBulk(ctx, peer, methodSnapshotChunk, chunkRequest{Height: manifest.Height, Index: index})
			}, func(_ chain.ValidatorID, chunk []byte) error { return download.WriteChunk(index, chunk) })
			if err == nil {
				s.progress.recordChunk()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if isMismatch, err := s.checkSource(manifest, download.Stream, carrier); err != nil && !isMismatch {
		return err
	} else if isMismatch {
		if len(s.refusedSnapshots) >= maxRefusedSnapshots {
			clear(s.refusedSnapshots)
		}
		s.refusedSnapshots[hashManifest(manifest)] = err
		return errors.Join(err, download.Discard())
	}
	return download.Install()
}

// checkSource applies the SnapshotCheck. isMismatch is false for an error of the file's reads.
func (s *Syncer) checkSource(manifest snapshot.Manifest, source snapshot.Source, carrier *chain.Header) (isMismatch bool, err error) {
	var checkErr error
	err = source(func(input io.Reader) error {
		checkErr = s.checkSnapshot(manifest, input, carrier)
		return checkErr
	})
	return checkErr != nil && errors.Is(err, checkErr), err
}

// StoreLocalSnapshot stores a snapshot that did not come from peers, if an accepted block carries
// its hash. Only ErrSnapshotMismatch, ErrSnapshotPruned and ErrSnapshotAhead are final errors.
func (s *Syncer) StoreLocalSnapshot(ctx context.Context, manifest snapshot.Manifest, source snapshot.Source) error {
	if !s.parameters.IsSnapshotHeight(manifest.Height) {
		return fmt.Errorf("%w: its height %d is not a positive multiple of %d", ErrSnapshotMismatch, manifest.Height, s.parameters.GetSnapshotStep())
	}
	peers, err := s.client.surveyAnyChain(ctx, s.client.drawSample(sampledArchives), Head{}, waitForAll)
	if err != nil {
		return err
	}
	// Peers at height 0 may be new nodes too.
	if 0 < peers.height && peers.height < manifest.Height {
		return ErrSnapshotAhead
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
	if _, err := s.checkSource(manifest, source, &commitment.Header); err != nil {
		return fmt.Errorf("%w: %w", ErrSnapshotMismatch, err)
	}
	return s.storage.WriteSnapshot(snapshot.Encoder{Height: manifest.Height, BlockID: manifest.BlockID, Size: manifest.Size, Write: func(output io.Writer) error {
		return source(func(input io.Reader) error {
			_, err := io.Copy(output, input)
			return err
		})
	}})
}
