package results

import (
	"fmt"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// Status is the last answer that a transfer got.
type Status string

// Pruned means that the transfer's nonce was used earlier, and no validator has that history.
const (
	Accepted Status = "accepted"
	Rejected Status = "rejected"
	Pending  Status = "pending"
	Pruned   Status = "pruned"
)

// Kind is a transfer's role in the load.
type Kind string

const (
	// KindFree has a unique nonce, and funds that suffice in every order.
	KindFree Kind = "free"
	// KindNonceConflict shares its account and nonce with the other members of its group.
	KindNonceConflict Kind = "nonce_conflict"
	// KindOverdraft has a unique nonce, and funds that do not suffice in every order.
	KindOverdraft Kind = "overdraft"
	// KindRetry repeats the payment of an earlier row.
	KindRetry Kind = "retry"
)

// Labels are what an export calls a payment and its two customers. Each may be empty.
type Labels struct {
	PaymentID string `json:"payment_id,omitempty"`
	FromName  string `json:"from_name,omitempty"`
	ToName    string `json:"to_name,omitempty"`
}

// FormatLabels returns the labels in parentheses after a space, or "" if there are none.
func (l Labels) FormatLabels() string {
	var parts []string
	if l.PaymentID != "" {
		parts = append(parts, fmt.Sprintf("payment %q", l.PaymentID))
	}
	if l.FromName+l.ToName != "" {
		parts = append(parts, fmt.Sprintf("%q to %q", l.FromName, l.ToName))
	}
	if len(parts) == 0 {
		return ""
	}
	return " (" + strings.Join(parts, ", ") + ")"
}

// ExpectedOutcome is a row's outcome if its trace is executed one row at a time.
type ExpectedOutcome string

// ExpectUsedNonce is a retry or the loser of a conflict. Neither moves money.
const (
	ExpectAccepted          ExpectedOutcome = "accepted"
	ExpectInsufficientFunds ExpectedOutcome = "insufficient_funds"
	ExpectUsedNonce         ExpectedOutcome = "used_nonce"
)

// NonceSource says what chose the nonce of a trace's row. It is "" if unknown.
type NonceSource string

// A row with NonceFromTrace is one specific transfer, and a row with NonceFromReplay is a new payment.
const (
	NonceFromTrace  NonceSource = "trace"
	NonceFromReplay NonceSource = "replay"
)

// Expectation is zero for a generated row.
type Expectation struct {
	Outcome ExpectedOutcome
	// FromOpening and ToOpening are the balances of the row's accounts before the replay.
	FromOpening, ToOpening uint64
	NonceSource            NonceSource
}

// Row is one line of the file.
type Row struct {
	// Index counts the load's rows from 0.
	Index  uint64
	Status Status
	// Height is the height of the decision, or 0 without one.
	Height uint64
	// Latency runs from the scheduled send time to the final answer, in whole microseconds.
	// It is 0 for a Pending row.
	Latency time.Duration
	ID      string
	chain.Payment
	Reason string
	// Node is the name of the validator that gave the final answer.
	Node string
	// SentUnixMilli and AnsweredUnixMilli are on the sending host's clock, or 0 if absent.
	SentUnixMilli, AnsweredUnixMilli int64
	// Kind is "" in a file without that column.
	Kind Kind
	// Group is shared by the members of one conflict group, and is 0 outside any group.
	Group uint64
	// WinnerID names the transfer that used the nonce, if Reason is nonce_conflict.
	WinnerID string
	Labels
	Expected Expectation
	// Held is by how much an ordered replay moved the scheduled time, to wait for earlier rows.
	Held time.Duration
	// AttemptCount counts the sends, or is 0 if unknown. If there were several, FirstNode got the
	// first, and ResentUnixMilli is the time of the last.
	AttemptCount    uint64
	FirstNode       string
	ResentUnixMilli int64
	// ScheduledRowCount is the number of rows that the complete replay of a trace has, or 0 if
	// unknown. For a generated load it counts the rows planned before this one was written.
	// Unless it is 0, StartHeight is the accepted height before that replay.
	StartHeight, ScheduledRowCount uint64
	// StartPosition names the chain of StartHeight. At most one row of a replay has it.
	StartPosition client.Position
	// AbandonedUnixMilli is when the client stopped waiting for a Pending row, or 0 if unknown.
	AbandonedUnixMilli int64
}

const (
	columnRow = iota
	columnStatus
	columnHeight
	columnLatency
	columnID
	columnFrom
	columnTo
	columnAmount
	columnNonce
	columnReason
	columnNode
	columnSent
	columnAnswered
	columnKind
	columnGroup
	columnWinnerID
	columnPaymentID
	columnFromName
	columnToName
	columnExpected
	columnFromOpening
	columnToOpening
	columnHeld
	columnFirstNode
	columnAttempts
	columnResent
	columnStartHeight
	columnScheduledRows
	columnAbandoned
	columnNonceSource
	columnReference
	columnStartPosition
	columnCount
)

var columnNames = [columnCount]string{
	"row", "status", "height", "latency_ms", "id", "from", "to", "amount", "nonce", "reason", "node",
	"sent_unix_ms", "answered_unix_ms", "kind", "group", "winner_id", "payment_id", "from_name", "to_name",
	"expected", "from_opening", "to_opening", "held_ms", "first_node", "attempts", "resent_unix_ms",
	"start_height", "scheduled_rows", "abandoned_unix_ms", "nonce_source", "reference", "start_position",
}
