package snow

import "math"

// Evidence is an e-value: a product of factors that each have a mean of at most 1 if fewer than a
// quorum back the claim. By Ville's inequality it ever reaches 1/ε with probability at most ε,
// however often it is looked at.

// weights fix the factors of one e-value. A sampled validator that is not known to back the claim
// multiplies it by dissent, and a peer without a tally by absence.
type weights struct{ dissent, absence float64 }

// mixture is averaged over, so that one test suits a unanimous network, one with late peers, and
// one with some dissent or loss.
var mixture = [...]weights{{0.01, 0.05}, {0.03, 0.3}, {0.2, 0.15}}

// logFactors holds the logarithm of one factor, or of a product, for each entry of mixture.
type logFactors [len(mixture)]float64

func (f *logFactors) multiply(other logFactors) {
	for i := range f {
		f[i] += other[i]
	}
}

// reaches reports whether the mean of the e-values is at least 1/epsilon. It looks only at the largest.
func (f logFactors) reaches(epsilon float64) bool {
	return max(f[0], f[1], f[2]) >= math.Log(float64(len(mixture))/epsilon)
}

// hedge returns ln(floor + (1-floor)·e^logValue). It keeps a mean of at most 1, and is at least ln(floor).
func hedge(floor, logValue float64) float64 {
	if logValue > 0 {
		return logValue + math.Log(1-floor+floor*math.Exp(-logValue))
	}
	return math.Log(floor + (1-floor)*math.Exp(logValue))
}

// Tally is the result of one uniform draw for one claim. The zero Tally says nothing.
type Tally struct {
	// Size members were drawn, without replacement, and BackerCount of them are known to back the claim.
	Size, BackerCount uint8
	// PopulationSize is at most the number of members that the draw was from.
	PopulationSize uint16
}

// computeLogFactors returns the e-value of t. Under a false claim at most quorumSize-1 validators
// back it, and all of them may be in the population.
func (t Tally) computeLogFactors(quorumSize int) (factors logFactors) {
	inverseShare := max(1, float64(t.PopulationSize)/float64(max(quorumSize-1, 1)))
	for i, w := range mixture {
		factors[i] = float64(t.BackerCount)*math.Log(w.dissent+(1-w.dissent)*inverseShare) + float64(t.Size-t.BackerCount)*math.Log(w.dissent)
	}
	return factors
}

// MaxDirectRounds is the most tallies that HasDirectEvidence may be given.
const MaxDirectRounds = 64

// HasDirectEvidence reports whether some consecutive tallies, all of the caller's own draws, are
// evidence that a quorum backs a claim. It errs with probability at most epsilon for each tally.
func HasDirectEvidence(tallies []Tally, quorumSize int, epsilon float64) bool {
	var best logFactors // The greatest product of a run that ends at the current tally.
	for _, tally := range tallies {
		for i := range best {
			best[i] = max(best[i], 0)
		}
		if best.multiply(tally.computeLogFactors(quorumSize)); best.reaches(epsilon) {
			return true
		}
	}
	return false
}

// GetUnanimousSamples returns the fewest samples that can be evidence, if they are drawn from
// populationSize validators and all back the claim. It is math.MaxInt if no number is enough.
func GetUnanimousSamples(populationSize, quorumSize int, epsilon float64) int {
	gain := Tally{1, 1, uint16(populationSize)}.computeLogFactors(quorumSize)[0]
	if gain < 1e-6 {
		return math.MaxInt
	}
	return int(math.Ceil(math.Log(float64(len(mixture))/epsilon) / gain))
}
