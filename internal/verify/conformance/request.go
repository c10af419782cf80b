package conformance

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/client"
)

// The requests bypass package client, which could not send most of the invalid ones.

const maxResponseBytes = 16 << 20

// response is a node's answer. After an error of its session, it is empty.
type response struct {
	session *session
	// request is the method and the path.
	request    string
	statusCode int
	header     http.Header
	body       []byte
}

func (s *session) sendRequest(method, path, body string) response {
	answer := response{session: s, request: method + " " + path}
	if s.recordRefundable(); s.err != nil {
		return answer
	}
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, s.node.APIURL+path, strings.NewReader(body))
	if s.recordError(err); err != nil {
		return answer
	}
	request.Header.Set("Content-Type", "application/json")
	received, err := s.httpClient.Do(request)
	if s.recordError(err); err != nil {
		return answer
	}
	defer func() { _ = received.Body.Close() }() // The body has been read.
	answer.statusCode, answer.header = received.StatusCode, received.Header
	answer.body, err = io.ReadAll(io.LimitReader(received.Body, maxResponseBytes))
	s.recordError(err)
	return answer
}

func (s *session) get(pathFormat string, arguments ...any) response {
	return s.sendRequest(http.MethodGet, fmt.Sprintf(pathFormat, arguments...), "")
}

func encodeJSON(value any) string {
	encoded, _ := json.Marshal(value) // Transfers can always be encoded.
	return string(encoded)
}

// postText submits body as it is.
func (s *session) postText(body string, wait time.Duration) response {
	return s.sendRequest(http.MethodPost, "/v1/transfers?wait="+wait.String(), body)
}

func (s *session) postTransfers(transfers any, wait time.Duration) response {
	return s.postText(encodeJSON(transfers), wait)
}

// expectStatus requires statusCode. Any request may instead be refused for now, which is no answer.
func (r response) expectStatus(description string, statusCode int) {
	isTemporary := r.statusCode == http.StatusTooManyRequests || r.statusCode == http.StatusServiceUnavailable
	r.session.expect(!isTemporary || r.header.Get("Retry-After") != "", "%s got HTTP %d without Retry-After", description, r.statusCode)
	if isTemporary && r.statusCode != statusCode {
		r.session.recordError(fmt.Errorf("%s got HTTP %d: %.200s", description, r.statusCode, bytes.TrimSpace(r.body)))
	}
	r.session.expect(r.statusCode == statusCode, "%s got HTTP %d, expected %d: %.200s", description, r.statusCode, statusCode, bytes.TrimSpace(r.body))
}

// decodeDocument decodes a JSON answer, of which an object must have accepted_height.
func (r response) decodeDocument(document []byte, target any) {
	err := json.Unmarshal(document, target)
	r.session.expect(err == nil, "the answer to %s does not have the documented format: %v", r.request, err)
	r.session.expect(bytes.Contains(document, []byte(`"accepted_height":`)), "the answer to %s has no accepted_height", r.request)
}

func (r response) decodeSuccess(target any) {
	r.expectStatus(r.request, http.StatusOK)
	r.session.expect(r.header.Get("Accepted-Height") != "", "the answer to %s has no Accepted-Height header", r.request)
	r.decodeDocument(r.body, target)
}

// decodeLines decodes a successful answer with one document a line.
func decodeLines[T any](r response) (documents []T) {
	r.expectStatus(r.request, http.StatusOK)
	for line := range bytes.Lines(r.body) {
		var failure client.Error
		if json.Unmarshal(line, &failure) == nil && slices.Contains([]string{client.CodeUnavailable, client.CodeOverloaded}, failure.Code) {
			r.session.recordError(fmt.Errorf("%s ended early: %s", r.request, failure.Message))
		}
		var document T
		r.decodeDocument(line, &document)
		documents = append(documents, document)
	}
	return documents
}

// expectError requires an error with statusCode and code.
func (r response) expectError(description string, statusCode int, code string) (failure client.Error) {
	r.expectStatus(description, statusCode)
	r.decodeDocument(r.body, &failure)
	r.session.expect(failure.Code == code && failure.Message != "", "%s got the code %q and the message %q, expected %s and a message", description, failure.Code, failure.Message, code)
	return failure
}
