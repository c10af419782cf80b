package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/mempool"
	"rowena.example/snownet/internal/protocol/proposer"
	"rowena.example/snownet/internal/protocol/step"
)

// The path is that of a transfer which has just missed a block of a loaded network, when the proposer, its first backup,
// the collector and the entry validator fail together. Every hop is between the most distant sites.
func TestFailoverPathFitsInThePromisedLatency(t *testing.T) {
	timing, parameters := step.DefaultTiming(), chain.DefaultParameters()
	roundTrip := roundTripMs[0][siteCount-1] * time.Millisecond
	ackTimeout := roundTrip*5/4 + timing.TimeoutMargin

	ageAtFailure := timing.EntryInterval + timing.VerdictBatchInterval + roundTrip/2 + timing.LoadedBlockInterval
	detectionTime := timing.ProbeInterval + ackTimeout + 3*timing.MaxLateness/2
	takeoverTime := ackTimeout + timing.BackupStep + timing.MaxSealWait
	gap := detectionTime + takeoverTime
	decisionTime := proposer.GetTargetDecisionTime(&parameters) + timing.DeepRelayTime + 2*roundTrip // The first block needs a ballot of votes.
	t.Logf("age %s, detection %s, takeover %s, decision %s", ageAtFailure, detectionTime, takeoverTime, decisionTime)

	require.Less(t, ageAtFailure+gap+decisionTime, promisedLatency)
	require.Less(t, ageAtFailure+gap+timing.LoadedBlockInterval, mempool.OverdueAge, "the backlog is overdue before the backup's second block")
	require.Less(t, gap, timing.MaxTakeoverTime, "holders take the gap for a loss")
	require.Less(t, takeoverTime+decisionTime, timing.FenceTime, "the fence ends before the backup's first block is decided")

	routeTime := timing.EntryInterval + timing.VerdictBatchInterval + roundTrip/2
	require.Less(t, superviseInterval+silenceTimeout+clientCheckInterval+routeTime, gap, "a client's resend misses the backup's first block")
	require.Less(t, 3*timing.LoadedBlockInterval/2+2*timing.CollectorInterval+ackTimeout+routeTime, gap, "a failed collector's transfers miss that block")
	require.Less(t, maxDeferredAge+routeTime+timing.LoadedBlockInterval+proposer.GetTargetDecisionTime(&parameters), promisedLatency, "a client's deferred resend is late")
}
