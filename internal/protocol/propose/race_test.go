package propose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/consensus"
	"rowena.example/snownet/internal/protocol/message"
)

func TestRacerWithFewTransfersLetsItsRivalsGoFirst(t *testing.T) {
	transfers := make([]chain.Transfer, 100)
	for i := range transfers {
		transfers[i].From = uint32(i)
	}
	for heldCount, expectsDelay := range map[int]bool{2: true, 30: false} {
		b := newBackup(t, 9)
		tip := b.AttachBlock(b.BuildBlock(b.Chain.GetRoot(), chain.Header{}, transfers...))
		b.proposer.NoteChanges(new(b.Chain.TakeChanges()))
		b.proposer.forwarder.ReceiveTransfers(2, &message.Transfers{Transfers: transfers[:heldCount], Ages: make([]time.Duration, heldCount)})
		require.Equal(t, expectsDelay, b.proposer.defersSmallBlock(b.Chain.GetRoot()), "a rival of the tip")
		b.Now, _ = b.proposer.getRacingTimes(tip)
		require.Equal(t, expectsDelay, b.proposer.defersSmallBlock(tip))
		b.Now += b.Peers.GetBlockInterval() / 2
		require.False(t, b.proposer.defersSmallBlock(tip), "no rival has proposed")
	}
}

func TestLargeRosterSuspendsItsRaceWhileAFifthIsMissing(t *testing.T) {
	for rosterSize, expectsSuspension := range map[int]bool{20: false, 200: true} {
		b := newBackup(t, rosterSize)
		yields := func() bool { return b.proposer.yieldsToBetterRacer(&consensus.Node{}) }
		b.PassTime(time.Second, rosterSize)
		require.False(t, yields())
		b.PassTime(time.Second, rosterSize*4/5)
		require.Equal(t, expectsSuspension, yields())
		b.PassTime(time.Second, rosterSize)
		require.Equal(t, expectsSuspension, yields())
		b.PassTime(b.Timing.SuspensionTime, rosterSize)
		require.False(t, yields())
	}
}
