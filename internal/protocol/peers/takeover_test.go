package peers_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/peers"
)

func TestNoticeMovesEachBackupUpByOne(t *testing.T) {
	const rosterSize = 30
	for incumbent := range chain.ValidatorID(rosterSize - 1) {
		v := parttest.NewWithID(t, rosterSize, rosterSize)
		require.NoError(t, v.Chain.ImportAccepted([]*chain.Block{v.BuildBlock(v.Chain.GetRoot(), chain.Header{Successor: incumbent + 1})}))
		v.Peers.Refresh()
		backups := v.Peers.GetRoles().Backups
		v.Peers.Demote(incumbent+1, peers.Silent, 1)
		v.Peers.Refresh()
		require.Equal(t, backups[:1], v.Peers.GetRoles().Proposers, "the first backup has not taken the role")
		require.Equal(t, backups[1:], v.Peers.GetRoles().Backups[:len(backups)-1])
	}
}
