package snow

// MinRosterSizeWithSlack is the least roster whose quorums tolerate a validator that has forgotten its votes.
const MinRosterSizeWithSlack = 4

// GetQuorumSize returns the least count that exceeds theta of rosterSize. In a roster of four or
// more it is one larger where two quorums would share only one validator, whose disk could be an old copy.
func GetQuorumSize(theta float64, rosterSize int) int {
	const roundingSlack = 1e-9 // theta*rosterSize may round to just below an integer.
	size := int(theta*float64(rosterSize)+roundingSlack) + 1
	if rosterSize >= MinRosterSizeWithSlack && 2*size-rosterSize < 2 {
		size++
	}
	return size
}
