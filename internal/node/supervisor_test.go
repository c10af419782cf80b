package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/protocol/engine"
)

func TestOnlyANonMemberIsStoppedByTheErrorBound(t *testing.T) {
	d := &driver{session: &session{Node: &Node{genesis: &chain.Genesis{Parameters: chain.DefaultParameters()}}}}
	d.control.Store(&nodeconfig.Control{})
	require.NoError(t, d.checkErrorBound(engine.Status{RosterSize: 2000}))
	require.NoError(t, d.checkErrorBound(engine.Status{RosterSize: 3000, Member: true}))
	require.ErrorContains(t, d.checkErrorBound(engine.Status{RosterSize: 3000}), "error bound per network-year at 3000 validators")
}
