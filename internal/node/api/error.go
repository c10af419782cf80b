package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"rowena.example/snownet/client"
)

// apiError is a client.Error that huma can write.
type apiError client.Error

func (e *apiError) Error() string { return e.Message }

// GetStatus implements huma.StatusError.
func (e *apiError) GetStatus() int { return e.StatusCode }

func newError(statusCode int, code, format string, arguments ...any) *apiError {
	return &apiError{StatusCode: statusCode, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *apiError) setHeight(height uint64) *apiError {
	e.AcceptedHeight = height
	return e
}

func newMalformedError(format string, arguments ...any) *apiError {
	return newError(http.StatusBadRequest, client.CodeMalformed, format, arguments...)
}

func newUnavailableError(state State) *apiError {
	message := "the node is " + state.Health
	if state.Reason != "" {
		message += " (" + state.Reason + ")"
	}
	failure := newError(http.StatusServiceUnavailable, client.CodeUnavailable, "%s; use another node or retry later", message)
	failure.Health = state.Health
	return failure
}

// huma builds its own errors, such as those for invalid parameters, through this package variable.
func init() {
	huma.NewError = func(statusCode int, message string, causes ...error) huma.StatusError {
		message = strings.ReplaceAll(errors.Join(append([]error{errors.New(message)}, causes...)...).Error(), "\n", ": ")
		if statusCode == http.StatusRequestEntityTooLarge {
			return newError(statusCode, client.CodeTooLarge, "%s", message)
		}
		if statusCode < http.StatusInternalServerError {
			return newMalformedError("%s", message)
		}
		return newError(statusCode, client.CodeInternal, "%s", message)
	}
}

// convertError returns the answer for an error of this package or of the Backend.
// Only a confirmed node says that an account or a key is wrong, since any other may lack the blocks that make it right.
func (s *Server) convertError(err error) *apiError {
	failure := s.classifyError(err)
	if failure.Code == client.CodeUnknownAccount || failure.Code == client.CodeBadSignature || failure.Code == client.CodeKeyReplaced {
		if state := s.getCurrentState().State; !state.IsConfirmed {
			return newUnavailableError(state)
		}
	}
	return failure
}

func (s *Server) classifyError(err error) *apiError {
	if failure, ok := errors.AsType[*apiError](err); ok {
		return failure
	}
	switch {
	case errors.Is(err, ErrAccountFull):
		return new(*accountFullError)
	case errors.Is(err, ErrPoolFull):
		return new(*poolFullError)
	case errors.Is(err, ErrKeyReplaced):
		return newError(http.StatusUnprocessableEntity, client.CodeKeyReplaced, "%v, and this signature will never take effect; sign the same payment with the new key", err)
	case errors.Is(err, ErrPruned):
		return newError(http.StatusGone, client.CodePruned, "%v; no node stores it any more", err)
	case errors.Is(err, ErrUnavailable), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return newError(http.StatusServiceUnavailable, client.CodeUnavailable, "%v; use another node or retry later", err)
	}
	s.logger.Error("API request failed", "error", err)
	return newError(http.StatusInternalServerError, client.CodeInternal, "internal error; the node's log has the cause")
}

// hasOwnHeight reports whether a later block can make e wrong. Such an error gets its height with its verdict.
func (e *apiError) hasOwnHeight() bool {
	return e.Code == client.CodeNotFound || e.Code == client.CodeHeightNotReached || e.Code == client.CodeUnknownAccount || e.Code == client.CodeBadSignature
}

// completeError counts failure, and adds its Retry-After header, and the accepted height unless it has its own.
func (s *Server) completeError(failure *apiError, setHeader func(name, value string)) {
	s.counters.errorResponses.Add(1)
	if !failure.hasOwnHeight() && failure.Results == nil {
		failure.AcceptedHeight = s.getState().AcceptedHeight
	}
	if failure.isRetryable() {
		setHeader("Retry-After", strconv.Itoa(int(retryAfter.Seconds())))
	}
}

func (e *apiError) isRetryable() bool {
	return e.StatusCode == http.StatusTooManyRequests || e.StatusCode == http.StatusServiceUnavailable
}

func (e *apiError) callsRequestInvalid() bool {
	return e.StatusCode < http.StatusInternalServerError && !e.isRetryable()
}

func (s *Server) writeError(writer http.ResponseWriter, err error) {
	failure := s.convertError(err)
	s.completeError(failure, writer.Header().Set)
	writeJSON(writer, failure.StatusCode, failure)
}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	writer.Header().Set("Content-Type", jsonType)
	writer.WriteHeader(statusCode)
	// A write fails only if the client has gone, so there is no receiver for the error.
	runOnNewStack(func() { _ = json.NewEncoder(writer).Encode(value) })
}

// An overloaded node gives these answers by the thousand, so they are formatted once. Their messages need no escapes in JSON.
var poolFullError, accountFullError = newPoolFullError(ErrPoolFull), newPoolFullError(ErrAccountFull)

func newPoolFullError(cause error) *apiError {
	return newError(http.StatusTooManyRequests, client.CodePoolFull, "%v; send the transfer again later", cause)
}
