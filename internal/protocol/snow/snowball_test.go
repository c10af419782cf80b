package snow

import (
	"testing"

	"rowena.example/snownet/internal/chain"
)

func TestClassicRuleLeavesAnEvenSplit(t *testing.T) {
	parameters := chain.DefaultParameters()
	parameters.Consensus = chain.Classic
	better, worse := chain.Hash{1}, chain.Hash{2}
	decision := NewDecision(&parameters)
	decision.AddChild(worse, 1)
	decision.AddChild(better, 0)
	decision.TallyRound(Sample{Size: 4, LiveShare: 1}, 4, []*Stance{{Preferred: better}, {Preferred: better}, {Preferred: worse}, {Preferred: worse}})
	if decision.GetPreference() != better || !decision.GetDecided().IsZero() {
		t.Errorf("prefers %s and decided %s, expected the better-ranked child and no decision", decision.GetPreference(), decision.GetDecided())
	}
}

func TestChildThatArrivesAfterALongPartitionIsPreferredInFourRounds(t *testing.T) {
	own, better := chain.Hash{1}, chain.Hash{2}
	var s snowball
	s.addChild(own, 1)
	for range 1000 {
		s.tallyPlurality([]*Stance{{Preferred: own}})
	}
	s.addChild(better, 0)
	for range maxLead + 1 {
		s.tallyPlurality([]*Stance{{Preferred: own}, {Preferred: better}})
	}
	if s.preferred != better {
		t.Errorf("the children are %+v, expected the better-ranked one to be preferred after an even split", s.children)
	}
}
