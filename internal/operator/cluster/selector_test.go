package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/collections"
)

func buildStatuses(count int) []inventory.NodeStatus {
	statuses := make([]inventory.NodeStatus, count)
	for index := range statuses {
		statuses[index] = inventory.NodeStatus{
			Node:   inventory.Node{Name: fmt.Sprintf("n%d", index), Site: spec.FormatSiteName(index % 3), Host: fmt.Sprintf("h%d:7400", index%2), State: inventory.Active},
			Health: inventory.HealthStopped, Reason: fmt.Sprintf("port %d is taken", index), PID: index % 4,
		}
	}
	return statuses
}

func TestFiltersIntersect(t *testing.T) {
	statuses := buildStatuses(12)
	selected, err := plan.Selector{Site: "site0", Host: "h1"}.SelectNodes(statuses, plan.MatchAnyNode)
	requireNames(t, inventory.ListNames(selected), err, "n3", "n9")
	if _, err := (plan.Selector{Names: []string{"n1"}, Site: "site0"}).SelectNodes(statuses, plan.MatchAnyNode); !errors.Is(err, plan.ErrEmptySelection) {
		t.Errorf("error %v, expected ErrEmptySelection", err)
	}
	_, err = selectNames("n12").SelectNodes(statuses, plan.MatchAnyNode)
	requireErrorText(t, err, `there is no node "n12"`)
}

func TestDrawIsSeededAndTakesOnlyApplicableNodes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		statuses := buildStatuses(rapid.IntRange(2, 200).Draw(t, "nodeCount"))
		percent := rapid.IntRange(1, 100).Draw(t, "percent")
		selector := plan.Selector{Fraction: float64(percent) / 100, Seed: rapid.Uint64().Draw(t, "seed")}
		expectedCount := max(1, percent*len(collections.Filter(statuses, isRunning))/100)
		first, firstErr := selector.SelectNodes(statuses, plan.ClassifyStop)
		second, secondErr := selector.SelectNodes(statuses, plan.ClassifyStop)
		if errors.Join(firstErr, secondErr) != nil || len(collections.BuildSet(inventory.ListNames(collections.Filter(first, isRunning)))) != expectedCount ||
			len(first) != expectedCount || !slices.Equal(inventory.ListNames(first), inventory.ListNames(second)) {
			t.Fatalf("drew %v and %v, expected the same %d running nodes", inventory.ListNames(first), inventory.ListNames(second), expectedCount)
		}
	})
}

func TestOutliersWithOneCauseFormOneGroup(t *testing.T) {
	statuses := buildStatuses(2000)
	statuses[7].Reason = "drained"
	groups := inventory.GroupOutliers(statuses)
	if len(groups) != 2 || len(groups[0].Nodes) != 1999 || len(groups[0].String()) > 200 {
		t.Fatalf("groups %v, expected a short line for 1999 nodes and another for one", groups)
	}
}

func TestHostsFileToleratesEditors(t *testing.T) {
	addresses, err := spec.ParseHosts(strings.NewReader("\uFEFF# site 0\r\n a.example \r\n\r\n10.0.0.2:7500 # spare\n::1"))
	requireNames(t, addresses, err, "a.example:7400", "10.0.0.2:7500", "[::1]:7400")
	for input, expected := range map[string]string{"": "no agent address", "a\nhttp://b": "line 2", "a\na:7400": "repeats", "a:0": "line 1"} {
		_, err := spec.ParseHosts(strings.NewReader(input))
		requireErrorText(t, err, expected)
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a.example\n[::1]:80 # comment\n")
	f.Fuzz(func(t *testing.T, input string) {
		if addresses, err := spec.ParseHosts(strings.NewReader(input)); err == nil {
			reparsed, err := spec.ParseHosts(strings.NewReader(strings.Join(addresses, "\n")))
			requireNames(t, reparsed, err, addresses...)
		}
	})
}
