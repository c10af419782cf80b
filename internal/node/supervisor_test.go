package node

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/protocol/engine"
)

func TestOnlyANonMemberIsStoppedByTheErrorBound(t *testing.T) {
	s := &supervisor{genesis: &chain.Genesis{Parameters: chain.DefaultParameters()}, control: new(atomic.Pointer[nodeconfig.Control])}
	s.control.Store(&nodeconfig.Control{})
	require.NoError(t, s.checkErrorBound(engine.Status{RosterSize: 2000}))
	require.NoError(t, s.checkErrorBound(engine.Status{RosterSize: 15000, Member: true}))
	require.ErrorContains(t, s.checkErrorBound(engine.Status{RosterSize: 15000}), "error bound per network-year at 15000 validators")
}
