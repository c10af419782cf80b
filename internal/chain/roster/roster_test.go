package roster

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/wire"
)

const testDepth = 4

func buildValidator(nameIndex, keyIndex int) chain.Validator {
	return chain.Validator{ID: chain.ValidatorID(1 + nameIndex + 100*keyIndex), Name: fmt.Sprint("n", nameIndex), Site: "site0"}
}

func buildRoster(size int) *Roster {
	var validators []chain.Validator
	for i := range size {
		validators = append(validators, buildValidator(i, 0))
	}
	return New(testDepth, validators, 1)
}

func TestChangesApplyAfterDepthAndOnlyOnce(t *testing.T) {
	leave := []chain.RosterChange{{Kind: chain.Leave, RequestHeight: 9, Validator: buildValidator(1, 0)}}
	join := []chain.RosterChange{{Kind: chain.Join, RequestHeight: 15, Validator: buildValidator(1, 0)}}
	r, _ := buildRoster(4).Apply(10, leave)
	if before, after := r.GetSize(13), r.GetSize(14); before != 4 || after != 3 {
		t.Fatalf("sizes at heights 13 and 14 are %d and %d, expected 4 and 3", before, after)
	}
	if r, _ = r.Apply(16, join); r.GetSize(20) != 4 {
		t.Fatalf("size after the rejoin is %d, expected 4", r.GetSize(20))
	}
	if _, applied := r.Apply(21, leave); len(applied) != 0 {
		t.Error("a leave from before the rejoin was applied again")
	}
}

func TestJoinRetiresTheOldKeyOfItsName(t *testing.T) {
	r, _ := buildRoster(2).Apply(1, []chain.RosterChange{{Kind: chain.Join, Validator: buildValidator(0, 1)}})
	if actual, expected := r.ListMembers(1+testDepth), []chain.Validator{buildValidator(1, 0), buildValidator(0, 1)}; !slices.Equal(actual, expected) {
		t.Errorf("members are %v, expected %v", actual, expected)
	}
}

func TestEvictedNodesReturnInOneBlock(t *testing.T) {
	for name, keyIndex := range map[string]int{"same key": 0, "wiped": 1} {
		t.Run(name, func(t *testing.T) {
			r, height := buildRoster(15), uint64(1)
			for index := 6; index < 15; index, height = index+1, height+testDepth {
				r, _ = r.Apply(height, []chain.RosterChange{{Kind: chain.Evict, RequestHeight: height - 1, Validator: buildValidator(index, 0)}})
			}
			var joins []chain.RosterChange
			for _, index := range []int{14, 13, 12, 11, 10, 9, 8, 7, 6, 15, 16} { // The last two are new.
				joins = append(joins, chain.RosterChange{Kind: chain.Join, RequestHeight: height - 1, Validator: buildValidator(index, keyIndex)})
			}
			for rules, expected := range map[chain.RuleVersion]int{chain.Rules1: 6 + 1, chain.Rules2: 15 + 1} {
				if next, _ := r.ApplyUnder(chain.Format0, rules, height, joins); r.GetSize(height) != 6 || next.GetSize(height+testDepth) != expected {
					t.Errorf("under version %d, the roster grows from %d to %d, expected 6 to %d", rules, r.GetSize(height), next.GetSize(height+testDepth), expected)
				}
			}
		})
	}
}

func TestLeaveOfANonMemberCancelsItsEarlierJoins(t *testing.T) {
	evicted, _ := buildRoster(5).Apply(1, []chain.RosterChange{{Kind: chain.Evict, Validator: buildValidator(4, 0)}})
	for name, r := range map[string]*Roster{"new": buildRoster(4), "evicted": evicted} {
		t.Run(name, func(t *testing.T) {
			const leaveHeight = 30
			leave := []chain.RosterChange{{Kind: chain.Leave, RequestHeight: leaveHeight - 1, Validator: buildValidator(4, 0)}}
			if _, applied := r.ApplyUnder(chain.Format0, chain.Rules1, leaveHeight, leave); len(applied) != 0 {
				t.Error("version 1 applied the leave of a non-member")
			}
			r, _ := r.Apply(leaveHeight, leave)
			// The newcomer must not take the slot of the entry that cancels the joins.
			r, _ = r.Apply(leaveHeight+1, []chain.RosterChange{{Kind: chain.Join, RequestHeight: leaveHeight, Validator: buildValidator(5, 0)}})
			if before, after := r.GetSize(leaveHeight), r.GetSize(leaveHeight+1+testDepth); before != 4 || after != 5 {
				t.Errorf("the roster grows from %d to %d members, expected 4 to 5", before, after)
			}
			for height := uint64(leaveHeight + 2); height < 100; height++ {
				join := chain.RosterChange{Kind: chain.Join, RequestHeight: leaveHeight - 1, Validator: buildValidator(4, int(height%2))}
				if _, applied := r.Apply(height, []chain.RosterChange{join}); len(applied) != 0 {
					t.Fatalf("block %d applied a join from before the leave", height)
				}
			}
			join := chain.RosterChange{Kind: chain.Join, RequestHeight: leaveHeight, Validator: buildValidator(4, 0)}
			if _, applied := r.Apply(leaveHeight+2, []chain.RosterChange{join}); len(applied) != 1 {
				t.Error("a join from after the leave was ignored")
			}
		})
	}
}

func hasDeparted(r *Roster, height uint64, name string) bool {
	hasName := func(validator chain.Validator) bool { return validator.Name == name }
	return slices.ContainsFunc(r.members, func(member Member) bool { return hasName(member.Validator) }) && !slices.ContainsFunc(r.ListMembers(height), hasName)
}

func TestRandomChangesKeepTheInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := buildRoster(rapid.IntRange(1, 24).Draw(t, "size"))
		rules := chain.RuleVersion(rapid.IntRange(1, 2).Draw(t, "rules"))
		changeCounts := map[bool][]int{}
		for height := uint64(1); height < 60; height++ {
			changes := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) chain.RosterChange {
				return chain.RosterChange{
					Kind: chain.ChangeKind(rapid.IntRange(1, 4).Draw(t, "kind")), RequestHeight: height - 1,
					Validator: buildValidator(rapid.IntRange(0, 30).Draw(t, "name"), rapid.IntRange(0, 1).Draw(t, "key")),
				}
			}), 0, 6).Draw(t, "changes")
			next, applied := r.ApplyUnder(chain.Format0, rules, height, changes)
			for fixed := height + 1; fixed < height+testDepth; fixed++ {
				if !slices.Equal(r.ListMembers(fixed), next.ListMembers(fixed)) {
					t.Fatalf("block %d changed the members of height %d", height, fixed)
				}
			}
			for _, change := range applied {
				if rules == chain.Rules2 && change.Kind == chain.Join && hasDeparted(r, height, change.Validator.Name) {
					continue
				}
				if rules == chain.Rules2 && change.Kind == chain.Leave && !slices.Contains(r.ListMembers(height+testDepth), change.Validator) {
					continue
				}
				isEviction := change.Kind == chain.Evict
				changeCounts[isEviction] = append(changeCounts[isEviction], int(height))
				recent := slices.DeleteFunc(slices.Clone(changeCounts[isEviction]), func(at int) bool { return at+testDepth <= int(height) })
				if limit := max(1, r.GetSize(height)/map[bool]int{false: 4, true: 20}[isEviction]); len(recent) > limit {
					t.Fatalf("%d changes in the last %d blocks, expected at most %d", len(recent), testDepth, limit)
				}
			}
			r = next
			members, names := r.ListMembers(height+testDepth), map[string]bool{}
			for _, member := range members {
				names[member.Name] = true
			}
			if len(members) == 0 || len(names) != len(members) || len(members) != r.GetSize(height+testDepth) {
				t.Fatalf("%d members with %d names, and size %d", len(members), len(names), r.GetSize(height+testDepth))
			}
		}
		reader := wire.NewReader(r.AppendEncoded(nil))
		if decoded := Read(&reader, testDepth); reader.Finish() != nil || !reflect.DeepEqual(decoded.AppendEncoded(nil), r.AppendEncoded(nil)) {
			t.Fatalf("the roster did not survive encoding: %v", reader.Finish())
		}
	})
}
