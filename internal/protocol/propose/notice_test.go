package propose

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
)

func TestOwnUnrelayedBlocksDoNotOutdateANotice(t *testing.T) {
	for _, canRelay := range []bool{true, false} {
		b := newBackup(t, 9)
		for range 3 {
			block := b.BuildBlock(b.Chain.GetTip(), chain.Header{Proposer: b.Self.ID})
			if b.AttachBlock(block); !canRelay {
				b.proposer.fetcher.Publish(block)
			}
			b.Now += time.Second
			b.proposer.fetcher.Step()
		}
		b.proposer.ReceiveNotice(&chain.Header{Flags: chain.FlagNotice | chain.FlagSilent, Successor: b.incumbent})
		_, isDemoted := b.Peers.FindDemotion(b.incumbent)
		require.Equal(t, !canRelay, isDemoted)
	}
}

func TestNoticeHasTheSameEffectBeforeAndAfterTheBlocksThatOutdateIt(t *testing.T) {
	for blockCount, isFenced := range map[int]bool{3: true, 4: false} {
		for earlierCount := range blockCount + 1 {
			b := newBackup(t, 9)
			attachBlocks := func(count int) {
				for range count {
					b.AttachBlock(b.BuildBlock(b.Chain.GetTip(), chain.Header{Proposer: b.incumbent, Successor: b.incumbent}))
					b.proposer.NoteChanges(new(b.Chain.TakeChanges()))
				}
			}
			attachBlocks(earlierCount)
			b.proposer.ReceiveNotice(&chain.Header{Flags: chain.FlagNotice | chain.FlagUnresponsive, Successor: b.incumbent})
			attachBlocks(blockCount - earlierCount)
			b.Peers.Refresh()
			require.Equal(t, isFenced, b.Peers.GetID(b.Peers.GetRoles().Proposers[0]) != b.incumbent, "%d of %d blocks preceded the notice", earlierCount, blockCount)
		}
	}
}

func TestRefutedNoticeExcusesLatenessForAWhile(t *testing.T) {
	b := newBackup(t, 3)
	b.proposer.NoteRefutedNotice()
	b.verifyBlock(0)
	b.proposer.ReceiveNotice(&chain.Header{Height: 1, Flags: chain.FlagNotice | chain.FlagSilent, Successor: b.incumbent})
	require.False(t, b.runProbes(b.Timing.FenceTime, loseAllProbes), "demoted despite the refuted notice")
	require.True(t, b.runProbes(2*b.Timing.FenceTime, loseAllProbes))
}

func TestSlowAcknowledgementsOfOthersDoNotDelayTheNoticeForSilence(t *testing.T) {
	b := newBackup(t, 3)
	for range 200 {
		b.Peers.NoteRoundTrip(50*time.Millisecond, false)
	}
	header := chain.Header{Proposer: b.incumbent, Successor: b.incumbent, Process: 1, SuccessorProcess: 1}
	b.AttachBlock(b.BuildBlock(b.Chain.GetTip(), header))
	header.Flags = chain.FlagOwned
	b.AttachBlock(b.BuildBlock(b.Chain.GetTip(), header, buildTransfers(2000)...))
	b.Peers.NoteAck(b.Self.ID, b.Now-200*time.Millisecond, false)
	require.True(t, b.runProbes(400*time.Millisecond, loseAllProbes), "the notice is late")
}
