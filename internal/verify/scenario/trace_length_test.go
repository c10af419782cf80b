package scenario_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDurationDoesNotShortenATrace(t *testing.T) {
	test := newRehearsalTest(t)
	tracePath := test.writeFile("time_ms,from,to,amount\n0,1,2,5\n500,1,2,5\n")
	run := test.runScenario(t.Context(), test.writeFile("network: {nodes: 1, accounts: 100}\nconformance: false\nload: {duration: 100ms, trace: '"+tracePath+"'}"))
	require.EqualValues(t, 2, run.Replay.Accepted)
}
