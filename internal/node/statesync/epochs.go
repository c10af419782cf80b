package statesync

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/lineage"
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

// FindExtendingEpoch returns the epoch of a sample of peers, if it is later than that of block and its
// chain is proven to contain block. Otherwise it returns 0.
func (s *Syncer) FindExtendingEpoch(ctx context.Context, block Head) uint32 {
	peers, _ := s.client.surveyAnyChain(ctx, s.client.drawSample(sampledArchives), block, waitForAll) // A silent peer proves nothing.
	if peers.epoch <= block.Epoch || peers.hasVerdict(ancestry.Fork) || !peers.hasVerdict(ancestry.Ancestor) {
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
		return fmt.Errorf("a recovery began epoch %d, and no sampled peer offers its chain: start the nodes that hold it or, if there are none, run 'snownet recover --force', "+
			"or 'snownet restore' if all disks are lost", epoch)
	}
	return nil
}

// checkExtension fails if the chain of peers lacks the block that the survey asked about. A recovery may have
// dropped it, and only the operator may discard an accepted block. If not even a sample with archive nodes
// can tell, the node may take a snapshot, and withholds its older blocks.
func (s *Syncer) checkExtension(ctx context.Context, peers survey) error {
	block := peers.checkedHead
	switch {
	case peers.epoch < block.Epoch:
		return fmt.Errorf("the sampled peers are in epoch %d, and this node stores a block of epoch %d", peers.epoch, block.Epoch)
	case !peers.hasVerdict(ancestry.Fork):
		return nil
	case peers.hasVerdict(ancestry.Ancestor):
		return fmt.Errorf("peers disagree at height %d: only some have block %s", block.Height, block.BlockID)
	}
	err := fmt.Errorf("%w: the chain of epoch %d lacks block %s, which this node accepted at height %d in epoch %d", ErrForked, peers.epoch, block.BlockID, block.Height, block.Epoch)
	// A faulty release may misreport its epoch, so the verdict is stored only if a recovery is on record.
	if peers.epoch > block.Epoch {
		starts := s.epochs.GetRecord().Starts.Merge(s.client.fetchEpochs(ctx, slices.Collect(maps.Keys(peers.summaries))).Starts)
		if slices.ContainsFunc(starts, func(start lineage.Start) bool { return start.Epoch == peers.epoch }) {
			return &lineage.DivergenceError{Epoch: peers.epoch, Cause: err}
		}
	}
	return err
}

// CheckOutsider asks one peer for which isMember is false. It returns a *lineage.DivergenceError if that
// peer is in a later epoch, which dropped head.
func (s *Syncer) CheckOutsider(ctx context.Context, head Head, isMember func(chain.ValidatorID) bool) error {
	for _, peer := range s.client.shufflePeers() {
		if isMember(peer.ID) {
			continue
		}
		peers, _ := s.client.surveyAnyChain(ctx, []chain.ValidatorID{peer.ID}, head, waitForAll) // A silent peer shows nothing.
		if peers.epoch > head.Epoch {
			if divergence, hasDiverged := errors.AsType[*lineage.DivergenceError](s.checkExtension(ctx, peers)); hasDiverged {
				return divergence
			}
		}
		break
	}
	return nil
}
