package ledgerclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain/ancestry"
)

// answerPositions holds the positions of one command's answers until SavePosition stores them.
type answerPositions struct {
	// tracker starts at the directory's latest position, and serves all requests of the Client.
	tracker *client.PositionTracker

	mutex sync.Mutex
	// unproven has the directory's positions of earlier epochs until a node has proven them, and proven afterwards.
	unproven, proven []client.Position
	// initial is the tracker's first position, and added has those of AddPosition.
	initial client.Position
	added   positionRecord
}

func (c *Client) loadPositions() error {
	record, err := c.readPositionRecord()
	c.positions.initial, c.positions.tracker = record.getLatest(), client.NewPositionTracker(record.getLatest())
	c.positions.unproven = record.Positions[:max(len(record.Positions), 1)-1]
	return err
}

// GetPosition returns the latest position of this command and of earlier ones in its directory.
func (c *Client) GetPosition() client.Position {
	c.AddPosition(c.positions.tracker.GetPosition())
	c.positions.mutex.Lock()
	defer c.positions.mutex.Unlock()
	return c.positions.added.getLatest()
}

// AddPosition makes SavePosition cover an answer that another tracker got, such as that of a load generator.
func (c *Client) AddPosition(position client.Position) {
	c.positions.mutex.Lock()
	defer c.positions.mutex.Unlock()
	c.positions.added.addPosition(position)
}

// SavePosition makes every later command in this directory reflect the answers of this one, or report client.ErrChainReplaced.
func (c *Client) SavePosition(ctx context.Context) error {
	tracked := c.positions.tracker.GetPosition()
	return c.updatePositionRecord(ctx, func(record *positionRecord) {
		own := &c.positions
		own.mutex.Lock()
		defer own.mutex.Unlock()
		record.Positions = slices.DeleteFunc(record.Positions, func(stored client.Position) bool {
			return tracked != own.initial && (stored == own.initial || slices.Contains(own.proven, stored)) // The chain of tracked has it.
		})
		for _, position := range append(slices.Clone(own.added.Positions), tracked) {
			if position != own.initial { // The operator may have acknowledged its loss since.
				record.addPosition(position)
			}
		}
	})
}

// provePositions fails unless node has every block of which a command in this directory got an answer.
func (c *Client) provePositions(ctx context.Context, node probedNode) error {
	record, err := c.readPositionRecord()
	if err != nil {
		return err
	} else if height := node.status.AcceptedHeight; height < record.AnsweredHeight {
		return fmt.Errorf("its height is %d, but an earlier command got an answer at height %d", height, record.AnsweredHeight)
	}
	unproven := c.listUnprovenPositions()
	for _, position := range append(slices.Clone(unproven), c.positions.tracker.GetPosition()) {
		if position.IsZero() || position == node.status.Position {
			continue
		}
		if err := node.provePosition(ctx, position); err != nil {
			return fmt.Errorf("an earlier command got an answer at height %d: %w", position.Height, err)
		}
	}
	if !node.status.Unconfirmed {
		c.positions.mutex.Lock()
		defer c.positions.mutex.Unlock()
		c.positions.unproven, c.positions.proven = nil, append(c.positions.proven, unproven...)
	}
	return nil
}

func (c *Client) listUnprovenPositions() []client.Position {
	c.positions.mutex.Lock()
	defer c.positions.mutex.Unlock()
	return c.positions.unproven
}

// ReadAnsweredBlock returns the latest block of which a command in this directory got an answer. Its
// BlockID is zero if the directory has no answer, or only a height.
func (c *Client) ReadAnsweredBlock() (block ancestry.Head, err error) {
	record, err := c.readPositionRecord()
	if latest := record.getLatest(); err == nil && !latest.IsZero() {
		block = ancestry.Head{Height: latest.Height, Epoch: latest.Epoch}
		err = block.BlockID.UnmarshalText([]byte(latest.BlockID))
		return block, err
	}
	return ancestry.Head{Height: record.AnsweredHeight, Epoch: record.MinEpoch}, err
}

// ReadMinEpoch returns the greatest epoch that the directory records.
func (c *Client) ReadMinEpoch() (uint32, error) {
	epoch, announcedErr := c.network.GetAnnouncedEpoch()
	answered, err := c.ReadAnsweredBlock()
	return max(epoch, answered.Epoch), errors.Join(announcedErr, err)
}

// Acknowledge makes later commands in this directory continue on the chain that has block, whatever earlier answers it lacks.
func (c *Client) Acknowledge(ctx context.Context, block ancestry.Head) error {
	return c.replacePositions(ctx, client.Position{Height: block.Height, BlockID: block.BlockID.String(), Epoch: block.Epoch})
}

func (c *Client) replacePositions(ctx context.Context, position client.Position) error {
	return c.runLocked(ctx, func() error {
		return c.writePositionRecord(positionRecord{MinEpoch: position.Epoch, Positions: []client.Position{position}})
	})
}

// Acknowledgement is the result of AcknowledgeCurrentChain.
type Acknowledgement struct {
	// AnsweredHeight is that of the directory's latest answer before the acknowledgement.
	AnsweredHeight uint64 `json:"answered_height"`
	// Verdict says whether the current chain has the directory's earlier answers.
	Verdict  ancestry.Verdict `json:"verdict"`
	Position client.Position  `json:"position"`
}

// AcknowledgeCurrentChain is Acknowledge for the head of the highest node that is not stalled.
func AcknowledgeCurrentChain(ctx context.Context, network Network) (Acknowledgement, error) {
	c, err := New(network)
	if c == nil { // With an unreadable position, the verdict is ancestry.Unknown.
		return Acknowledgement{}, err
	}
	nodes, cause := c.probeNodes(ctx, probeCount)
	if len(nodes) == 0 && c.isStopped(ctx) {
		return Acknowledgement{}, ErrNetworkStopped
	} else if len(nodes) == 0 || nodes[0].status.Unconfirmed {
		if len(nodes) > 0 {
			cause = fmt.Errorf("%s is %s", nodes[0].status.Name, nodes[0].status.Health)
		}
		return Acknowledgement{}, fmt.Errorf("nothing was acknowledged, since no node can confirm its chain; see `snownet status`: %w", cause)
	}
	answered, _ := c.ReadAnsweredBlock() // provePositions gets the same error.
	result := Acknowledgement{AnsweredHeight: answered.Height, Position: nodes[0].status.Position}
	switch err := c.provePositions(ctx, nodes[0]); {
	case err == nil:
		result.Verdict = ancestry.Ancestor
		return result, nil
	case ctx.Err() != nil:
		return Acknowledgement{}, context.Cause(ctx)
	case errors.Is(err, client.ErrChainReplaced):
		result.Verdict = ancestry.Fork
	}
	return result, c.replacePositions(ctx, result.Position)
}
