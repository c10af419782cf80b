package engine

import (
	"testing"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/liveness"
)

// In a large roster a node earns one datagram in several seconds, and must not miss its turn.
func TestBacklogIsResentAtAFixedInterval(t *testing.T) {
	const rosterSize = 2000
	const expectedInterval = time.Second * rosterSize * transfersPerDatagram / backlogResendRate
	e := newScript(t).engine
	e.peers.spans[0].Size = rosterSize
	e.transfers.pending.Add(e.now, chain.Transfer{})
	e.now += backlogResendTimeout
	for resendCount := range uint64(20) {
		for since := e.now; e.counters.ResentTransfers == resendCount; e.resendBacklog() {
			if e.now += liveness.Interval; e.now-since > expectedInterval+liveness.Interval {
				t.Fatalf("resend %d has waited %s, expected at most %s", resendCount+1, e.now-since, expectedInterval)
			}
		}
	}
	if e.now < 19*expectedInterval {
		t.Errorf("20 resends took %s, expected an interval of %s", e.now, expectedInterval)
	}
}
