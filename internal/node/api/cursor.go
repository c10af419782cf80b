package api

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
)

// CursorBackend is the part of a Backend that a statement's cursors need.
type CursorBackend interface {
	// ListEpochStarts returns those of the accepted chain, oldest first, or ErrUnavailable.
	ListEpochStarts() ([]ancestry.EpochStart, error)
	// HasRelease4Peer reports whether a live peer or a member of the roster was last seen on release 4, which
	// would refuse a cursor with a position. It ignores peers that have been silent for long.
	HasRelease4Peer() bool
	// MayHaveRelease4Peer is also true if the roster is unknown, or a member was last seen on release 4, however long ago.
	MayHaveRelease4Peer() bool
}

// cursor is a point between two transfers of one chain. A statement continues from it only on a chain that has the block of its
// position, and with it every transfer that the client has read. Its text form is HEIGHT-INDEX-POSITION.
//
// Without a position it is HEIGHT-INDEX, which is all that release 4 knows. With INDEX 0, that begins at a block of any chain.
type cursor struct {
	next     chain.Location
	position client.Position
}

func (c cursor) String() string { return formatCursor(c.next, c.position.String()) }

// formatCursor takes the text of the position, which all cursors of a page share.
func formatCursor(next chain.Location, positionText string) string {
	return strings.TrimSuffix(strconv.FormatUint(next.Height, 10)+"-"+strconv.Itoa(next.Index)+"-"+positionText, "-")
}

func parseCursor(text string) (parsed cursor, err error) {
	heightText, rest, _ := strings.Cut(text, "-")
	indexText, positionText, hasPosition := strings.Cut(rest, "-")
	if hasPosition {
		parsed.position, err = client.ParsePosition(positionText)
	}
	height, heightErr := strconv.ParseUint(heightText, 10, 62)
	index, indexErr := strconv.ParseUint(indexText, 10, 24)
	if errors.Join(err, heightErr, indexErr) != nil || height == 0 {
		return cursor{}, newMalformedError("after is %.140q; expected the next_cursor of a page, or HEIGHT-0 to begin at a block", text)
	}
	parsed.next = chain.Location{Height: height, Index: int(index)}
	return parsed, nil
}

// issuesPositions reports whether the cursors that follow after get a position. Every live node must accept them.
func (s *Server) issuesPositions(after cursor) bool {
	return !after.position.IsZero() || !s.backend.HasRelease4Peer()
}

// proveCursor returns a State on whose chain a statement can continue at after.
func (s *Server) proveCursor(ctx context.Context, after cursor) (State, error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	state, err := s.waitForHeight(ctx, 0)
	if err != nil || after.position.IsZero() && (after.next.Index == 0 || !s.issuesPositions(after)) {
		return state, err
	}
	starts, err := s.backend.ListEpochStarts()
	if err != nil {
		return State{}, err
	}
	if after.position.IsZero() {
		if len(starts) == 0 || starts[0].Height > after.next.Height {
			return state, nil
		}
		return State{}, newCursorError(state, after, starts[0].Parent, "the cursor does not name its chain, and a recovery or a restore may have replaced that")
	}
	proven, err := s.provePosition(ctx, after.position)
	failure, _ := errors.AsType[*apiError](err)
	switch {
	case failure == nil:
		return proven, err
	case failure.Code == client.CodeUnavailable && s.isDiscarded(ctx, after.position.Height, state):
		// The block's ID may be gone for good, so its epoch is all that can be compared.
		if findEpoch(state, starts, after.position.Height) == after.position.Epoch {
			return state, nil
		}
	case failure.Code != client.CodeChainReplaced:
		return State{}, err
	}
	// Only an epoch that follows that of the cursor shows where the two chains part.
	var common ancestry.Head
	if index := slices.IndexFunc(starts, func(start ancestry.EpochStart) bool {
		return start.Parent.Epoch == after.position.Epoch && start.Height <= after.position.Height
	}); index >= 0 {
		common = starts[index].Parent
	}
	return State{}, newCursorError(state, after, common, "a recovery or a restore has replaced the chain of the cursor")
}

func (s *Server) isDiscarded(ctx context.Context, height uint64, state State) bool {
	if height == 0 || height > state.AcceptedHeight {
		return false
	}
	_, _, err := s.backend.ReadHeader(ctx, height)
	return errors.Is(err, ErrPruned)
}

// findEpoch returns the epoch of the block at height in the chain of state.
func findEpoch(state State, starts []ancestry.EpochStart, height uint64) uint32 {
	epoch := state.Epoch
	for _, start := range slices.Backward(starts) {
		if start.Height <= height {
			return start.Epoch
		}
		epoch = start.Parent.Epoch
	}
	return epoch
}

// newCursorError refuses after, whose chain is known to equal that of state only up to common.
func newCursorError(state State, after cursor, common ancestry.Head, cause string) *apiError {
	if !state.IsConfirmed { // The replaced chain may be this node's.
		return newUnavailableError(state)
	}
	resume := cursor{next: chain.Location{Height: common.Height + 1}}
	if after.next.Height <= common.Height {
		resume.next = after.next
	}
	if common.Height > 0 {
		resume.position = client.Position{Height: common.Height, BlockID: common.BlockID.String(), Epoch: common.Epoch}
	}
	failure := newError(http.StatusConflict, client.CodeChainReplaced, "%s; drop the transfers that you have read above height %d, and continue at cursor %s", cause, common.Height, resume)
	failure.CommonHeight, failure.ResumeCursor = common.Height, resume.String()
	return failure
}
