package ledger

import "slices"

// HasGapMargin reports whether account could open a gap in a child of parent, or of l if parent is nil, even if it
// had accountMargin more gaps and all accounts had borrowed sharedMargin more.
func (l *Ledger) HasGapMargin(parent *Overlay, rules Rules, account uint32, accountMargin, sharedMargin int) bool {
	view := l.buildView(parent, rules)
	return rules.expiresGaps || view.canOpenGap(account, accountMargin, sharedMargin)
}

// An account is near its limit from largeGapCount gaps on, and all are once the shared pool has fewer than scarceGapCount left.
const largeGapCount, scarceGapCount = MaxAccountGaps / 2, MaxBorrowedGaps / 8

// IsAnyNearGapLimit reports whether IsNearGapLimit holds for some account.
func (l *Ledger) IsAnyNearGapLimit() bool {
	return len(l.ranges.gapCounts.large) > 0 || l.isSharedPoolScarce()
}

// IsNearGapLimit reports whether the next few blocks may use up the gaps of account under the default rules. It reads
// no map, so that it can filter every transfer of a block.
func (l *Ledger) IsNearGapLimit(account uint32) bool {
	return slices.Contains(l.ranges.gapCounts.large, account) || l.isSharedPoolScarce()
}

func (l *Ledger) isSharedPoolScarce() bool {
	return l.ranges.totals.borrowed > MaxBorrowedGaps-scarceGapCount
}

// GetGapCount returns the number of gaps that account has.
func (l *Ledger) GetGapCount(account uint32) int { return l.ranges.gapCounts.getCount(account) }
