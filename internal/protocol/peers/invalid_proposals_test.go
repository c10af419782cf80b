package peers_test

import (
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
		v.Peers.NoteInvalidBlock(&chain.Header{Proposer: 3, Height: height + 1, TimeMs: 500})
	}
	name := v.Peers.ListDemotions()[0].Name
	v.PassTime(2*time.Minute, 9)
	require.Empty(t, v.Peers.ListDemotions())
	require.Equal(t, []peers.InvalidProposal{{Proposer: name, Height: 3, TimeUnixMs: 500}}, v.Peers.ListInvalidProposals())
}
