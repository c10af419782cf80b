package replay

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

func decodeEncoded[T any](tb testing.TB, value T) (decoded T) {
	encoded, err := json.Marshal(value)
	require.NoError(tb, err)
	require.NoError(tb, json.Unmarshal(encoded, &decoded))
	return decoded
}

func TestListsSurviveEncoding(t *testing.T) {
	t.Parallel()
	jobs := jobList{{}, {ID: 1, DueAt: time.Second, Transfer: chain.Transfer{Payment: chain.Payment{From: 2, To: 3, Amount: 4, Nonce: 5}, Signature: [64]byte{63: 6}}}}
	require.Equal(t, jobs, decodeEncoded(t, jobs))
	outcomes := outcomeList{{}, {
		JobID: 1, SentAt: -2, AnsweredAt: 3, Node: "n4", AttemptCount: 2, FirstNode: "n6", ResentAt: 7, Refusal: "refusal",
		Result: client.Result{ID: "id", Status: client.StatusRejected, Height: 5, Reason: client.ReasonNonceConflict, WinnerID: "winner"},
	}}
	require.Equal(t, outcomes, decodeEncoded(t, outcomes))
	require.Len(t, decodeEncoded(t, outcomeList{{Refusal: strings.Repeat("x", 1000)}})[0].Refusal, wire.MaxStringLength)
}

func TestMalformedListsAreRefused(t *testing.T) {
	t.Parallel()
	for text, expected := range map[string]string{"?": "decode base64", "/////w==": "truncated input", "AAAAAAA=": "trailing bytes"} {
		requireErrorContains(t, new(jobList).UnmarshalText([]byte(text)), expected)
		requireErrorContains(t, new(outcomeList).UnmarshalText([]byte(text)), expected)
	}
}

// BenchmarkEncodeCall encodes and decodes one full call, with the second pass that an agent's
// json.RawMessage adds on each side.
func BenchmarkEncodeCall(b *testing.B) {
	var request sessionRequest
	var response sessionResponse
	for index := range uint64(8192) {
		sent := job{ID: 1e6 + index, DueAt: time.Minute}
		sent.Transfer.From, sent.Transfer.To, sent.Transfer.Amount, sent.Transfer.Nonce = 1234, 56789, 50, index
		request.Jobs = append(request.Jobs, sent)
		response.Outcomes = append(response.Outcomes, outcome{
			JobID: sent.ID, SentAt: time.Minute, AnsweredAt: time.Minute, Node: "n1234",
			Result: client.Result{ID: chain.Hash{}.String(), Status: client.StatusAccepted, Height: 1000, AcceptedHeight: 1000},
		})
	}
	byteCount := 0
	for b.Loop() {
		byteCount = passThroughAgent(b, request) + passThroughAgent(b, response)
	}
	b.ReportMetric(float64(byteCount)/float64(len(request.Jobs)), "B/transfer")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(request.Jobs)), "ns/transfer")
}

func passThroughAgent[T any](tb testing.TB, value T) (byteCount int) {
	encoded, err := json.Marshal(value)
	require.NoError(tb, err)
	require.NoError(tb, json.Unmarshal(decodeEncoded(tb, json.RawMessage(encoded)), new(T)))
	return len(encoded)
}
