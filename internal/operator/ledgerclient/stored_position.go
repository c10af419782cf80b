package ledgerclient

import (
	"cmp"
	"context"
	"errors"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain/ancestry"
)

// A height, a balance or a nonce that a file stores is a fact about one chain, and a restore or a recovery can replace
// that chain. So the file also stores a position, and its reader uses those facts only after CheckPosition has proven it.

// GetPositionAt returns a position whose chain has height and every answer so far, or zero if no confirmed answer is as high.
func (c *Client) GetPositionAt(height uint64) client.Position {
	if position := c.GetPosition(); position.Height >= height {
		return position
	}
	return client.Position{}
}

// CheckPosition returns whether the chain has the block of position. The zero position stands for a file without
// one, which is proven only while the chain is in its first epoch.
func (c *Client) CheckPosition(ctx context.Context, position client.Position) (ancestry.Verdict, error) {
	reader, err := c.OpenReader(ctx)
	if err != nil {
		return ancestry.Unknown, err
	}
	if position.IsZero() {
		if epoch := reader.nodes[0].status.Epoch; epoch == nil || *epoch == 0 {
			return ancestry.Ancestor, nil
		}
		return ancestry.Unknown, nil
	}
	for _, node := range reader.nodes[:min(len(reader.nodes), maxProofAttempts)] {
		if err := node.provePosition(ctx, position); err == nil {
			return ancestry.Ancestor, nil
		} else if errors.Is(err, client.ErrChainReplaced) {
			return ancestry.Fork, nil
		}
	}
	return ancestry.Unknown, context.Cause(ctx)
}

func (n probedNode) provePosition(ctx context.Context, position client.Position) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	_, err := n.WithTracker(client.NewPositionTracker(position)).GetNetwork(ctx)
	return err
}

// FirstUse finds the height at which the chain first has one of a replay's rows, which replaces a stored height that is not proven.
type FirstUse struct {
	// Height is 0 if no nonce was used by a row, and 1 if no node stores whether one was.
	Height uint64
}

// AddUse takes the look-up of a row's nonce. isRow says that the transfer of use is one of the rows.
func (f *FirstUse) AddUse(use NonceUse, isRow bool) {
	if use.State == NoncePruned {
		f.Height = 1
	} else if use.State == NonceUsed && isRow {
		f.Height = min(cmp.Or(f.Height, use.Height), use.Height)
	}
}
