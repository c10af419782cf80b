package api

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func newAcceptance(index, height uint64, epoch uint32) *client.StreamEvent {
	result := &client.Result{ID: chain.Payment{Nonce: index}.FormatID(chain.Hash{1}), Status: client.StatusAccepted, Height: height, AcceptedHeight: height + 1}
	return &client.StreamEvent{Index: index, Result: result, Epoch: epoch, AcceptedHeight: height + 2}
}

func TestAnswerLineEqualsItsJSONEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		event := newAcceptance(rapid.Uint64Min(1).Draw(t, "index"), rapid.Uint64Min(1).Draw(t, "height"), rapid.Uint32().Draw(t, "epoch"))
		if failure := rapid.SampledFrom([]*apiError{nil, poolFullError, accountFullError}).Draw(t, "failure"); failure != nil {
			event.Result.Status, event.Result.Height, event.Result.Reason, event.Result.Message = client.StatusRefused, 0, failure.Code, failure.Message
			event.RetryAfterMs, event.AccountOnly = streamRetryAfter.Milliseconds(), failure == accountFullError
		}
		expected, err := json.Marshal(event)
		require.NoError(t, err)
		require.True(t, isPlainAnswer(event))
		require.Equal(t, string(expected)+"\n", string(appendAnswerLine(nil, event)))
		event.Result.Unconfirmed = true
		require.False(t, isPlainAnswer(event))
	})
}

func BenchmarkAcceptanceLine(b *testing.B) {
	event := newAcceptance(123_456, 7890, 0)
	b.Run("append", func(b *testing.B) {
		for line := []byte(nil); b.Loop() && isPlainAnswer(event); {
			line = appendAnswerLine(line[:0], event)
		}
	})
	b.Run("encoding/json", func(b *testing.B) {
		for b.Loop() {
			_, _ = json.Marshal(event)
		}
	})
}
