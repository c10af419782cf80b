package proposer

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/step"
)

func TestLiveValidatorsAgreeOnRolesAndHaveDistinctRanks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		genesis := &chain.Genesis{Parameters: chain.DefaultParameters()}
		genesis.Parameters.Proposers = rapid.IntRange(1, 3).Draw(t, "proposers")
		for i := range rapid.IntRange(6, 120).Draw(t, "nodes") {
			genesis.Validators = append(genesis.Validators, chain.Validator{ID: chain.ValidatorID(i + 1), Name: fmt.Sprint("n", i), Site: fmt.Sprint("site", i%3)})
		}
		members, height := roster.New(32, genesis.Validators, 1), rapid.Uint64Range(1, 1e6).Draw(t, "height")
		suspect := roster.Slot(rapid.IntRange(0, 5).Draw(t, "suspect"))

		rankCounts, proposerSites := map[int]int{}, map[string]bool{}
		for slot, self := range genesis.Validators {
			roles := AssignRoles(genesis, members, height, self, 0, func(other roster.Slot) Standing {
				if other == suspect {
					return Suspected
				}
				return Fit
			}, Placement{})
			if rankCounts[roles.Rank]++; roles.Rank == 0 {
				proposerSites[self.Site] = true
			}
			if (roles.Rank < 0) != (roster.Slot(slot) == suspect) || len(genesis.Validators) > 3*(maxDirectSiteSize+2) && len(roles.Collectors) == 0 {
				t.Fatalf("%s has rank %d and %d collectors", self.Name, roles.Rank, len(roles.Collectors))
			}
			for _, collector := range roles.Collectors {
				if collector == suspect || members.GetMember(collector).Site != self.Site {
					t.Fatalf("%s was given collector %d", self.Name, collector)
				}
			}
		}
		if count := genesis.Parameters.Proposers; rankCounts[0] != count || len(proposerSites) != count || len(rankCounts) != len(genesis.Validators)-count+1 {
			t.Fatalf("rank counts are %v in %d proposer sites, expected %d proposers in as many sites and unique backups", rankCounts, len(proposerSites), count)
		}
	})
}

func TestRolesGoToDifferentSuitableMachines(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const validatorsPerMachine = 4
		genesis, siteCount := &chain.Genesis{Parameters: chain.DefaultParameters()}, rapid.IntRange(1, 3).Draw(t, "sites")
		for i := range siteCount * validatorsPerMachine * rapid.IntRange(14, 60).Draw(t, "machines in a site") {
			genesis.Validators = append(genesis.Validators, chain.Validator{ID: chain.ValidatorID(i + 1), Name: fmt.Sprint("n", i), Site: fmt.Sprint("site", i/validatorsPerMachine%siteCount)})
		}
		isAllBusy := rapid.Bool().Draw(t, "all are busy")
		placement := Placement{
			GetMachine:   func(slot roster.Slot) step.MachineID { return step.MachineID(slot / validatorsPerMachine) },
			IsUnsuitable: func(slot roster.Slot) bool { return isAllBusy || int(slot)/validatorsPerMachine/siteCount%2 == 0 },
		}
		height := rapid.Uint64Range(1, 1e6).Draw(t, "height")
		roles := AssignRoles(genesis, roster.New(32, genesis.Validators, 1), height, genesis.Validators[0], 0, func(roster.Slot) Standing { return Fit }, placement)
		collectors := slices.Concat(roles.Collectors, roles.RemoteCollectors)
		require.Len(t, collectors, roles.SenderCount)
		require.Equal(t, isAllBusy, slices.ContainsFunc(collectors, placement.IsUnsuitable))
		for _, holders := range [][]roster.Slot{slices.Concat(roles.Proposers, roles.Backups), slices.Concat(roles.Proposers, roles.Backups[:2], collectors)} {
			machines := map[step.MachineID]bool{}
			for _, slot := range holders {
				machines[placement.GetMachine(slot)] = true
			}
			require.Len(t, machines, len(holders))
		}
	})
}

func TestNewSlotKeepsTheOrderOfTheOthers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		slotCount := rapid.IntRange(3, 2000).Filter(func(count int) bool { return count&(count-1) != 0 }).Draw(t, "slots")
		term := rapid.Uint64().Draw(t, "term")
		before, after := maps.Collect(rankSlots(chain.Hash{}, term, slotCount)), maps.Collect(rankSlots(chain.Hash{}, term, slotCount+1))
		maps.DeleteFunc(after, func(_ uint32, slot roster.Slot) bool { return int(slot) == slotCount })
		if len(before) != slotCount || !maps.Equal(before, after) {
			t.Fatalf("the order of %d slots changed from %v to %v", slotCount, before, after)
		}
	})
}
