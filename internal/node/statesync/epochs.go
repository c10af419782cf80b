package statesync

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/lineage"
)

// methodEpochs is optional: a peer may lack it.
const methodEpochs = "sync1.epochs"

// epochsReply is the public part of a lineage.Record.
type epochsReply struct {
	Epoch  uint32         `json:"epoch"`
	Starts lineage.Starts `json:"starts"`
}

// ServeEpochs tells peers what epochs holds. That is true on any chain, so a diverged node answers too.
// While lacksEpoch holds, the reply leaves out Record.Epoch, whose recovery may have been abandoned.
func ServeEpochs(network Network, epochs *lineage.File, lacksEpoch func(epoch uint32) bool) {
	handleJSON(server{network: network, checkServable: func() error { return nil }}, methodEpochs, func(chain.ValidatorID, struct{}) (epochsReply, error) {
		record := epochs.GetRecord()
		if lacksEpoch(record.Epoch) {
			record.Epoch = 0
		}
		return epochsReply{record.Epoch, record.Starts}, nil
	})
}

// fetchEpochs merges the replies of those peers that give one.
func (c *Client) fetchEpochs(ctx context.Context, peers []chain.ValidatorID) (merged epochsReply) {
	replies, _ := askUntil(ctx, c, peers, func(ctx context.Context, peer chain.ValidatorID) (epochsReply, error) {
		return callJSON[epochsReply](ctx, c, peer, methodEpochs, struct{}{})
	}, func(map[chain.ValidatorID]epochsReply) bool { return true })
	for _, reply := range replies {
		merged = epochsReply{max(merged.Epoch, reply.Epoch), merged.Starts.Merge(reply.Starts)}
	}
	return merged
}

// CollectStarts returns the starts of epochs that history shows or a sample of peers knows.
func (c *Client) CollectStarts(ctx context.Context, history *history.History) lineage.Starts {
	return findStoredStarts(history).Merge(c.fetchEpochs(ctx, c.drawSample(sampledArchives)).Starts)
}

// findStoredStarts bisects each range of history, in which the epoch never decreases.
func findStoredStarts(history *history.History) (starts lineage.Starts) {
	for _, stored := range history.ListRanges() {
		for first := stored.First; first < stored.Last; {
			base, _, baseErr := history.ReadHeader(first)
			first += 1 + uint64(sort.Search(int(stored.Last-first), func(offset int) bool {
				header, _, err := history.ReadHeader(first + 1 + uint64(offset))
				return baseErr != nil || err != nil || header.Epoch > base.Epoch
			}))
			parent, _, parentErr := history.ReadHeader(first - 1)
			if header, id, err := history.ReadHeader(first); err == nil && parentErr == nil && header.Epoch > parent.Epoch {
				starts = append(starts, lineage.Start{Epoch: header.Epoch, Height: first, BlockID: id, ParentEpoch: parent.Epoch})
			}
		}
	}
	return starts
}

// listRangeHeads returns the highest readable block of each range of history, in ascending order.
func listRangeHeads(history *history.History) (heads []Head) {
	for _, stored := range history.ListRanges() {
		for height := stored.Last; height >= stored.First; height-- {
			if header, id, err := history.ReadHeader(height); err == nil {
				heads = append(heads, Head{height, id, header.Epoch})
				break
			}
		}
	}
	return heads
}

// FindHighestBlock returns head, or the highest block of history if that is above it, as it is after
// the loss of the log or of a snapshot.
func FindHighestBlock(history *history.History, head Head) Head {
	if heads := listRangeHeads(history); len(heads) > 0 && heads[len(heads)-1].Height > head.Height {
		return heads[len(heads)-1]
	}
	return head
}

// CheckStoredBlocks returns a *lineage.DivergenceError if record shows that a recovery dropped head or a
// block of history. No hash links the ranges of a history, so each is checked.
func CheckStoredBlocks(history *history.History, head Head, record lineage.Record) error {
	if record.Epoch == 0 {
		return nil
	}
	for _, block := range append(listRangeHeads(history), head) {
		if record.Starts.ClassifyBlock(record.Epoch, block.Epoch, block.Height) == lineage.Dropped {
			return newDroppedError(record.Epoch, block)
		}
	}
	return nil
}

func newDroppedError(chainEpoch uint32, block Head) error {
	return &lineage.DivergenceError{Epoch: chainEpoch, Cause: fmt.Errorf("%w: the chain of epoch %d lacks block %s, which this node accepted at height %d in epoch %d",
		ErrForked, chainEpoch, block.BlockID, block.Height, block.Epoch)}
}

// FindExtendingEpoch returns the epoch of a sample of peers, if it is later than that of block and its
// chain contains block. Otherwise it returns 0.
func (s *Syncer) FindExtendingEpoch(ctx context.Context, block Head) uint32 {
	peers, err := s.client.takeSurvey(ctx, s.client.drawSample(sampledArchives))
	if block = FindHighestBlock(s.storage.History, block); err != nil || peers.epoch <= block.Epoch || s.checkExtension(ctx, peers, block) != nil {
		return 0
	}
	return peers.epoch
}

// checkPeersEpoch fails if peers are in an epoch that a recovery has ended. A node without a chain
// cannot tell that from its own record, so it also asks for theirs.
func (s *Syncer) checkPeersEpoch(ctx context.Context, peers survey, head Head) error {
	epoch := s.epochs.GetRecord().Epoch
	if head.Height == 0 && peers.height > 0 {
		epoch = max(epoch, s.client.fetchEpochs(ctx, peers.asked).Epoch)
	}
	if peers.epoch < epoch {
		return fmt.Errorf("a recovery began epoch %d, and no sampled peer offers its chain: start the nodes that hold it or, if there are none, run 'snownet recover --force'", epoch)
	}
	return nil
}

// checkExtension fails if the chain of peers may lack a block that this node stores. A recovery may
// have dropped blocks that the node accepted, and only the operator may discard those.
func (s *Syncer) checkExtension(ctx context.Context, peers survey, head Head) error {
	block := FindHighestBlock(s.storage.History, head)
	if block.Height == 0 {
		return nil
	}
	inclusion, err := s.client.classifyByHeader(ctx, peers, block)
	if peers.epoch == block.Epoch {
		if inclusion == lineage.Dropped {
			return fmt.Errorf("%w: at height %d, peers have another block than this node's %s", ErrForked, block.Height, block.BlockID)
		}
		return err
	}
	if peers.epoch < block.Epoch {
		return fmt.Errorf("the sampled peers are in epoch %d, and this node stores a block of epoch %d", peers.epoch, block.Epoch)
	}
	if inclusion == lineage.Kept {
		return nil
	}
	starts := s.epochs.GetRecord().Starts.Merge(s.client.fetchEpochs(ctx, slices.Collect(maps.Keys(peers.summaries))).Starts)
	switch recorded := starts.ClassifyBlock(peers.epoch, block.Epoch, block.Height); {
	case recorded == lineage.Dropped:
		return newDroppedError(peers.epoch, block)
	case inclusion == lineage.Dropped || peers.height < block.Height:
		// No record of a recovery confirms this, and a faulty release may misreport its epoch, so the verdict is not stored.
		return errors.Unwrap(newDroppedError(peers.epoch, block))
	case recorded == lineage.Unknown:
		return errors.Join(err, fmt.Errorf("epoch %d may not extend this node's chain: no sampled peer holds height %d or knows where that epoch began; start an archive node",
			peers.epoch, block.Height))
	}
	return nil
}

// CheckOutsider asks one peer for which isMember is false. It returns a *lineage.DivergenceError if that
// peer is in a later epoch, which dropped head.
func (s *Syncer) CheckOutsider(ctx context.Context, head Head, isMember func(chain.ValidatorID) bool) error {
	for _, peer := range s.client.shufflePeers() {
		if isMember(peer.ID) {
			continue
		}
		peers, _ := s.client.takeSurvey(ctx, []chain.ValidatorID{peer.ID}) // A silent peer shows nothing.
		if peers.epoch > head.Epoch {
			if divergence, hasDiverged := errors.AsType[*lineage.DivergenceError](s.checkExtension(ctx, peers, head)); hasDiverged {
				return divergence
			}
		}
		break
	}
	return nil
}

// classifyByHeader compares block with the lowest header that peers hold from its height on.
func (c *Client) classifyByHeader(ctx context.Context, peers survey, block Head) (lineage.Inclusion, error) {
	height := uint64(math.MaxUint64)
	for _, offer := range peers.summaries {
		for _, stored := range offer.Ranges {
			if stored.Last >= block.Height {
				height = min(height, max(stored.First, block.Height))
			}
		}
	}
	if height > peers.height || height > block.Height+1 && peers.epoch == block.Epoch {
		return lineage.Unknown, nil
	}
	header, err := c.confirmHeader(ctx, peers, height)
	switch {
	case err != nil:
		return lineage.Unknown, err
	case header.id == block.BlockID || header.Parent == block.BlockID:
		return lineage.Kept, nil
	case height <= block.Height+1 || header.Epoch < block.Epoch:
		return lineage.Dropped, nil
	case header.Epoch == block.Epoch: // The chain contains that epoch's blocks up to a greater height.
		return lineage.Kept, nil
	}
	return lineage.Unknown, nil
}
