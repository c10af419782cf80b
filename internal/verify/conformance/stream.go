package conformance

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"rowena.example/snownet/client"
)

var streamChecks = []check{
	{"transfer_stream", "The transfer stream answers each line once, and survives an invalid one", true, checkTransferStream},
}

// streamTransfers sends body as a whole transfer stream, and returns the results in its order.
func (s *session) streamTransfers(body string, lineCount int) []client.Result {
	results := make([]client.Result, lineCount)
	streamEvents := decodeLines[client.StreamEvent](s.sendRequest(http.MethodPost, "/v1/transfers/stream", body))
	s.expect(len(streamEvents) > 0 && streamEvents[0].Node == s.node.Name, "the transfer stream does not begin with a heartbeat that names %s", s.node.Name)
	for _, event := range streamEvents {
		if event.Result == nil {
			continue
		}
		isExpected := event.Index >= 1 && event.Index <= uint64(lineCount) && results[event.Index-1].Status == ""
		if s.expect(isExpected, "a stream of %d transfers got an answer with index %d, which is out of range or repeated", lineCount, event.Index); isExpected {
			results[event.Index-1] = *event.Result
		}
		if event.RetryAfterMs > 0 || event.Result.Reason == client.CodeUnavailable {
			s.recordError(fmt.Errorf("the stream refused a transfer for now: %s", event.Result.Message))
		}
	}
	if slices.ContainsFunc(results, func(result client.Result) bool { return result.Status == "" }) {
		s.recordError(errors.New("the transfer stream ended before every line was answered"))
	}
	return results
}

func checkTransferStream(s *session) {
	paid, overdraft := s.newPayment(2), s.newPayment(s.sender.Balance+1)
	unknown := paid
	unknown.To = uint32(s.genesis.GetMaxAccountCount())
	lines := []string{"", "{", encodeJSON(s.signPayment(paid)), "", encodeJSON(s.signPayment(unknown)), encodeJSON(s.signPayment(overdraft))}
	results := s.streamTransfers(strings.Join(lines, "\n")+"\n", 4)
	s.expectOutcome("a malformed line of a stream", results[0], client.StatusRefused, client.CodeMalformed)
	s.expectAccepted("a transfer after a malformed line", results[1])
	s.recordResult(paid, results[1])
	s.expectOutcome("a transfer to an unknown account in a stream", results[2], client.StatusRefused, client.CodeUnknownAccount)
	s.expectOverdraft("an overdraft in a stream", results[3])
	s.recordResult(overdraft, results[3])

	rival := paid
	rival.Amount++
	repeated := s.streamTransfers(encodeJSON(s.signPayment(paid))+"\n"+encodeJSON(s.signPayment(rival))+"\n", 2)
	s.expectSameOutcome("a repeated transfer in a stream", repeated[0], results[1])
	s.expectConflict("a transfer with a used nonce in a stream", repeated[1], results[1])
	s.expectMoved("a stream with one payment of 2", 2)
}
