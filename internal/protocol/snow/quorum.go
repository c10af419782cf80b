package snow

import "rowena.example/snownet/internal/chain"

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

// GetVetoSize returns a count of members that shares with every quorum more than may have forgotten their votes. It is
// never less than a quorum minus one, so that with one more member it also outnumbers the faulty releases. In a roster
// without slack it is a quorum, since a spare may vote there too.
func GetVetoSize(theta float64, rosterSize int) int {
	quorumSize := GetQuorumSize(theta, rosterSize)
	if rosterSize < MinRosterSizeWithSlack {
		return quorumSize
	}
	forgetfulCount := max(1, rosterSize/int(1/chain.ForgetfulShare))
	return max(rosterSize-quorumSize+forgetfulCount+1, quorumSize-1)
}
