package reconcile

import (
	"fmt"
	"strings"

	"rowena.example/snownet/internal/load/results"
)

const (
	// A Report lists up to maxListedCount differences of each kind, and its text maxPrintedCount.
	maxListedCount  = 100_000
	maxPrintedCount = 20
	// outcomeAbsent is the actual outcome of a payment that has not used its nonce in any block.
	outcomeAbsent = "absent"
)

// Kind says what a Difference compares.
type Kind string

// KindBalance is expected from the results, and KindClosingBalance from Options.BalancesPath.
const (
	KindOutcome        Kind = "outcome"
	KindBalance        Kind = "balance"
	KindClosingBalance Kind = "closing_balance"
)

// Difference is one outcome or one balance in which the chain differs from the expectation.
type Difference struct {
	Kind Kind `json:"kind"`
	// Expected and Actual are outcomes, or balances in minor units.
	Expected string `json:"expected"`
	Actual   string `json:"actual"`
	// Account is the balance's, or the payment's sender.
	Account uint32 `json:"account"`
	Name    string `json:"name,omitempty"`
	// Height is the outcome's, or that of the first of the account's OtherTransferCount transfers,
	// which are in no results file.
	Height             uint64 `json:"height,omitempty"`
	OtherTransferCount uint64 `json:"other_transfers,omitempty"`

	File string  `json:"file,omitempty"`
	Row  *uint64 `json:"row,omitempty"`
	ID   string  `json:"id,omitempty"`
	results.Labels
}

func (d Difference) String() string {
	if d.Kind == KindOutcome {
		text := fmt.Sprintf("%s row %d%s: expected %s, but on the chain it is %s", d.File, *d.Row, d.FormatLabels(), d.Expected, d.Actual)
		if d.Height > 0 {
			text += fmt.Sprintf(" at height %d", d.Height)
		}
		return text
	}
	text := fmt.Sprint("account ", d.Account)
	if d.Name != "" {
		text += fmt.Sprintf(" (%q)", d.Name)
	}
	text += fmt.Sprintf(": expected the %s %s, but the chain has %s", strings.ReplaceAll(string(d.Kind), "_", " "), d.Expected, d.Actual)
	if d.OtherTransferCount > 0 {
		text += fmt.Sprintf("; transfers that are in no results file: %d, from height %d on", d.OtherTransferCount, d.Height)
	}
	return text
}

// Report is the result of Run.
type Report struct {
	// Height is the height of the comparison, and LastAnswerHeight the greatest in the results.
	Height           uint64 `json:"height"`
	LastAnswerHeight uint64 `json:"last_answer_height"`
	RowCount         uint64 `json:"rows"`
	AccountCount     int    `json:"accounts"`
	// DifferenceCount also counts those that Differences omits.
	DifferenceCount uint64       `json:"difference_count"`
	Differences     []Difference `json:"differences,omitempty"`
	// MissingEvidence names each results file that lacks rows of its trace, or may lack some, and the rows that cannot be judged.
	MissingEvidence []string `json:"missing_evidence,omitempty"`

	countByKind map[Kind]int
}

func (r *Report) addDifference(difference Difference) {
	if r.countByKind == nil {
		r.countByKind = map[Kind]int{}
	}
	r.DifferenceCount++
	if r.countByKind[difference.Kind]++; r.countByKind[difference.Kind] <= maxListedCount {
		r.Differences = append(r.Differences, difference)
	}
}

// Format returns the report as lines of text.
func (r *Report) Format() string {
	var text strings.Builder
	printedCounts, hasLaterTransfers := map[Kind]int{}, false
	for _, difference := range r.Differences {
		hasLaterTransfers = hasLaterTransfers || difference.OtherTransferCount > 0 && difference.Height > r.LastAnswerHeight
		if printedCounts[difference.Kind]++; printedCounts[difference.Kind] <= maxPrintedCount {
			fmt.Fprintln(&text, difference)
		} else if printedCounts[difference.Kind] == maxPrintedCount+1 {
			fmt.Fprintf(&text, "and %d more of this kind; see --json\n", r.countByKind[difference.Kind]-maxPrintedCount)
		}
	}
	if hasLaterTransfers && r.LastAnswerHeight > 0 { // --height 0 means the accepted height.
		fmt.Fprintf(&text, "the chain has later transfers; to leave them out, pass --height %d, or add their --results\n", r.LastAnswerHeight)
	}
	for _, missing := range r.MissingEvidence {
		fmt.Fprintln(&text, "not checked:", missing)
	}
	fmt.Fprintf(&text, "reconcile: %d differences in %d rows and %d accounts, at height %d\n", r.DifferenceCount, r.RowCount, r.AccountCount, r.Height)
	return text.String()
}
