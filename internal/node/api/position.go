package api

import (
	"context"
	"net/http"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
)

func (s State) getChainView() client.ChainView {
	return client.ChainView{
		Position:    client.Position{Height: s.AcceptedHeight, BlockID: s.BlockID.String(), Epoch: s.Epoch},
		Unconfirmed: client.NegatedBool(!s.IsConfirmed),
	}
}

// admitRequest returns a State that has reached minHeight, and whose chain has the block that positionText names, if any.
func (s *Server) admitRequest(ctx context.Context, minHeight uint64, positionText string) (State, error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if positionText == "" {
		return s.waitForHeight(ctx, minHeight)
	}
	position, err := client.ParsePosition(positionText)
	if err != nil {
		return State{}, newMalformedError("%v", err)
	}
	proven, err := s.provePosition(ctx, position)
	if err != nil {
		return State{}, err
	}
	state, err := s.waitForHeight(ctx, minHeight)
	if err != nil {
		return State{}, err
	}
	return state, checkEpoch(state, proven.Epoch)
}

func (s *Server) provePosition(ctx context.Context, position client.Position) (State, error) {
	// Epochs never decrease along a chain, so one that is past the position's epoch will not get that block.
	isPastEpoch := func(state State) bool { return state.Epoch > position.Epoch }
	state, err := s.waitForHeightUnless(ctx, position.Height, isPastEpoch)
	if err != nil {
		return State{}, err
	}
	var blockID chain.Hash
	if err := blockID.UnmarshalText([]byte(position.BlockID)); err != nil {
		return State{}, err
	}
	verdict := ancestry.Fork
	if position.Height < state.AcceptedHeight {
		verdict, err = s.backend.CheckAncestry(ctx, position.Height, blockID)
	} else if position.Height == state.AcceptedHeight && blockID == state.BlockID {
		verdict = ancestry.Ancestor
	}
	switch {
	case verdict == ancestry.Ancestor:
		return state, nil
	case verdict == ancestry.Unknown:
		return State{}, newError(http.StatusServiceUnavailable, client.CodeUnavailable,
			"the node cannot tell whether its chain has the block of position %s: %v; use another node or retry later", position, err)
	case !state.IsConfirmed: // The replaced chain may be this node's.
		return State{}, newUnavailableError(state)
	}
	return State{}, newError(http.StatusConflict, client.CodeChainReplaced,
		"the chain no longer has block %.16s at height %d: a recovery or a restore has replaced it, so earlier answers may be lost", position.BlockID, position.Height)
}

// checkEpoch fails if the node has changed to another epoch than that in which it admitted a request.
// Only such a change can replace the block of the request's position.
func checkEpoch(state State, admittedEpoch uint32) error {
	if state.Epoch != admittedEpoch {
		return newError(http.StatusServiceUnavailable, client.CodeUnavailable,
			"the node went from epoch %d to epoch %d during the request; repeat the request", admittedEpoch, state.Epoch)
	}
	return nil
}

// getChainView returns the view for answers that the request got before state was read.
func (u *submitter) getChainView(state State) client.ChainView {
	state.IsConfirmed = state.IsConfirmed && state.Epoch == u.epoch
	return state.getChainView()
}
