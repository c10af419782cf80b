package execution

import (
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// UnknownRulesError says that the chain needs a rule version that this release cannot run.
type UnknownRulesError struct {
	Height uint64
	// Rules is the version of the block at Height, and Highest the highest that this release runs.
	Rules, Highest chain.RuleVersion
}

func (e *UnknownRulesError) Error() string {
	return fmt.Sprintf("this release is too old: it runs rule versions up to %d, and block %d needs version %d; restart the node on a release that runs version %[3]d",
		e.Highest, e.Height, e.Rules)
}

// GetHighestRules returns the highest version that this release can run.
func (s *State) GetHighestRules() chain.RuleVersion {
	return slices.Max(slices.Collect(maps.Keys(s.ruleTable)))
}

// CheckNextRules is CheckRules for the next block.
func (s *State) CheckNextRules() error { return s.CheckRules(s.Height+1, s.Schedule.InForce) }

// CheckRules returns an *UnknownRulesError if this release cannot execute a block at height with that version.
func (s *State) CheckRules(height uint64, rules chain.RuleVersion) error {
	if _, isKnown := s.ruleTable[rules]; !isKnown {
		return &UnknownRulesError{height, rules, s.GetHighestRules()}
	}
	return nil
}

// ListRuleChanges returns the changes that self should ask the proposers for: its announcement, if the
// chain has another, and an operator's request for a version, made at requestHeight, until a block
// has applied it or a later one. requested is 0 if there is no request.
func (s *State) ListRuleChanges(self chain.Validator, requested chain.RuleVersion, requestHeight uint64) []chain.RosterChange {
	return slices.DeleteFunc([]chain.RosterChange{
		{Kind: chain.Announce, RequestHeight: s.Height, Validator: self, Rules: s.GetHighestRules()},
		{Kind: chain.Activate, RequestHeight: requestHeight, Validator: self, Rules: requested},
	}, func(change chain.RosterChange) bool { return !s.Schedule.IsEffective(s.Roster, s.Height+1, change) })
}
