package system

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"rowena.example/snownet/client"
)

// nonceKey names what at most one transfer may use.
type nonceKey struct {
	account uint32
	nonce   uint64
}

// outcome is the decision on the transfer that has used a nonce.
type outcome struct {
	client.BlockTransfer
	height uint64
}

type referenceBlock struct {
	id    string
	epoch uint32
	// balances are those after the block. Blocks without an accepted transfer share them.
	balances []uint64
	// keys has those that this block and its ancestors have given each account, oldest first.
	keys map[uint32][]accountKey
}

// epochStart is the first block of an epoch, and the time at which the test learned of it.
type epochStart struct {
	epoch  uint32
	height uint64
	seenAt time.Time
	// mayDropAnswers is set if a fault had destroyed a disk.
	mayDropAnswers bool
}

// referenceChain is the test's own copy of the chain, which it executes on a map of nonces and a slice of balances.
type referenceChain struct {
	genesisHash string
	depth       uint64
	// blocks is indexed by the height minus 1.
	blocks      []referenceBlock
	outcomes    map[nonceKey]outcome
	epochStarts []epochStart
	// unchecked waits until the chain reaches the claims' heights.
	unchecked []claim
	// answered is the highest position of a final answer.
	answered                 client.Position
	checkedCount, timedCount int
	// isRewound is set once the whole network has been restored from images.
	isRewound bool
}

func (c *referenceChain) getHeight() uint64 { return uint64(len(c.blocks)) }

func (c *referenceChain) getBlock(height uint64) referenceBlock {
	if height == 0 {
		return referenceBlock{id: c.genesisHash, balances: slices.Repeat([]uint64{openingBalance}, accountCount)}
	}
	return c.blocks[height-1]
}

func (c *referenceChain) getEpoch() uint32 { return c.getBlock(c.getHeight()).epoch }

func (c *referenceChain) mayHaveDroppedAnswers() bool {
	return c.isRewound || slices.ContainsFunc(c.epochStarts, func(start epochStart) bool { return start.mayDropAnswers })
}

// appendBlock fails unless block continues the chain, and has the outcomes that the ledger's rules give.
func (c *referenceChain) appendBlock(block client.Block) error {
	parent := c.getBlock(c.getHeight())
	if block.Height != c.getHeight()+1 || block.ParentID != parent.id {
		return fmt.Errorf("block %d has the parent %.8s, but block %d is %.8s", block.Height, block.ParentID, c.getHeight(), parent.id)
	}
	next := referenceBlock{block.ID, block.Epoch, parent.balances, parent.keys}
	if len(block.Transfers) > 0 {
		next.balances = slices.Clone(next.balances)
	}
	for _, transfer := range block.Transfers {
		if expected, isFound := parent.findKeyInForce(transfer.From, block.Height); !isFound || transfer.SenderKey != expected {
			return fmt.Errorf("block %d has %+v, whose key is not in force", block.Height, transfer)
		}
		transfer.SenderKey = client.PublicKey{} // A statement does not have it.
		key := nonceKey{transfer.From, transfer.Nonce}
		var expectedReason string
		if _, isUsed := c.outcomes[key]; isUsed {
			expectedReason = client.ReasonNonceConflict
		} else if c.outcomes[key] = (outcome{transfer, block.Height}); next.findKeyRejection(transfer, block.Height) != "" {
			expectedReason = next.findKeyRejection(transfer, block.Height)
		} else if next.balances[transfer.From] < transfer.Amount {
			expectedReason = client.ReasonInsufficientFunds
		} else {
			if transfer.Kind != "" {
				if err := next.applyAccountChange(transfer, block.Height, c.depth); err != nil {
					return err
				}
			}
			next.balances[transfer.From] -= transfer.Amount
			next.balances[transfer.To] += transfer.Amount
		}
		if transfer.Reason != expectedReason || (transfer.Status == client.StatusAccepted) != (expectedReason == "") {
			return fmt.Errorf("block %d has %+v, expected the reason %q", block.Height, transfer, expectedReason)
		}
	}
	c.blocks = append(c.blocks, next)
	return nil
}

// truncate drops the blocks above height.
func (c *referenceChain) truncate(height uint64) {
	c.blocks = c.blocks[:height]
	for key, decided := range c.outcomes {
		if decided.height > height {
			delete(c.outcomes, key)
		}
	}
}

// findDroppingEpoch returns the start of the epoch that has dropped the block of epoch at height, if one has.
func (c *referenceChain) findDroppingEpoch(epoch uint32, height uint64) (epochStart, bool) {
	index := slices.IndexFunc(c.epochStarts, func(start epochStart) bool { return start.epoch > epoch && start.height <= height })
	if index < 0 {
		return epochStart{}, false
	}
	return c.epochStarts[index], true
}

// claim is something that a node has said about the chain up to position.
type claim struct {
	// promise is the one that a false claim violates.
	promise, description string
	position             client.Position
	// answeredHeight is the height of the block that a final answer depends on, or 0.
	answeredHeight uint64
	madeAt         time.Time
	// check, unless nil, compares the claim with a chain that has position.
	check func(*referenceChain) error
}

func (w *world) addClaim(added claim) {
	added.madeAt = time.Now()
	w.runLocked(func() {
		w.chain.unchecked = append(w.chain.unchecked, added)
		if latest := w.chain.answered; added.answeredHeight > 0 && (added.position.Epoch > latest.Epoch || added.position.Epoch == latest.Epoch && added.answeredHeight > latest.Height) {
			w.chain.answered = client.Position{Epoch: added.position.Epoch, Height: added.answeredHeight}
		}
		w.checkClaims()
	})
}

// checkClaims checks the claims that the chain can decide. The caller holds the mutex.
func (w *world) checkClaims() {
	c := &w.chain
	c.unchecked = slices.DeleteFunc(c.unchecked, func(made claim) bool {
		var err error
		position := made.position
		if start, isDropped := c.findDroppingEpoch(position.Epoch, position.Height); isDropped {
			if made.answeredHeight >= start.height && !start.mayDropAnswers {
				err = fmt.Errorf("epoch %d has dropped it, although no disk was lost", start.epoch)
			} else if made.answeredHeight >= start.height && made.madeAt.After(start.seenAt.Add(time.Second)) {
				err = fmt.Errorf("epoch %d had already begun at height %d", start.epoch, start.height)
			}
		} else if position.Height > c.getHeight() || position.Epoch > c.getEpoch() {
			return false
		} else if id := c.getBlock(position.Height).id; id != position.BlockID {
			err = fmt.Errorf("the chain has block %.8s there", id)
		} else if made.check != nil {
			err = made.check(c)
			c.checkedCount++
		}
		if err != nil {
			w.failLocked(made.promise, "%s, at position %s, but %v", made.description, position, err)
		}
		return true
	})
}

// followChain copies each accepted block from the most advanced node.
func (w *world) followChain() {
	for attempt := 0; w.sleep(monitorInterval); attempt++ {
		sources := w.listChainSources()
		if len(sources) > 0 {
			source := sources[attempt%len(sources)]
			if err := w.copyBlocks(source); err != nil {
				w.writeLine("test", "copy the blocks of %s: %v", source.config.Name, err)
			}
		}
	}
}

// listChainSources returns the nodes that serve blocks which the reference lacks.
func (w *world) listChainSources() []*nodeProcess {
	running := w.listRunningNodes()
	return readLocked(w, func() []*nodeProcess {
		return filterSlice(running, func(source *nodeProcess) bool {
			position, isValid := getHeadPosition(source.status)
			return isValid && (position.Epoch > w.chain.getEpoch() || position.Epoch == w.chain.getEpoch() && position.Height > w.chain.getHeight())
		})
	})
}

// getHeadPosition returns the head of a node that serves reads.
func getHeadPosition(status client.Status) (position client.Position, isValid bool) {
	if status.Epoch == nil || status.AcceptedBlockID == "" || status.Health == client.HealthCatchingUp || status.Health == client.HealthDiverged {
		return position, false
	}
	return client.Position{Height: status.AcceptedHeight, BlockID: status.AcceptedBlockID, Epoch: *status.Epoch}, true
}

func (w *world) copyBlocks(source *nodeProcess) error {
	api := w.clients.connectNode(source)
	var head client.Position
	var height uint64
	var isLaterEpoch bool
	w.runLocked(func() {
		head, _ = getHeadPosition(source.status)
		height, isLaterEpoch = min(head.Height, w.chain.getHeight()), head.Epoch > w.chain.getEpoch()
	})
	for childParentID := ""; isLaterEpoch && height > 0; height-- {
		block, err := api.GetBlock(w.ctx, height)
		if err != nil && readLocked(w, func() bool { return w.blocks.lost.Contains(height) && childParentID == w.chain.getBlock(height).id }) {
			break // The epoch begins right above a lost block.
		} else if childParentID = block.ParentID; err != nil {
			return err
		} else if block.Epoch <= readLocked(w, func() uint32 { return w.chain.getBlock(height).epoch }) && block.ID == readLocked(w, func() string { return w.chain.getBlock(height).id }) {
			break
		}
	}
	if head.Height <= height {
		return nil
	}
	ctx, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	for block, err := range api.StreamBlocks(ctx, height+1, head.Height) {
		if err != nil {
			return err
		}
		w.runLocked(func() { w.acceptBlock(source, block) })
	}
	return nil
}

// acceptBlock appends block to the reference, which a later epoch may first shorten. The caller holds the mutex.
func (w *world) acceptBlock(source *nodeProcess, block client.Block) {
	if block.Epoch > w.chain.getEpoch() && block.Height <= w.chain.getHeight()+1 {
		w.writeLine("test", "epoch %d begins at height %d of %d", block.Epoch, block.Height, w.chain.getHeight())
		mayDropAnswers := w.episode.destroyedDiskCount > 0
		if answered := w.chain.answered; answered.Epoch < block.Epoch && answered.Height >= block.Height && !mayDropAnswers {
			w.failLocked("P1", "epoch %d begins at height %d and drops answers up to height %d, although no disk was lost", block.Epoch, block.Height, answered.Height)
		} else if block.Height <= w.episode.survivingHeight {
			w.failLocked("P1", "epoch %d begins at height %d, although an intact disk had accepted height %d", block.Epoch, block.Height, w.episode.survivingHeight)
		} else if answered.Epoch < block.Epoch {
			w.chain.answered = client.Position{Epoch: block.Epoch, Height: min(answered.Height, block.Height-1)}
		}
		w.chain.truncate(block.Height - 1)
		w.chain.epochStarts = append(w.chain.epochStarts, epochStart{block.Epoch, block.Height, time.Now(), mayDropAnswers})
		w.blocks.lost = w.blocks.lost.Subtract(newHeights(block.Height, math.MaxUint64-1))
		w.episode.survivingHeight = 0
	}
	if err := w.chain.appendBlock(block); err != nil {
		w.failLocked("P2", "%s serves another chain: %v", source.config.Name, err)
	}
	w.checkClaims()
}

var errNoOutcome = errors.New("the chain has not used its nonce")

// checkResult compares a final result for payment with the chain.
func (c *referenceChain) checkResult(payment client.Payment, result client.Result) error {
	decided, isDecided := c.outcomes[nonceKey{payment.From, payment.Nonce}]
	switch {
	case !isDecided || decided.height > result.Position.Height:
		return errNoOutcome
	case decided.GetSignedPayment() != payment && result.Reason == client.ReasonNonceConflict:
		return nil
	case result.Account != 0 && result.Account != decided.To, decided.GetSignedPayment() != payment || decided.Status != result.Status || decided.Reason != result.Reason || decided.height != result.Height:
		return fmt.Errorf("block %d has %+v", decided.height, decided.BlockTransfer)
	}
	return nil
}
