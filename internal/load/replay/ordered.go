package replay

import (
	"slices"

	"rowena.example/snownet/internal/load/results"
)

// dependencyGate implements Options.Ordered. It holds a row only while an unanswered earlier row
// could change its outcome:
//
//   - A payment waits for earlier credits to its sender, unless the answered ones already fund it.
//   - A row that is expected to be rejected waits for its sender's earlier rows.
//   - A credit waits for its receiver's earlier rows that are expected to lack funds.
//
// An account's rows are sent in order. Every dependency is on an earlier row, so the earliest
// unanswered row is never held.
type dependencyGate struct {
	// available, by account, is the opening balance plus the answered credits, minus the sent debits.
	available []uint64
	// accounts has those with an unanswered row.
	accounts map[uint32]*accountRows
	send     func(*trackedRow)
}

// accountRows is one account's rows, in schedule order. Ended ones are removed from the front only.
type accountRows struct {
	unsent, debits, credits, unfunded []*trackedRow
}

func newDependencyGate(balances []uint64, send func(*trackedRow)) *dependencyGate {
	return &dependencyGate{available: slices.Clone(balances), accounts: map[uint32]*accountRows{}, send: send}
}

func (g *dependencyGate) getRows(account uint32) *accountRows {
	if g.accounts[account] == nil {
		g.accounts[account] = &accountRows{}
	}
	return g.accounts[account]
}

// addRow sends row now, or once its dependencies are answered.
func (g *dependencyGate) addRow(row *trackedRow) {
	sender := g.getRows(row.From)
	sender.unsent, sender.debits = append(sender.unsent, row), append(sender.debits, row)
	switch row.Expected.Outcome {
	case results.ExpectAccepted:
		receiver := g.getRows(row.To)
		receiver.credits = append(receiver.credits, row)
	case results.ExpectInsufficientFunds:
		sender.unfunded = append(sender.unfunded, row)
	}
	g.sendReadyRows(row.From)
}

// endRow applies the end of a row that was sent.
func (g *dependencyGate) endRow(row *trackedRow) {
	if row.Expected.Outcome == results.ExpectAccepted && row.Status == results.Accepted {
		g.available[row.To] += row.Amount
	}
	g.removeEndedRows(row.From)
	g.removeEndedRows(row.To)
	g.sendReadyRows(row.From)
	g.sendReadyRows(row.To)
	if rows := g.accounts[row.From]; rows != nil && row.Expected.Outcome == results.ExpectInsufficientFunds {
		for _, credit := range rows.credits {
			if hasEarlierRow(rows.unfunded, credit) {
				break
			}
			g.sendReadyRows(credit.From)
		}
	}
}

func (g *dependencyGate) removeEndedRows(account uint32) {
	rows := g.getRows(account)
	for _, list := range [...]*[]*trackedRow{&rows.debits, &rows.credits, &rows.unfunded} {
		for len(*list) > 0 && (*list)[0].hasEnded {
			*list = (*list)[1:]
		}
	}
	if len(rows.debits)+len(rows.credits) == 0 {
		delete(g.accounts, account)
	}
}

func (g *dependencyGate) sendReadyRows(account uint32) {
	for rows := g.accounts[account]; rows != nil && len(rows.unsent) > 0 && g.isReady(rows.unsent[0]); {
		row := rows.unsent[0]
		if rows.unsent = rows.unsent[1:]; row.Expected.Outcome == results.ExpectAccepted {
			g.available[account] -= min(row.Amount, g.available[account])
		}
		g.send(row)
	}
}

func (g *dependencyGate) isReady(row *trackedRow) bool {
	sender := g.accounts[row.From]
	if row.Expected.Outcome != results.ExpectAccepted {
		return !hasEarlierRow(sender.debits, row)
	}
	isFunded := row.Amount <= g.available[row.From] || !hasEarlierRow(sender.credits, row)
	return isFunded && !hasEarlierRow(g.accounts[row.To].unfunded, row)
}

func hasEarlierRow(rows []*trackedRow, row *trackedRow) bool {
	return len(rows) > 0 && rows[0].jobID < row.jobID
}
