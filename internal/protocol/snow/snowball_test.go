package snow

import (
	"testing"

	"rowena.example/snownet/internal/chain"
)

func TestClassicRuleLeavesAnEvenSplit(t *testing.T) {
	parameters := chain.DefaultParameters()
	parameters.Consensus = chain.Classic
	better, worse := chain.Hash{1}, chain.Hash{2}
	decision := NewDecision(&parameters, chain.Rules1)
	decision.AddChild(worse, 1, false)
	decision.AddChild(better, 0, false)
	decision.TallyPreferences(4, 4, []Opinion{{Preferred: better}, {Preferred: better}, {Preferred: worse}, {Preferred: worse}}, true)
	if decided, _ := decision.GetDecided(); decision.GetPreference() != better || !decided.IsZero() {
		t.Errorf("prefers %s and decided %s, expected the better-ranked child and no decision", decision.GetPreference(), decided)
	}
}

func TestChildThatArrivesAfterALongPartitionIsPreferredInFourRounds(t *testing.T) {
	own, better := chain.Hash{1}, chain.Hash{2}
	var s snowball
	s.addChild(own, 1)
	for range 1000 {
		s.tallyMajority([]Opinion{{Preferred: own}})
	}
	s.addChild(better, 0)
	for range maxLead + 1 {
		s.tallyMajority([]Opinion{{Preferred: own}, {Preferred: better}})
	}
	if s.preferred != better {
		t.Errorf("the children are %+v, expected the better-ranked one to be preferred after an even split", s.children)
	}
}

func TestLastingNarrowMajorityBecomesStable(t *testing.T) {
	first, second := chain.Hash{1}, chain.Hash{2}
	var s snowball
	s.addChild(first, 0)
	s.addChild(second, 1)
	for round := 1; round <= maxUnstableRounds; round++ {
		if s.tallyMajority([]Opinion{{Preferred: first}, {Preferred: second}}); s.isStable != (round == maxUnstableRounds) {
			t.Errorf("isStable is %t after %d even rounds, expected true only after %d", s.isStable, round, maxUnstableRounds)
		}
	}
}
