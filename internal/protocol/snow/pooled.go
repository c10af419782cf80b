package snow

import (
	"slices"

	"rowena.example/snownet/internal/chain/roster"
)

const (
	// maxPooledPeers caps the peers of one test. Later rounds add nothing to it.
	maxPooledPeers = 64
	// roundFloor bounds what a round loses if its peers were asked before they had their tallies.
	roundFloor = 0.05
)

// Draw is one uniform sample, as it bears on one height.
type Draw struct {
	// Slots are the drawn members of that height.
	Slots []roster.Slot
	// PopulationSize is at most the number of that height's members that the draw was from.
	PopulationSize int
}

// CountBackers returns the draw's result, given the known backers of a claim.
func (d Draw) CountBackers(backers Set) Tally {
	tally := Tally{Size: uint8(len(d.Slots)), PopulationSize: uint16(d.PopulationSize)}
	for _, slot := range d.Slots {
		if backers.Contains(slot) {
			tally.BackerCount++
		}
	}
	return tally
}

// pooledPeer is a peer that a later round drew, with the best tally that it has reported.
type pooledPeer struct {
	slot      roster.Slot
	endsRound bool
	choice    Choice
	tally     Tally
}

// pooledTest weighs the validator's own first round together with the first rounds of the peers
// that its later rounds draw. k peers with k samples each make k² independent samples.
//
// It is sound because a validator has one first round, which is chosen before its result is known,
// and because every drawn peer counts once, whether or not it answers.
type pooledTest struct {
	first     Draw
	isStarted bool
	// openCount is the number of rounds to first whose answers may still come.
	openCount int
	peers     []pooledPeer
	// hasChanged says that the test may have a new result.
	hasChanged bool
}

func (t *pooledTest) findPeer(slot roster.Slot) int {
	return slices.IndexFunc(t.peers, func(peer pooledPeer) bool { return peer.slot == slot })
}

// addRound pools the tallies of slots, which exclude the validator itself.
func (t *pooledTest) addRound(slots []roster.Slot) {
	for _, slot := range slots {
		if len(t.peers) < maxPooledPeers && t.findPeer(slot) < 0 {
			t.peers = append(t.peers, pooledPeer{slot: slot})
		}
	}
	if len(t.peers) > 0 {
		t.peers[len(t.peers)-1].endsRound = true
	}
}

// observeTally keeps a tally only if its sender was drawn, since those that happen to arrive are a biased selection.
func (t *pooledTest) observeTally(slot roster.Slot, choice Choice, tally Tally) {
	index := t.findPeer(slot)
	if index < 0 || tally.Size == 0 {
		return
	}
	if peer := &t.peers[index]; choice.isAfter(peer.choice) || choice == peer.choice && tally.BackerCount > peer.tally.BackerCount {
		peer.choice, peer.tally, t.hasChanged = choice, tally, true
	}
}

// hasEvidence reports whether the e-value for choice reaches 1/epsilon after any of the rounds.
func (t *pooledTest) hasEvidence(choice Choice, backers Set, quorumSize int, epsilon float64) bool {
	if len(t.peers) == 0 {
		return false
	}
	total, round := computePeerFactors(t.first.CountBackers(backers), quorumSize), logFactors{}
	for _, peer := range t.peers {
		if peer.choice != choice {
			peer.tally = Tally{}
		}
		if round.multiply(computePeerFactors(peer.tally, quorumSize)); !peer.endsRound {
			continue
		}
		for i := range total {
			total[i], round[i] = total[i]+hedge(roundFloor, round[i]), 0
		}
		if total.reaches(epsilon) {
			return true
		}
	}
	return false
}

// computePeerFactors returns absence + (1-absence)·T for a tally with the e-value T. A missing tally has T = 0.
func computePeerFactors(tally Tally, quorumSize int) (factors logFactors) {
	const logOfZero = -1000
	if factors = (logFactors{logOfZero, logOfZero, logOfZero}); tally.Size > 0 {
		factors = tally.computeLogFactors(quorumSize)
	}
	for i, w := range mixture {
		factors[i] = hedge(w.absence, factors[i])
	}
	return factors
}
