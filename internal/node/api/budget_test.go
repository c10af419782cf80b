package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChecksGetHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startedAt := newCheckBudget(1), time.Now()
		for range 1000 {
			require.NoError(t, budget.runTurn(t.Context(), func() { time.Sleep(time.Millisecond) }))
		}
		require.InDelta(t, 2*time.Second, time.Since(startedAt), float64(3*checkBurst))
	})
}

func TestTurnsFollowAConnectionsRecord(t *testing.T) {
	u := &submitter{server: &Server{budget: newCheckBudget(1)}, connection: &connection{turnSize: minTurnSize}, ctx: t.Context()}
	runTurns := func(checkErr, submitErr error) int {
		for range 8 {
			waiters, failures := make([]*waiter, u.connection.turnSize), make([]error, u.connection.turnSize)
			for i := range waiters {
				waiters[i], failures[i] = &waiter{}, submitErr
			}
			waiters[0].err = checkErr
			_, err := u.runCheck(func() []*waiter { return waiters })
			require.NoError(t, err)
			u.connection.recordAdmission(failures)
		}
		return u.connection.turnSize
	}
	require.Equal(t, maxTurnSize, runTurns(nil, nil))
	require.Equal(t, minTurnSize, runTurns(newMalformedError("invalid"), nil))
	require.Equal(t, maxTurnSize, runTurns(nil, nil))
	require.Equal(t, minTurnSize, runTurns(nil, ErrPoolFull))
}
