package replay

import (
	"fmt"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
)

// This file checks the answers against each other. Package audit checks them against the chain.

// expectedReasons has the only rejection that each kind of generated row may get.
var expectedReasons = map[results.Kind]string{
	results.KindNonceConflict: client.ReasonNonceConflict,
	results.KindOverdraft:     client.ReasonInsufficientFunds,
}

// checkAnswer checks one row's answer, alone and against its group's earlier answers.
func (t *tracker) checkAnswer(row *trackedRow) {
	if expectedID := row.FormatID(t.genesisHash); row.ID != expectedID {
		t.recordViolation(row, "%s answered with ID %s, expected %s", row.Node, row.ID, expectedID)
	}
	if t.isGenerated && row.Status == results.Rejected && row.Reason != expectedReasons[row.Kind] {
		t.recordUnexpected(row, fmt.Sprintf("a transfer of kind %s was rejected with %s by %s", row.Kind, row.Reason, row.Node))
	}
	group, winner := row.group, row.group.winner
	if row.WinnerID != "" {
		group.namedWinnerID = row.WinnerID
		winner, _, err := chain.ParseID(row.WinnerID, t.genesisHash)
		if t.isGenerated && err == nil && winner != group.first.Payment && !group.rivals[winner] {
			t.foreignWinners[winner] = true
		}
	}
	usesSharedNonce := row.Reason == client.ReasonInsufficientFunds && row.Kind == results.KindNonceConflict
	switch {
	case row.Status != results.Accepted && !usesSharedNonce:
	case winner == nil:
		group.winner = row
	case winner.Nonce != row.Nonce:
		t.recordUnexpected(row, fmt.Sprintf("it was accepted at height %d on %s, and so was the other side of its overdraft, row %d", row.Height, row.Node, winner.Index))
	case winner.Payment != row.Payment:
		t.recordViolation(row, "it won at height %d on %s, and so did its rival, row %d, at height %d on %s",
			row.Height, row.Node, winner.Index, winner.Height, winner.Node)
	case winner.Status != row.Status || winner.Height != row.Height:
		t.recordViolation(row, "it is %s at height %d on %s, but the same transfer, row %d, is %s at height %d on %s",
			row.Status, row.Height, row.Node, winner.Index, winner.Status, winner.Height, winner.Node)
	}
}

// checkGroup checks a group whose rows have all ended.
func (t *tracker) checkGroup(group *rowGroup) {
	switch winner := group.winner; {
	case winner != nil && group.namedWinnerID != "" && group.namedWinnerID != winner.ID && group.kind != results.KindOverdraft:
		t.recordViolation(winner, "it won on %s, but a rejection names %s as the winner of its nonce", winner.Node, group.namedWinnerID)
	case winner == nil && t.isGenerated && group.id != 0 && !group.hasUnknownResult:
		t.recordUnexpected(group.first, fmt.Sprintf("conflict group %d has no winner", group.id))
	}
}

// hasLostNonce reports whether a transfer from outside the trace took the nonce of a group whose rows
// have all ended. Only a group's first row can be expected to use it.
func (t *tracker) hasLostNonce(group *rowGroup) bool {
	first := group.first
	usesNonce := first.Expected.Outcome == results.ExpectAccepted || first.Expected.Outcome == results.ExpectInsufficientFunds
	if !usesNonce || first.Reason != client.ReasonNonceConflict && first.Reason != client.ReasonNonceExpired {
		return false
	} else if winner, _, err := chain.ParseID(first.WinnerID, t.genesisHash); err == nil {
		// In a resumed run, a later row may have won that is not in flight yet.
		return !group.rivals[winner] && (!t.isResumed || winner.Reference != t.reference)
	}
	return group.winner == nil
}
