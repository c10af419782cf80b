package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/platform/statefile"
)

// The repetition of an opening must not take effect beside the first one, which may be pending under any nonce. A directory's
// own leases list that nonce. For other directories, the agents that keep the leases store it until it is decided.
const (
	pendingOpeningsFileName = "pending-openings.json"
	// maxPendingOpenings bounds an agent's file. The oldest is dropped.
	maxPendingOpenings = 1024
)

// pendingOpening is an opening that a command was about to send.
type pendingOpening struct {
	GenesisHash chain.Hash `json:"genesis_hash"`
	From        uint32     `json:"from"`
	PublicKey   string     `json:"public_key"`
	Nonce       uint64     `json:"nonce,string"`
}

// pendingOpeningsRequest removes the openings that equal Opening apart from a nonce in DecidedNonces. Without any, it adds Opening.
type pendingOpeningsRequest struct {
	Opening       pendingOpening `json:"opening"`
	DecidedNonces []uint64       `json:"decided_nonces,omitempty"`
}

// PendingOpeningsTask updates the openings that an agent stores. It returns the nonces under which it had the requested one.
var PendingOpeningsTask = host.Task[pendingOpeningsRequest, []uint64]{Name: "pending-openings", Run: func(ctx context.Context, local *host.Local, request pendingOpeningsRequest) (nonces []uint64, err error) {
	directory := local.GetGenesisDirectory()
	if err := cmp.Or(local.CheckNetwork(request.Opening.GenesisHash), local.Environment.Files.MakeDirectory(directory)); err != nil {
		return nil, err
	}
	err = statefile.RunDirectoryLocked(ctx, local.Environment.Files, directory, func() error {
		path := filepath.Join(directory, pendingOpeningsFileName)
		stored, err := statefile.ReadJSON[[]pendingOpening](path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		stored = slices.DeleteFunc(stored, func(other pendingOpening) bool {
			nonce := other.Nonce
			if other.Nonce = request.Opening.Nonce; other != request.Opening {
				return false
			}
			nonces = append(nonces, nonce)
			return slices.Contains(request.DecidedNonces, nonce)
		})
		if len(request.DecidedNonces) == 0 && !slices.Contains(nonces, request.Opening.Nonce) {
			stored = append(stored, request.Opening)
		}
		return statefile.WriteJSON(local.Environment.Files, path, stored[max(0, len(stored)-maxPendingOpenings):])
	})
	return nonces, err
}}

// updatePendingOpenings runs PendingOpeningsTask. Like a lease, it leaves out an agent that is down.
func (c *Client) updatePendingOpenings(ctx context.Context, opening chain.Payment, decidedNonces ...uint64) (earlierNonces []uint64, err error) {
	records, err := c.network.ListHosts()
	if err != nil {
		return nil, err
	}
	request := pendingOpeningsRequest{pendingOpening{c.Genesis.Hash, opening.From, opening.PublicKey.String(), opening.Nonce}, decidedNonces}
	responses, err := callHosts(ctx, c, selectLeaseHosts(records), PendingOpeningsTask, request)
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(responses...)))), err
}

// closeOtherOpenings closes those of earlierNonces under which opening is not about to be sent.
func (c *Client) closeOtherOpenings(ctx context.Context, opening chain.Payment, earlierNonces []uint64) error {
	otherNonces := collections.Filter(earlierNonces, func(nonce uint64) bool { return nonce != opening.Nonce })
	if len(otherNonces) == 0 {
		return nil
	}
	closing := map[chain.NonceKey]bool{}
	for _, nonce := range otherNonces {
		closing[chain.NonceKey{Account: opening.From, Nonce: nonce}] = true
	}
	if undecided, err := c.closeNonces(ctx, closing, closing); err != nil {
		return err
	} else if len(undecided) > 0 {
		return fmt.Errorf("an earlier opening for this key may be pending under one of the nonces %v of account %d; see `snownet status`", otherNonces, opening.From)
	}
	_, _ = c.updatePendingOpenings(ctx, opening, otherNonces...) // A record that stays only costs a repetition one more look-up.
	return nil
}
