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
