// Package finding defines what every checker reports: a Verdict, and a Finding that says which check
// found what, when and where.
package finding

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Verdict is the result of a check. The zero value is Unchecked, so a check passes only if code
// that saw the evidence says so.
type Verdict uint8

const (
	// Unchecked means that the check's conditions never arose, or that evidence was unavailable.
	Unchecked Verdict = iota
	// Pass means that there was evidence, and that none of it contradicts the check.
	Pass
	// Fail means that there was at least one violation.
	Fail
)

var verdictNames = []string{Unchecked: "unchecked", Pass: "pass", Fail: "fail"}

func (v Verdict) String() string { return verdictNames[v] }

// MarshalText returns "unchecked", "pass" or "fail".
func (v Verdict) MarshalText() ([]byte, error) { return []byte(v.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (v *Verdict) UnmarshalText(text []byte) error {
	index := slices.Index(verdictNames, string(text))
	if index < 0 {
		return fmt.Errorf("verdict is %.20q, expected one of %s", text, strings.Join(verdictNames, ", "))
	}
	*v = Verdict(index)
	return nil
}

// Combine returns Fail if any verdict is Fail, Pass if there are some and all are Pass, and
// otherwise Unchecked.
func Combine(verdicts ...Verdict) Verdict {
	switch {
	case slices.Contains(verdicts, Fail):
		return Fail
	case len(verdicts) == 0 || slices.Contains(verdicts, Unchecked):
		return Unchecked
	}
	return Pass
}

// Location says when and where something was found. A zero field is unknown or does not apply.
type Location struct {
	// Time is when the evidence arose, or else when it was found.
	Time   time.Time `json:"time,omitzero"`
	Node   string    `json:"node,omitempty"`
	Height uint64    `json:"height,omitempty"`
	// Row is the value of the column "row" in a results file.
	Row *uint64 `json:"row,omitempty"`
	// Log is the path of the saved log of Node, relative to the report.
	Log string `json:"log,omitempty"`
	// Phase is the phase of a rehearsal that the finding is about, if that does not follow from Time.
	Phase string `json:"phase,omitempty"`
}

// Finding is one violation, with the Verdict Fail, or one piece of missing evidence.
type Finding struct {
	// Check is the stable name of the check, such as "latency_limit".
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Message string  `json:"message"`
	Location
}

// New returns a Finding with a formatted message. A zero location.Time becomes the current time.
func New(check string, verdict Verdict, location Location, format string, arguments ...any) Finding {
	if location.Time.IsZero() {
		location.Time = time.Now()
	}
	location.Time = location.Time.UTC().Truncate(time.Millisecond)
	return Finding{Check: check, Verdict: verdict, Message: fmt.Sprintf(format, arguments...), Location: location}
}

// String returns the message, followed by the check and the time.
func (f Finding) String() string {
	if f.Time.IsZero() {
		return fmt.Sprintf("%s [%s]", f.Message, f.Check)
	}
	return fmt.Sprintf("%s [%s at %s]", f.Message, f.Check, f.Time.Format("15:04:05.000 MST"))
}
