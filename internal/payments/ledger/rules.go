package ledger

import "rowena.example/snownet/internal/chain"

// A gap is a maximal run of unused nonces below an account's highest used nonce. These numbers are
// consensus rules: changing one changes the outcomes of transfers. See journal/nonce-window.md.
const (
	// GuaranteedGaps is how many gaps every account may have, whatever other accounts do.
	GuaranteedGaps = 4
	// MaxAccountGaps caps the gaps of one account, so that it cannot borrow the whole pool.
	MaxAccountGaps = 1 << 14
	// MaxBorrowedGaps is the size of the pool from which accounts borrow beyond GuaranteedGaps.
	MaxBorrowedGaps = 1 << 19
	// From chain.Format1 on, an empty pool lends on. The cap of an account is then halved, and halves again with each further
	// 1/reserveDivisor of the pool. So 11/8 of the pool more can be lent, and only 26,000 accounts together can deny another its fifth gap.
	reserveDivisor = 8

	rules1AccountGaps, rules1TotalGaps = 1 << 20, 1 << 21
)

// Rules are the ledger's rules in one version.
type Rules struct {
	// Pay executes a payment that has just used its nonce. It returns chain.Accepted, or
	// chain.InsufficientFunds without having changed a balance.
	Pay func(accounts *Overlay, payment chain.Payment) chain.Outcome
	// MaxAccountGaps caps the gaps of one account, and MaxSharedGaps the gaps that all accounts
	// have borrowed before the first cap falls. A transfer that would exceed a cap waits.
	MaxAccountGaps, MaxSharedGaps int
	// expiresGaps selects version 1's behavior: MaxSharedGaps counts every gap, and no transfer
	// waits. Past a cap, the lowest gap of the account with the most gaps expires.
	expiresGaps bool
	// reserveStep is the number of gaps beyond MaxSharedGaps with which the cap of an account halves, or 0 if none is lent.
	reserveStep int
}

// ForFormat returns r as it applies to a block in format.
func (r Rules) ForFormat(format chain.FormatVersion) Rules {
	if format >= chain.Format1 {
		r.reserveStep = r.MaxSharedGaps / reserveDivisor
	}
	return r
}

// getAccountCap returns how many gaps an account may have, unless it has fewer than GuaranteedGaps, while all have borrowed borrowedCount.
func (r *Rules) getAccountCap(borrowedCount int) int {
	switch {
	case borrowedCount < r.MaxSharedGaps:
		return r.MaxAccountGaps
	case r.reserveStep == 0:
		return 0
	}
	return r.MaxAccountGaps >> (1 + (borrowedCount-r.MaxSharedGaps)/r.reserveStep)
}

// RuleTable holds the Rules of each version that a release can run.
type RuleTable map[chain.RuleVersion]Rules

// DefaultRuleTable returns a new copy of this release's rules. The entry of a released version must
// never change: to change the rules, add a version.
func DefaultRuleTable() RuleTable {
	return RuleTable{
		chain.Rules1: {Pay: payAmount, MaxAccountGaps: rules1AccountGaps, MaxSharedGaps: rules1TotalGaps, expiresGaps: true},
		chain.Rules2: {Pay: payAmount, MaxAccountGaps: MaxAccountGaps, MaxSharedGaps: MaxBorrowedGaps},
	}
}

func payAmount(accounts *Overlay, payment chain.Payment) chain.Outcome {
	if accounts.GetBalance(payment.From) < payment.Amount {
		return chain.InsufficientFunds
	}
	accounts.MoveFunds(payment.From, payment.To, payment.Amount)
	return chain.Accepted
}
