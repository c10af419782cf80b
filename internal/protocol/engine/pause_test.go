package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/wire"
	"rowena.example/snownet/internal/protocol/message"
	"rowena.example/snownet/internal/protocol/relay"
)

func TestBlockThatWaitedOutAPauseIsNotRelayed(t *testing.T) {
	for pause, expectsRelay := range map[time.Duration]bool{0: true, 5 * time.Second: false} {
		s := newScript(t)
		block, prefix := s.defineBlock("A", blockSpec{parent: "genesis"}), message.BlockPrefix{Assignment: relay.Assignment{End: 5}}
		s.now += pause
		s.engine.ReceiveBlock(s.now, s.peers["p1"].ID, prefix.AppendEncoded(nil), block)
		isRelayed := false
		for _, sent := range s.engine.Step(s.now).Messages {
			isRelayed = isRelayed || sent.Block == block
		}
		require.Equal(t, expectsRelay, isRelayed, "pause of %s", pause)
		require.Equal(t, 1, s.engine.GetStatus(s.now).UndecidedBlocks)
	}
}

func TestResumedNodeAsksForASyncOnlyIfItStaysStalled(t *testing.T) {
	s := newScript(t)
	s.now += 5 * time.Second
	require.False(t, s.engine.GetStatus(s.now).NeedsSync, "before the first step")
	s.passTime(500*time.Millisecond, "")
	require.False(t, s.engine.GetStatus(s.now).NeedsSync)
	s.passTime(5*time.Second, "")
	require.True(t, s.engine.GetStatus(s.now).NeedsSync)
}

func TestResumedNodePacesItsFetches(t *testing.T) {
	const blockCount = 8
	for pause, expectsPacing := range map[time.Duration]bool{0: false, 5 * time.Second: true} {
		s, parent, voteStates := newScript(t), "genesis", []string(nil)
		for index := range blockCount {
			name := fmt.Sprint("B", index)
			s.defineBlock(name, blockSpec{parent: parent})
			parent, voteStates = name, append(voteStates, "accepted="+name)
		}
		s.now += pause
		s.answerRound("p1 p2: " + strings.Join(voteStates, " / "))
		fetchCount := 0
		for endAt := s.now + time.Second; fetchCount == 0 && s.now < endAt; s.now += time.Millisecond {
			for _, datagram := range s.engine.Step(s.now).Datagrams {
				if kind, _ := message.ReadHeader(new(wire.NewReader(datagram.Payload))); kind == message.KindFetch {
					fetchCount++
				}
			}
		}
		require.Positive(t, fetchCount)
		require.Equal(t, expectsPacing, fetchCount < blockCount, "%d fetches at once after a pause of %s", fetchCount, pause)
	}
}
