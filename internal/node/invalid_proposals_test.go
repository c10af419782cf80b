package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/protocol/peers"
)

func TestInvalidProposalOutlastsARestartButNotAChangeOfRelease(t *testing.T) {
	network := newTestNetwork(t, 1)
	witness := network.nodes[0]
	restartWitness := func(release string) []client.InvalidProposal {
		network.stopNodes(witness)
		witness.config.Release = release
		network.startNodes(witness)
		return witness.node.GetStatus().InvalidProposals
	}
	require.Empty(t, restartWitness("first"))
	proposal := peers.InvalidProposal{Proposer: "n7", Height: 3, TimeUnixMs: 500}
	witness.node.health.invalidProposals.addProposals([]peers.InvalidProposal{proposal})
	require.Equal(t, []client.InvalidProposal{client.InvalidProposal(proposal)}, restartWitness("first"))
	require.Empty(t, restartWitness("second"))
	require.Empty(t, restartWitness("first"))
}
