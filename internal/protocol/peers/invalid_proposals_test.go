package peers_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/peers"
)

func TestInvalidProposalOutlastsItsDemotion(t *testing.T) {
	v := parttest.New(t, 9)
	for height := range uint64(3) {
		v.Peers.NoteInvalidBlock(&chain.Header{Proposer: 3, Height: height + 1, TimeMs: 498 + int64(height)})
	}
	name := v.Peers.ListDemotions()[0].Name
	v.PassTime(2*time.Minute, 9)
	require.Empty(t, v.Peers.ListDemotions())
	require.Equal(t, []peers.InvalidProposal{{Proposer: name, Height: 3, TimeUnixMs: 500, FirstTimeUnixMs: 498}}, v.Peers.ListInvalidProposals())
}

func TestDisplacedInvalidProposalLeavesItsTime(t *testing.T) {
	var proposals []peers.InvalidProposal
	for timeMs := range int64(17) {
		proposals = peers.AppendInvalidProposal(proposals, peers.InvalidProposal{Proposer: fmt.Sprint(timeMs), TimeUnixMs: 100 + timeMs, FirstTimeUnixMs: 100 + timeMs})
	}
	require.Len(t, proposals, 16)
	require.Equal(t, peers.InvalidProposal{Proposer: "16", TimeUnixMs: 116, FirstTimeUnixMs: 100}, proposals[15])
}
