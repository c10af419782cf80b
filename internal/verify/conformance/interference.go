package conformance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/client"
)

// interferenceError says that another client changed the balances or nonces that a check compared.
type interferenceError struct{ message string }

func (e *interferenceError) Error() string { return e.message }

// explainViolation replaces the session's violation with an interferenceError if, since the first reads,
// another client has sent money out of its pair, or into it while comparesBalances. A lease cannot prevent
// that. The checks themselves send only the amount 0 to other accounts.
func (s *session) explainViolation(comparesBalances bool) {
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
			isFromPair, isToPair := slices.Contains(s.pair.accounts[:], transfer.From), slices.Contains(s.pair.accounts[:], transfer.To)
			changesBalance := comparesBalances && transfer.Status == client.StatusAccepted
			if transfer.Amount > 0 && isFromPair != isToPair && (isFromPair || changesBalance) {
				s.err = &interferenceError{fmt.Sprintf("account %d sent %d to account %d at height %d, during the check; repeat it without such payments: %s",
					transfer.From, transfer.Amount, transfer.To, block.Height, violation.message)}
				return
			}
		}
	}
}
