package ledger

// HasGapMargin reports whether account could open a gap in a child of parent, or of l if parent is nil, even if it
// had accountMargin more gaps and all accounts had borrowed sharedMargin more.
func (l *Ledger) HasGapMargin(parent *Overlay, rules Rules, account uint32, accountMargin, sharedMargin int) bool {
	view := l.buildView(parent, rules)
	return rules.expiresGaps || view.canOpenGap(account, accountMargin, sharedMargin)
}

// HasGapMarginForAll is a sufficient condition for HasGapMargin of every account, with margin for both margins.
func (l *Ledger) HasGapMarginForAll(parent *Overlay, rules Rules, margin int) bool {
	count := l.buildView(parent, rules).totals.borrowed + margin
	return rules.expiresGaps || GuaranteedGaps+count < rules.MaxAccountGaps && count < rules.MaxSharedGaps
}
