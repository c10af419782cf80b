package inventory

// IsRosterSplit reports whether over a fifth of the roster is on each side of a disagreement.
func IsRosterSplit(dissenterCount, rosterSize int) bool {
	return 5*min(dissenterCount, rosterSize-dissenterCount) > rosterSize
}
