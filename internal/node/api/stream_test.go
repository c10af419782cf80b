package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

type testStream struct {
	t       *testing.T
	input   *io.PipeWriter
	decoder *json.Decoder
	body    io.Reader
}

func openStream(t *testing.T, node *apitest.Node) *testStream {
	return openStreamAt(t, node.URL, node.Name)
}

func openStreamAt(t *testing.T, url, nodeName string) *testStream {
	reader, writer := io.Pipe()
	response, err := http.Post(url+"/v1/transfers/stream", "application/x-ndjson", reader)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, errors.Join(writer.Close(), response.Body.Close())) })
	stream := &testStream{t: t, input: writer, body: response.Body, decoder: json.NewDecoder(response.Body)}
	if first := stream.readEvent(); first.Node != nodeName || first.Health != client.HealthServing {
		t.Fatalf("the first event is %+v, expected a heartbeat with the node's name", first)
	}
	return stream
}

func (s *testStream) writeLines(lines ...string) {
	_, err := io.WriteString(s.input, strings.Join(lines, "\n")+"\n")
	require.NoError(s.t, err)
}

func (s *testStream) readEvent() (event client.StreamEvent) {
	require.NoError(s.t, s.decoder.Decode(&event))
	return event
}

// expectAnswers skips heartbeats, and compares the next answers' statuses by index.
func (s *testStream) expectAnswers(expected map[uint64]string) {
	s.t.Helper()
	statuses := map[uint64]string{}
	for len(statuses) < len(expected) {
		if event := s.readEvent(); event.Result != nil {
			statuses[event.Index] = listStatuses([]client.Result{*event.Result})[0]
			if (event.RetryAfterMs > 0) != (event.Result.Reason == client.CodePoolFull) {
				s.t.Errorf("%s has retry_after_ms %d", statuses[event.Index], event.RetryAfterMs)
			}
		}
	}
	if !maps.Equal(statuses, expected) {
		s.t.Fatalf("answers are %v, expected %v", statuses, expected)
	}
}

func (s *testStream) expectEnd() {
	s.t.Helper()
	var event client.StreamEvent
	err := s.decoder.Decode(&event)
	for err == nil && event.Result == nil {
		err = s.decoder.Decode(&event)
	}
	if !errors.Is(err, io.EOF) {
		s.t.Fatalf("got %+v, %v; expected the end of the stream", event, err)
	}
}

func TestStreamAnswersEachLine(t *testing.T) {
	network, node, _ := startNode(t)
	node.SetPoolCapacity(2)
	stream := openStream(t, node)
	valid := encodeJSON(t, network.Sign(1, 2, 10, 0))
	stream.writeLines(valid, "", "{", strings.Replace(valid, `"10"`, `"11"`, 1),
		encodeJSON(t, network.Sign(1, 3, 10, 0))+"\r", encodeJSON(t, network.Sign(1, 2, 10, 1)))
	stream.expectAnswers(map[uint64]string{2: "refused malformed", 3: "refused bad_signature", 5: "refused pool_full"})

	// The answers that are due still arrive after the end of the input.
	require.NoError(t, stream.input.Close())
	if event := stream.readEvent(); event.Health != client.HealthServing {
		t.Fatalf("event is %+v, expected a heartbeat", event)
	}
	network.AcceptBlock()
	stream.expectAnswers(map[uint64]string{1: "accepted", 4: "rejected nonce_conflict"})
	stream.expectEnd()
}

func TestStreamAnswerDoesNotWaitForSlowLookup(t *testing.T) {
	network, node, nodeClient := startNode(t)
	release := make(chan struct{})
	node.BeforeLookup = func(context.Context) { <-release }
	settled := network.Sign(1, 2, 10, 0)
	_, err := nodeClient.Submit(t.Context(), settled, 0)
	require.NoError(t, err)
	network.AcceptBlock()

	stream := openStream(t, node)
	stream.writeLines(encodeJSON(t, settled), encodeJSON(t, network.Sign(1, 2, 10, 1)))
	node.WaitForPending(t, 1)
	network.AcceptBlock()
	stream.expectAnswers(map[uint64]string{2: "accepted"})
	close(release)
	stream.expectAnswers(map[uint64]string{1: "accepted"})
}

func TestStreamRefusesOnlyTransfersThatCannotTakeEffect(t *testing.T) {
	network, node, _ := startNode(t)
	busyStream, idleStream := openStream(t, node), openStream(t, node)
	busyStream.writeLines(encodeJSON(t, network.Sign(1, 2, 10, 0)))
	node.WaitForPending(t, 1)
	node.SetHealth(client.HealthCatchingUp)
	busyStream.expectEnd()
	idleStream.writeLines(encodeJSON(t, network.Sign(1, 2, 10, 1)))
	idleStream.expectAnswers(map[uint64]string{1: "refused unavailable"})
	require.Equal(t, 1, node.GetStatus().PendingTransfers)
}

func TestStreamRefusesOversizedLineAndContinues(t *testing.T) {
	network, node, _ := startNode(t)
	stream := openStream(t, node)
	// The end of the second line is a valid transfer, which must not be taken for a line of its own.
	stream.writeLines(strings.Repeat("x", 16<<10), strings.Repeat(" ", 32<<10)+encodeJSON(t, network.Sign(1, 2, 10, 1)), encodeJSON(t, network.Sign(1, 2, 10, 0)))
	stream.expectAnswers(map[uint64]string{1: "refused too_large", 2: "refused too_large"})
	node.WaitForPending(t, 1)
	network.AcceptBlock()
	stream.expectAnswers(map[uint64]string{3: "accepted"})
	require.NoError(t, stream.input.Close())
	stream.expectEnd()
}
