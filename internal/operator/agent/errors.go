package agent

import (
	"errors"
	"io"
	"net/http"
	"strings"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/credential"
)

const (
	// causeHeader has a key of causesByCode.
	causeHeader  = "Snownet-Cause"
	maxErrorSize = 4 << 10
)

// causesByCode has the errors that errors.Is still finds in the error of a remote call.
var causesByCode = map[string]error{"other-network": host.ErrOtherNetwork, "undeletable": host.ErrUndeletable, "outdated-policy": credential.ErrOutdated}

// remoteError has the message of an agent, and its cause if that is among causesByCode.
type remoteError struct {
	message string
	cause   error
}

func (e remoteError) Error() string { return e.message }

func (e remoteError) Unwrap() error { return e.cause }

// IsAnswer reports whether an agent has sent err. After any other error, the outcome of a call is unknown.
func IsAnswer(err error) bool {
	_, isRemote := errors.AsType[remoteError](err)
	return isRemote
}

func writeError(writer http.ResponseWriter, err error, statusCode int) {
	for code, cause := range causesByCode {
		if errors.Is(err, cause) {
			writer.Header().Set(causeHeader, code)
		}
	}
	http.Error(writer, err.Error(), statusCode)
}

func readError(response *http.Response) error {
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
	return remoteError{strings.TrimSpace(string(message)), causesByCode[response.Header.Get(causeHeader)]}
}
