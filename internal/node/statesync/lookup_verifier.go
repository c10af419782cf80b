package statesync

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/storage/history"
)

const (
	// maxVerifiedUses bounds the cache of verified uses at about 5 MB. A full cache is emptied.
	maxVerifiedUses = 1 << 15
	// maxRequestedUses bounds verifiedUses.requestedUses at 16 full batches, about 2.5 MB. A full map is emptied.
	maxRequestedUses = 1 << 14
	// maxVerifications is half of the calls that a peer serves at once. Further downloads from that peer wait. A block
	// of under chunksPerVerification chunks counts only in part, since it ends its call at once.
	maxVerifications, chunksPerVerification = 8, 32
	// maxVerifyingPeers bounds verifiedUses.slots. A full map is emptied.
	maxVerifyingPeers = 4096
)

var errUnverifiedReport = errors.New("a peer's look-up reply could not be verified")

// verifiedUses caches the uses in the blocks and chunks that look-ups have downloaded, since a resent batch has
// many transfers of each block.
type verifiedUses struct {
	mutex sync.Mutex
	// slots has a semaphore for the downloads from each peer, so that a slow peer does not delay the others.
	slots map[chain.ValidatorID]*semaphore.Weighted
	// generation is the History.GetGeneration under which the uses were proven.
	generation uint32
	uses       map[chain.NonceKey]chain.NonceUse
	// requestedUses has the uses that look-ups asked for. The other transfers of their blocks do not evict
	// them, so the retry of a batch that timed out needs only the remaining blocks.
	requestedUses map[chain.NonceKey]chain.NonceUse
	// downloads has a channel for each download in progress, which is closed at its end.
	downloads map[blockSource]chan struct{}
}

type blockSource struct {
	peer   chain.ValidatorID
	height uint64
}

func newVerifiedUses() *verifiedUses {
	return &verifiedUses{
		slots: map[chain.ValidatorID]*semaphore.Weighted{}, downloads: map[blockSource]chan struct{}{},
		uses: map[chain.NonceKey]chain.NonceUse{}, requestedUses: map[chain.NonceKey]chain.NonceUse{},
	}
}

func (v *verifiedUses) getSlots(peer chain.ValidatorID) *semaphore.Weighted {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.slots[peer] == nil {
		if len(v.slots) >= maxVerifyingPeers {
			clear(v.slots)
		}
		v.slots[peer] = semaphore.NewWeighted(maxVerifications * chunksPerVerification)
	}
	return v.slots[peer]
}

// lockSource waits until no other look-up downloads from source. It fails only if ctx ends first.
func (v *verifiedUses) lockSource(ctx context.Context, source blockSource) (unlock func(), err error) {
	for {
		v.mutex.Lock()
		done, isLocked := v.downloads[source]
		if !isLocked {
			break
		}
		v.mutex.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	defer v.mutex.Unlock()
	v.downloads[source] = make(chan struct{})
	return func() {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		close(v.downloads[source])
		delete(v.downloads, source)
	}, nil
}

func (v *verifiedUses) findUse(generation uint32, key chain.NonceKey) (chain.NonceUse, bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.generation != generation {
		return chain.NonceUse{}, false
	}
	if use, isFound := v.uses[key]; isFound {
		v.addRequestedUse(use)
	}
	use, isFound := v.requestedUses[key]
	return use, isFound
}

// addRequestedUse requires v.mutex.
func (v *verifiedUses) addRequestedUse(use chain.NonceUse) {
	if len(v.requestedUses) >= maxRequestedUses {
		clear(v.requestedUses)
	}
	v.requestedUses[use.Payment.NonceKey()] = use
}

// addBlock is addUses for the uses in block.
func (v *verifiedUses) addBlock(generation uint32, block chain.ExecutedBlock, expected chain.NonceUse) (isFound bool) {
	uses := make([]chain.NonceUse, 0, len(block.Transfers))
	for index := range block.Transfers {
		if block.Outcomes[index].UsesNonce() {
			uses = append(uses, block.GetNonceUse(index))
		}
	}
	return v.addUses(generation, uses, expected)
}

// addUses caches uses if expected is one of them, and reports whether it is.
func (v *verifiedUses) addUses(generation uint32, uses []chain.NonceUse, expected chain.NonceUse) (isFound bool) {
	if !slices.Contains(uses, expected) {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.generation != generation || len(v.uses)+len(uses) > maxVerifiedUses {
		clear(v.uses)
	}
	if v.generation != generation {
		clear(v.requestedUses)
	}
	v.generation = generation
	v.addRequestedUse(expected)
	for _, use := range uses {
		v.uses[use.Payment.NonceKey()] = use
	}
	return true
}

// formatNonceKey returns the NonceReport.Key of key. It depends on no field's JSON name.
func formatNonceKey(key chain.NonceKey) string { return fmt.Sprintf("%d/%d", key.Account, key.Nonce) }

// fetchNonceReport returns peer's report on key. It returns errUnverifiedReport unless the report is about
// key, and its Use is in a proven ancestor of this node's head.
func (c *Client) fetchNonceReport(ctx context.Context, peer chain.ValidatorID, key chain.NonceKey) (NonceReport, error) {
	// A missing "use" is a reply in another encoding, and only a null one says that the index lacks key.
	reply, err := callWithinWindow[struct {
		NonceReport
		EncodedUse json.RawMessage `json:"use"`
	}](ctx, c, peer, nonceRequest{key, c.getOwnHead(), true})
	if err != nil {
		return NonceReport{}, err
	}
	report := reply.NonceReport
	switch err := json.Unmarshal(reply.EncodedUse, &report.Use); {
	case err != nil:
		return NonceReport{}, fmt.Errorf("%w: the field \"use\" from %s: %w", errUnverifiedReport, report.Name, err)
	case report.Key != "" && report.Key != formatNonceKey(key) || report.Use != nil && report.Use.Payment.NonceKey() != key:
		return NonceReport{}, fmt.Errorf("%w: %s did not look up nonce %d of account %d", errUnverifiedReport, report.Name, key.Nonce, key.Account)
	case report.Use == nil:
		return report, c.requireSameChain(report.Name, report.ChainRelation)
	}
	isProven, err := c.verifyProof(ctx, report)
	if err == nil && !isProven {
		err = c.verifyUse(ctx, peer, report)
	}
	if report.Proof = nil; err != nil {
		return report, fmt.Errorf("%w: %w", errUnverifiedReport, err)
	}
	return report, nil
}

// verifyProof reports whether report.Proof proves report.Use, by this node's digest of the block at that height.
func (c *Client) verifyProof(ctx context.Context, report NonceReport) (isProven bool, err error) {
	if report.Proof == nil {
		return false, nil
	}
	generation, height := c.history.GetGeneration(), report.Use.Height
	digest, hasDigest := c.digests.FindValue(c.findKnownAncestorID(height))
	if !hasDigest {
		return false, nil
	}
	err = c.runLookupTurn(ctx, func() {
		isProven = c.verified.addUses(generation, report.Proof.listProvenUses(height, digest), *report.Use)
	})
	return isProven, err
}

// verifyUse finds report.Use in peer's block. Decoding the block checks its transfers and its outcomes
// against the hashes in its header. If the deadline of ctx expires during the download, that continues
// for up to singleItemTimeout or until the network closes, and a retry finds its result in the cache.
func (c *Client) verifyUse(ctx context.Context, peer chain.ValidatorID, report NonceReport) error {
	use := *report.Use
	unlock, err := c.verified.lockSource(ctx, blockSource{peer, use.Height})
	if err != nil {
		return err
	}
	if cached, isCached := c.verified.findUse(c.history.GetGeneration(), use.Payment.NonceKey()); isCached && cached == use {
		unlock()
		return nil
	}
	slots, weight := c.verified.getSlots(peer), int64(chunksPerVerification)
	if report.Proof != nil {
		weight = min(weight, int64(report.Proof.countChunks()))
	}
	if err := slots.Acquire(ctx, weight); err != nil {
		unlock()
		return err
	}
	downloadContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), singleItemTimeout)
	result := make(chan error, 1)
	go func() {
		defer func() { cancel(); slots.Release(weight); unlock() }()
		result <- c.downloadUse(downloadContext, peer, report)
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the download of block %d from %s is still in progress", use.Height, report.Name)
	}
	cancel()
	return <-result
}

// downloadUse fetches the block of report.Use from peer, and caches its uses if report.Use is one of them.
func (c *Client) downloadUse(ctx context.Context, peer chain.ValidatorID, report NonceReport) error {
	use := *report.Use
	generation := c.history.GetGeneration()
	// It would time out behind a download in slow mode, and must not begin that mode.
	reply, err := c.callBytes(p2p.WithIdleTimeout(ctx, bulkIdleTimeout), bulkTimeout, peer, methodBlocks, rangeRequest{From: use.Height, To: use.Height, IsLookup: true})
	if err != nil {
		return fmt.Errorf("fetch block %d from %s: %w", use.Height, report.Name, err)
	}
	c.throttle.recordDownload(len(reply))
	id, err := c.findAncestorID(ctx, use.Height, peer)
	if err != nil {
		return err
	}
	turnErr := c.runLookupTurn(ctx, func() {
		var blocks []chain.ExecutedBlock
		switch blocks, err = history.DecodeBlocks(reply); {
		case err != nil:
			err = fmt.Errorf("decode block %d from %s: %w", use.Height, report.Name, err)
		case len(blocks) != 1:
			err = fmt.Errorf("%s sent %d blocks for height %d, expected 1", report.Name, len(blocks), use.Height)
		case blocks[0].ID != id:
			err = fmt.Errorf("peer %s is on another chain: it has block %s at height %d, expected %s", peer, blocks[0].ID, use.Height, id)
		case !c.verified.addBlock(generation, blocks[0], use):
			err = fmt.Errorf("block %d lacks the transfer and outcome that %s reports", use.Height, report.Name)
		default:
			c.RecordDigest(blocks[0])
		}
	})
	if turnErr != nil {
		return turnErr
	}
	return err
}
