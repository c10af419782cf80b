package client

import (
	"errors"
	"fmt"
	"time"
)

// The values of Error.Code, and of Result.Reason for StatusRefused.
const (
	CodeMalformed        = "malformed"          // 400
	CodeOverflow         = "overflow"           // 400
	CodeUnauthorized     = "unauthorized"       // 401
	CodeForbidden        = "forbidden"          // 403
	CodeNotFound         = "not_found"          // 404
	CodeMethodNotAllowed = "method_not_allowed" // 405
	CodeChainReplaced    = "chain_replaced"     // 409
	CodePruned           = "pruned"             // 410
	CodeTooLarge         = "too_large"          // 413
	CodeUnknownAccount   = "unknown_account"    // 422 in a transfer, 404 in a read
	CodeBadSignature     = "bad_signature"      // 422
	CodeKeyReplaced      = "key_replaced"       // 422
	CodeInvalidKey       = "invalid_key"        // 422
	CodePoolFull         = "pool_full"          // 429
	CodeOverloaded       = "overloaded"         // 429
	CodeInternal         = "internal"           // 500
	CodeUnavailable      = "unavailable"        // 503
	CodeHeightNotReached = "height_not_reached" // 503
)

// Error is a node's answer with an HTTP status of 400 or above.
type Error struct {
	// StatusCode is the HTTP status.
	StatusCode int `json:"-"`
	// RetryAfter is the value of the Retry-After header, or 0.
	RetryAfter time.Duration `json:"-"`

	Code           string   `json:"code" doc:"Stable identifier of the cause."`
	Message        string   `json:"message"`
	Index          *int     `json:"index,omitempty" doc:"Index, from 0, of the first invalid member of a batch."`
	Results        []Result `json:"results,omitempty" doc:"If the submission was valid, one result for each transfer. Those that are pending may still take effect. Without results, nothing was submitted."`
	Health         string   `json:"health,omitempty" doc:"The node's health, if that is the cause."`
	ResumeCursor   string   `json:"resume_cursor,omitempty" doc:"If a statement's cursor is of a replaced chain, the cursor at which to continue."`
	CommonHeight   uint64   `json:"common_height,omitempty" doc:"With resume_cursor, the height up to which both chains are known to be equal. Drop the transfers that you have read above it."`
	AcceptedHeight uint64   `json:"accepted_height"`
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (HTTP %d, %s)", e.Message, e.StatusCode, e.Code)
}

// Is makes errors.Is match CodeChainReplaced with ErrChainReplaced.
func (e *Error) Is(target error) bool {
	return target == ErrChainReplaced && e.Code == CodeChainReplaced
}

// HasCode reports whether err is or wraps an *Error with this code.
func HasCode(err error, code string) bool {
	apiError, ok := errors.AsType[*Error](err)
	return ok && apiError.Code == code
}
