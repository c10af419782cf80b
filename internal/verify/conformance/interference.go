package conformance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
)

// interferenceError says that another client changed the balances that a check compared.
type interferenceError struct{ message string }

func (e *interferenceError) Error() string { return e.message }

// explainViolation replaces the session's violation with an interferenceError if an account outside
// its pair has paid one in it since the first reads. A lease cannot prevent that.
func (s *session) explainViolation() {
	violation, isViolation := errors.AsType[*violationError](s.err)
	if !isViolation {
		return
	}
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	api := client.New(s.node.APIURL).WithHTTPClient(s.httpClient)
	firstHeight := min(s.sender.AcceptedHeight, s.receiver.AcceptedHeight) + 1
	status, err := api.GetStatus(ctx)
	if err != nil || status.AcceptedHeight < firstHeight {
		return
	}
	for block := range api.StreamBlocks(ctx, firstHeight, status.AcceptedHeight) { // An error comes with an empty block.
		for _, transfer := range block.Transfers {
			isIncoming := slices.Contains(s.pair.accounts[:], transfer.To) && !slices.Contains(s.pair.accounts[:], transfer.From)
			if isIncoming && transfer.Amount > 0 && transfer.Status == client.StatusAccepted {
				s.err = &interferenceError{fmt.Sprintf("account %d paid %d to account %d at height %d, during the check; repeat it without such payments: %s",
					transfer.From, transfer.Amount, transfer.To, block.Height, violation.message)}
				return
			}
		}
	}
}
