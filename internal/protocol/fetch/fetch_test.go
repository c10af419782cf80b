package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/fetch"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/snow"
	"rowena.example/snownet/internal/protocol/step"
)

func TestNamedBlockIsFetchedUnlessTheRelayBringsIt(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		v := parttest.New(t, 9)
		fetcher, block := fetch.New(v.Context, v.Chain, v.Peers), v.BuildBlock(v.Chain.GetRoot(), chain.Header{})
		countRequests := func(duration time.Duration) (count int) {
			for endAt := v.Now + duration; v.Now < endAt; v.Now += time.Millisecond {
				fetcher.Step()
				receivers, _ := v.PopPackets(message.KindFetch)
				count += len(receivers)
			}
			return count
		}
		fetcher.NoteBranch(2, &message.Branch{FromHeight: 1, Parent: block.Parent, Stances: []snow.Stance{{Preferred: block.ID}}}, true)
		require.Zero(t, countRequests(20*time.Millisecond))
		if isRelayed {
			fetcher.ReceiveBlock(3, message.BlockPrefix{}, block)
			require.Zero(t, countRequests(5*time.Second))
		} else {
			require.InDelta(t, 5, countRequests(5*time.Second), 3, "the requests back off, and end once no peer names the block")
		}
		require.False(t, fetcher.HasMissingBlocks())
	}
}

func TestUnacknowledgedDelegateIsReplaced(t *testing.T) {
	for _, isAcknowledged := range []bool{false, true} {
		v := parttest.New(t, 300)
		fetcher := fetch.New(v.Context, v.Chain, v.Peers)
		v.PopOutput()
		fetcher.Publish(v.BuildBlock(v.Chain.GetRoot(), chain.Header{}))
		delegates := map[chain.ValidatorID]bool{}
		for _, sent := range v.PopOutput().Messages {
			reader := wire.NewReader(sent.Prefix)
			if prefix := message.ReadBlockPrefix(&reader); prefix.Stamp != 0 {
				if delegates[sent.To] = true; isAcknowledged {
					fetcher.NoteAck(message.Ack{Stamp: prefix.Stamp})
				}
			}
		}
		require.NotEmpty(t, delegates)
		v.Now += time.Second
		fetcher.Step()
		require.Equal(t, !isAcknowledged, slices.ContainsFunc(v.PopOutput().Messages, func(sent step.Message) bool { return !delegates[sent.To] }))
	}
}
