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
// Under the operator's own rule version, which may charge any fee, no outcome is known in advance. A row then waits for
// all earlier rows from or to its sender, and for those from its receiver. Every row also pays the account that collects the
// fees. So a row that may spend them, or that feeSearch needs, is a barrier: it follows all earlier rows, and precedes all later ones.
//
// An account's rows are sent in order. Every dependency is on an earlier row, so the earliest
// unanswered row is never held.
type dependencyGate struct {
	// available, by account, is the opening balance plus the answered credits, minus the sent debits.
	available []uint64
	// accounts has those with an unanswered row.
	accounts map[uint32]*accountRows
	// hasOwnRules never changes back to false.
	hasOwnRules func() bool
	send        func(*trackedRow)
	// rows has all rows from the earliest unanswered one, and barriers those of them for which isBarrier holds.
	rows, barriers []*trackedRow
	fees           *feeSearch
	// hasSpentMore has the accounts that have paid a row which the trace's own amounts do not fund.
	hasSpentMore map[uint32]bool
}

// accountRows is one account's rows, in schedule order. Ended ones are removed from the front only.
type accountRows struct {
	// credits are those of incoming that are expected to be accepted, and unfunded those of debits that are expected to lack funds.
	unsent, debits, incoming, credits, unfunded []*trackedRow
}

func newDependencyGate(balances []uint64, hasOwnRules func() bool, fees *feeSearch, send func(*trackedRow)) *dependencyGate {
	return &dependencyGate{available: slices.Clone(balances), accounts: map[uint32]*accountRows{}, hasOwnRules: hasOwnRules, fees: fees, send: send, hasSpentMore: map[uint32]bool{}}
}

func (g *dependencyGate) getRows(account uint32) *accountRows {
	if g.accounts[account] == nil {
		g.accounts[account] = &accountRows{}
	}
	return g.accounts[account]
}

// addRow sends row now, or once its dependencies are answered.
func (g *dependencyGate) addRow(row *trackedRow) {
	sender, receiver := g.getRows(row.From), g.getRows(row.To)
	sender.unsent, sender.debits, receiver.incoming = append(sender.unsent, row), append(sender.debits, row), append(receiver.incoming, row)
	switch row.Expected.Outcome {
	case results.ExpectAccepted:
		receiver.credits = append(receiver.credits, row)
	case results.ExpectInsufficientFunds:
		sender.unfunded = append(sender.unfunded, row)
	}
	if g.rows = append(g.rows, row); g.isBarrier(row) {
		g.barriers = append(g.barriers, row)
	}
	g.sendReadyRows(row.From)
}

// endRow applies the end of a row that was sent.
func (g *dependencyGate) endRow(row *trackedRow) {
	if row.Expected.Outcome == results.ExpectAccepted && row.Status == results.Accepted {
		g.available[row.To] += row.Amount
	}
	wasBarrier := g.hasOwnRules() && g.isBarrier(row)
	hasChanged := g.fees.addRow(row, wasBarrier && g.rows[0] == row)
	if row.Expected.Outcome == results.ExpectInsufficientFunds && row.Status == results.Accepted && !g.hasSpentMore[row.From] && g.hasOwnRules() {
		g.hasSpentMore[row.From], hasChanged = true, true
	}
	if hasChanged {
		g.barriers = slices.DeleteFunc(slices.Clone(g.rows), func(other *trackedRow) bool { return !g.isBarrier(other) })
	}
	g.rows, g.barriers = skipEndedRows(g.rows), skipEndedRows(g.barriers)
	g.removeEndedRows(row.From)
	g.removeEndedRows(row.To)
	g.sendReadyRows(row.From)
	g.sendReadyRows(row.To)
	if rows := g.accounts[row.From]; rows != nil && g.hasOwnRules() {
		g.sendRowsBefore(rows.incoming, rows.debits)
	} else if rows != nil && row.Expected.Outcome == results.ExpectInsufficientFunds {
		g.sendRowsBefore(rows.credits, rows.unfunded)
	}
	if wasBarrier {
		g.sendRowsBefore(g.rows, g.barriers)
	} else if len(g.rows) > 0 {
		g.sendReadyRows(g.rows[0].From)
	}
}

func (g *dependencyGate) isBarrier(row *trackedRow) bool {
	return row.Expected.Outcome == results.ExpectInsufficientFunds || g.hasSpentMore[row.From] || g.fees.mustRunAlone(row)
}

// sendRowsBefore sends the ready rows of the senders of rows, up to the first of blockers.
func (g *dependencyGate) sendRowsBefore(rows, blockers []*trackedRow) {
	for _, row := range rows {
		if hasEarlierRow(blockers, row) {
			return
		}
		g.sendReadyRows(row.From)
	}
}

func skipEndedRows(rows []*trackedRow) []*trackedRow {
	for len(rows) > 0 && rows[0].hasEnded {
		rows = rows[1:]
	}
	return rows
}

func (g *dependencyGate) removeEndedRows(account uint32) {
	rows := g.getRows(account)
	for _, list := range [...]*[]*trackedRow{&rows.debits, &rows.incoming, &rows.credits, &rows.unfunded} {
		*list = skipEndedRows(*list)
	}
	if len(rows.debits)+len(rows.incoming) == 0 {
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
	if g.hasOwnRules() {
		return !hasEarlierRow(sender.debits, row) && !hasEarlierRow(sender.incoming, row) && !hasEarlierRow(g.accounts[row.To].debits, row) &&
			!hasEarlierRow(g.barriers, row) && (!g.isBarrier(row) || !hasEarlierRow(g.rows, row))
	} else if row.Expected.Outcome != results.ExpectAccepted {
		return !hasEarlierRow(sender.debits, row)
	}
	isFunded := row.Amount <= g.available[row.From] || !hasEarlierRow(sender.credits, row)
	return isFunded && !hasEarlierRow(g.accounts[row.To].unfunded, row)
}

func hasEarlierRow(rows []*trackedRow, row *trackedRow) bool {
	return len(rows) > 0 && rows[0].jobID < row.jobID
}
