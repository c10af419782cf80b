package propose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestTenureDoublesWithEachHandoverThatLeavesTheBacklog(t *testing.T) {
	b := newBackup(t, 9)
	p, proposerID := b.proposer, chain.ValidatorID(100)
	proposeFor := func(duration time.Duration, transferCount int, flags chain.BlockFlags) {
		for endAt := b.Now + duration; b.Now < endAt; b.Now += 250 * time.Millisecond {
			header := chain.Header{Proposer: proposerID, TimeMs: b.Now.Milliseconds(), Flags: flags}
			p.throughput.addBlock(&chain.Block{Header: header, Transfers: make([]chain.Transfer, transferCount)})
			require.NoError(t, b.Chain.ImportAccepted([]*chain.Block{b.BuildBlock(b.Chain.GetTip(), header)}))
			p.forwarder.NoteChanges(new(b.Chain.TakeChanges()))
		}
	}
	handOver := func() {
		p.throughput.addHandover(b.Now - p.detector.handedOverAt)
		p.detector.handedOverAt, proposerID = b.Now, proposerID+1
	}
	p.detector.ownLateness, b.Now = time.Second, time.Minute
	for _, tenure := range []time.Duration{0, 8 * time.Second, 16 * time.Second, 32 * time.Second, 32 * time.Second} {
		proposeFor(tenure-time.Second, 9000, chain.FlagBacklog)
		require.Equal(t, tenure == 0, p.isBehind(), "1 s before a tenure of %s ends", tenure)
		proposeFor(time.Second, 9000, chain.FlagBacklog)
		require.True(t, p.isBehind(), "after a tenure of %s", tenure)
		handOver()
	}
	proposeFor(b.Timing.MinTenure, 5000, chain.FlagBacklog)
	require.True(t, p.isBehind(), "its predecessors carried far more")
	handOver()
	proposeFor(2*b.Timing.MinTenure, 9000, 0)
	require.True(t, p.isBehind(), "the backlog has ended")
}
