package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/message"
)

func TestStallOverAnUndecodableBlockIsADisagreement(t *testing.T) {
	s := newScript(t)
	s.engine.ReceiveMessage(s.now, s.peers["p1"].ID, append(message.BlockPrefix{}.AppendEncoded(nil), "another encoding"...))
	require.Nil(t, s.engine.GetStatus(s.now).Disagreement, "before the stall")
	s.passTime(6*time.Second, "")
	status := s.engine.GetStatus(s.now)
	require.NotNil(t, status.Disagreement)
	require.Contains(t, status.Reason, s.peers["p1"].Name+" proposed a block that is invalid here: cannot decode it")
}
