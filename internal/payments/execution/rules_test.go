package execution

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/ledger"
)

const nextRules = chain.Rules2 + 1

// rollout is a chain that an upgraded release builds and an old release follows.
type rollout struct {
	*testing.T
	upgraded, old *State
	validators    []chain.Validator
}

// newRollout returns a chain of validatorCount validators. Under nextRules, every transfer is rejected.
func newRollout(t *testing.T, validatorCount int) *rollout {
	r := &rollout{T: t}
	for index := range validatorCount {
		r.validators = append(r.validators, chain.Validator{ID: chain.ValidatorID(100 - index), Name: fmt.Sprint("n", index), Site: "site0"})
	}
	r.upgraded = newTestState(t, r.validators...)
	r.old = r.upgraded.Clone()
	table := ledger.DefaultRuleTable()
	table[nextRules] = ledger.Rules{Pay: func(*ledger.Overlay, chain.Payment) chain.Outcome { return chain.InsufficientFunds }}
	r.upgraded.SetRuleTable(table)
	return r
}

// acceptBlock passes a block with changes and one transfer through its encoding and a snapshot.
func (r *rollout) acceptBlock(changes ...chain.RosterChange) *Result {
	built, result := r.upgraded.Build(nil, chain.Header{}, changes, []chain.Transfer{buildTransfer(0, 1, r.upgraded.Height)})
	r.upgraded.Commit(result)
	block, err := chain.DecodeBlock(built.Bytes())
	require.NoError(r, err)
	if _, err := r.old.Apply(block); block.Rules == nextRules {
		require.Equal(r, r.old.CheckNextRules(), err)
		return result
	}
	r.old, err = DecodeState(r.old.genesis, r.old.Encode())
	require.NoError(r, err)
	require.Equal(r, r.upgraded.ComputeCommitments(), r.old.ComputeCommitments())
	return result
}

func (r *rollout) listAnnouncements(release *State, validators []chain.Validator) (changes []chain.RosterChange) {
	for _, validator := range validators {
		changes = append(changes, release.ListRuleChanges(validator, 0, 0)...)
	}
	return changes
}

func (r *rollout) listRequest(version chain.RuleVersion) []chain.RosterChange {
	return []chain.RosterChange{{Kind: chain.Activate, RequestHeight: r.old.Height, Validator: r.validators[0], Rules: version}}
}

func TestActivationWaitsForNineTenthsOfTheRoster(t *testing.T) {
	r := newRollout(t, 10)
	require.Empty(t, r.listAnnouncements(r.old, r.validators))
	r.acceptBlock(r.listAnnouncements(r.upgraded, r.validators[:8])...)
	require.Empty(t, r.listAnnouncements(r.upgraded, r.validators[:8]))
	r.acceptBlock(r.listRequest(nextRules)...)
	require.Equal(t, chain.Rules2, r.acceptBlock().Rules, "a fifth of the roster is on the old release")
	require.NoError(t, r.old.CheckNextRules())

	last := r.acceptBlock(r.listAnnouncements(r.upgraded, r.validators[8:9])...)
	require.Equal(t, []chain.Outcome{chain.Accepted}, last.Outcomes)
	require.Equal(t, &UnknownRulesError{Height: 5, Rules: nextRules, Highest: chain.Rules2}, r.old.CheckNextRules())
	first := r.acceptBlock(r.listRequest(chain.Rules2)...)
	require.Equal(t, nextRules, first.Rules)
	require.Equal(t, []chain.Outcome{chain.InsufficientFunds}, first.Outcomes)
	require.Empty(t, first.Changes, "a version in force cannot be withdrawn")
}

func TestRollbackWithdrawsAnAnnouncementForGood(t *testing.T) {
	r := newRollout(t, 3)
	announcements := r.listAnnouncements(r.upgraded, r.validators)
	r.acceptBlock(announcements...)
	require.Len(t, r.acceptBlock(r.listAnnouncements(r.old, r.validators[:1])...).Changes, 1)
	require.Empty(t, r.acceptBlock(announcements...).Changes, "a delayed copy of the first announcement took effect")
	r.acceptBlock(r.listRequest(nextRules)...)
	require.Equal(t, chain.Rules2, r.acceptBlock().Rules)
}

func TestWithdrawnRequestDoesNotActivate(t *testing.T) {
	r := newRollout(t, 3)
	request := r.old.ListRuleChanges(r.validators[0], nextRules, 0)
	require.Len(t, r.acceptBlock(request...).Changes, 1)
	r.acceptBlock(r.listRequest(chain.Rules2)...)
	require.Empty(t, r.old.ListRuleChanges(r.validators[0], nextRules, 0), "a node repeats a request that was withdrawn")
	r.acceptBlock(append(request, r.listAnnouncements(r.upgraded, r.validators)...)...)
	require.Equal(t, chain.Rules2, r.acceptBlock().Rules)
}

func TestJoiningValidatorCountsBeforeItIsAMember(t *testing.T) {
	r := newRollout(t, 4)
	joiner := chain.Validator{ID: 7, Name: "joiner", Site: "site0"}
	require.Empty(t, r.listAnnouncements(r.upgraded, []chain.Validator{joiner}))
	r.acceptBlock(append(r.listAnnouncements(r.upgraded, r.validators), chain.RosterChange{Kind: chain.Join, Validator: joiner})...)
	r.acceptBlock(r.listRequest(nextRules)...)
	require.Equal(t, chain.Rules2, r.acceptBlock(r.listAnnouncements(r.upgraded, []chain.Validator{joiner})...).Rules)
	require.Equal(t, nextRules, r.acceptBlock().Rules)
}
