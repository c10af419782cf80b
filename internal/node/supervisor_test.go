package node

import (
	"sync/atomic"
	"testing"
	"time"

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

func TestResumedEngineGetsTheStartTimeoutBeforeASync(t *testing.T) {
	s := &supervisor{health: new(healthMonitor), unreadySince: time.Now().Add(-time.Hour)}
	status := engine.Status{Member: true, DurableHeight: 1}
	s.noteReadiness(false)
	require.True(t, s.mayNeedSync(status))
	s.noteReadiness(true)
	resumedAt := time.Now()
	s.noteReadiness(false)
	require.False(t, s.unreadySince.Before(resumedAt))
}
