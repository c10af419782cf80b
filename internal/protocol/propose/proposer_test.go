package propose

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/step"
)

func TestProcessMarksOneChildOfAParent(t *testing.T) {
	p := New(&step.Context{Self: chain.Validator{ID: 1}, Process: 7, Parameters: new(chain.DefaultParameters())}, Parts{})
	newParent := func(height uint64, successor chain.ValidatorID, process uint64) *consensus.Node {
		header := chain.Header{Rules: chain.Rules2, Height: height, Successor: successor, SuccessorProcess: process}
		return &consensus.Node{Height: height, Block: chain.NewBlock(header, nil, nil)}
	}
	require.True(t, p.ownsChildOf(newParent(5, 1, 7)))
	require.False(t, p.ownsChildOf(newParent(5, 2, 7)), "another validator")
	require.False(t, p.ownsChildOf(newParent(5, 1, 8)), "another process")
	require.False(t, p.ownsChildOf(&consensus.Node{Height: 5}), "a parent that was restored from a snapshot")
	p.ownedHeight = 6
	require.False(t, p.ownsChildOf(newParent(5, 1, 7)), "a second child")
	require.True(t, p.ownsChildOf(newParent(6, 1, 7)))
}
