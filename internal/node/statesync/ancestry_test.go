package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

// buildForkedChain returns a chain in the epoch of c whose transfers have the same nonces and another amount.
func buildForkedChain(c *testChain) *testChain {
	forked := &testChain{blocks: c.blocks[:1:1]}
	for _, original := range c.blocks[1:] {
		header := original.Header
		header.Parent = forked.blocks[header.Height-1].ID
		block := chain.NewBlock(header, nil, []chain.Transfer{{Payment: chain.Payment{Nonce: header.Height, Amount: 9}}})
		forked.blocks = append(forked.blocks, chain.ExecutedBlock{Block: block, Outcomes: original.Outcomes})
	}
	return forked
}

func TestLookupsIgnoreAPeerOnAForkOfTheSameEpoch(t *testing.T) {
	const expectedError = "which are not discarded"
	for name, forkedHeight := range map[string]uint64{"at the same height": 19, "without a shared height": 10} {
		t.Run(name, func(t *testing.T) {
			runOnFakeClock(t, func(t *testing.T, network *testNetwork) {
				c, key := newTestChain(19, 0), chain.NonceKey{Nonce: 3}
				node := network.addPeer(c, 15, 19)
				network.addArchive(buildForkedChain(c), interval.Range{First: 1, Last: forkedHeight})
				report, err := node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), key)
				require.Nil(t, report.Use)
				require.ErrorContains(t, err, "is on another chain")
				_, err = NewRemoteHistory(node.client).ReadBlock(t.Context(), 3)
				require.ErrorContains(t, err, expectedError)
				_, _, err = NewRemoteHistory(node.client).ReadHeader(t.Context(), 3)
				require.ErrorContains(t, err, expectedError)

				network.addPeer(c, 1, 19)
				node.client.lookupSample.Store(nil)
				report, err = node.client.FindNonceUse(t.Context(), listHeightsUpTo(14), key)
				require.NoError(t, err)
				require.Equal(t, c.blocks[3].Transfers[0].Payment, report.Use.Payment)
				block, err := NewRemoteHistory(node.client).ReadBlock(t.Context(), 3)
				require.NoError(t, err)
				require.Equal(t, c.blocks[3].ID, block.ID)
			})
		})
	}
}
