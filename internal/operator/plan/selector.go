package plan

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// ErrEmptySelection is the cause of the error for a selector that selects no node.
var ErrEmptySelection = errors.New("the selection is empty")

// HealthValues lists every value of NodeStatus.Health, best first.
var HealthValues = []string{
	client.HealthServing, client.HealthJoining, client.HealthLagging, client.HealthCatchingUp, client.HealthStalled,
	client.HealthDraining, client.HealthDiverged, inventory.HealthUnreachable, inventory.HealthStopped,
}

// Selector chooses nodes. Its filters intersect. Fraction or Count then draws among the nodes that
// the operation applies to.
type Selector struct {
	Names []string `json:"names,omitempty"`
	All   bool     `json:"all,omitempty"`
	Site  string   `json:"site,omitempty"`
	// Host is a comma-separated list of agents' addresses, each with or without its port.
	Host    string `json:"host,omitempty"`
	Health  string `json:"health,omitempty"`
	Release string `json:"release,omitempty"`
	// Fraction is rounded down, but draws at least one node.
	Fraction float64 `json:"fraction,omitempty"`
	Count    int     `json:"count,omitempty"`
	Seed     uint64  `json:"seed,omitempty"`
}

// IsEmpty reports whether s has no filter and no draw.
func (s Selector) IsEmpty() bool {
	return len(s.Names) == 0 && !s.All && s.Site == "" && s.Host == "" && s.Health == "" && s.Release == "" && !s.isDraw()
}

// IsNetworkWide reports whether s selects all nodes, or all of one release, and so would select those that join later.
func (s Selector) IsNetworkWide() bool {
	s.All, s.Release = false, ""
	return s.IsEmpty()
}

func (s Selector) isDraw() bool { return s.Fraction != 0 || s.Count != 0 }

// Validate checks the selector without contacting the network.
func (s Selector) Validate() error {
	switch {
	case !(s.Fraction >= 0 && s.Fraction <= 1):
		return NewOptionError("fraction %g must be above 0 and at most 1", s.Fraction)
	case s.Count < 0:
		return NewOptionError("count %d must be at least 1", s.Count)
	case s.Fraction != 0 && s.Count != 0:
		return NewOptionError("fraction and count exclude each other")
	case s.Health != "" && !slices.Contains(HealthValues, s.Health):
		return NewOptionError("health %q must be one of %s", s.Health, strings.Join(HealthValues, ", "))
	}
	return nil
}

func (s Selector) MatchesLocation(node inventory.Node) bool {
	hostName, _, _ := net.SplitHostPort(node.Host)
	matchesHost := func(expected string) bool { return expected != "" && (expected == node.Host || expected == hostName) }
	return cmp.Or(s.Site, node.Site) == node.Site && (s.Host == "" || slices.ContainsFunc(strings.Split(s.Host, ","), matchesHost))
}

func (s Selector) MatchesFilters(status inventory.NodeStatus) bool {
	return (len(s.Names) == 0 || slices.Contains(s.Names, status.Name)) && s.MatchesLocation(status.Node) &&
		cmp.Or(s.Health, status.Health) == status.Health && cmp.Or(s.Release, status.Release) == status.Release
}

// Applicability says how an operation relates to one node.
type Applicability int

const (
	// inapplicable nodes cannot undergo the operation. Naming one is an error.
	Inapplicable Applicability = iota
	// satisfied nodes are already as the operation would leave them, so that repeating it is harmless.
	satisfied
	// uncertain nodes are on a host that does not answer. They are never drawn.
	uncertain
	Applicable
	// interrupted nodes are drawn first, so that a repeated command finishes the earlier one's work.
	interrupted
)

func MatchAnyNode(inventory.NodeStatus) Applicability { return Applicable }

// SelectNodes returns the chosen statuses in order of creation.
func (s Selector) SelectNodes(statuses []inventory.NodeStatus, classify func(inventory.NodeStatus) Applicability) ([]inventory.NodeStatus, error) {
	exists := collections.BuildSet(inventory.ListNames(statuses))
	for _, name := range s.Names {
		if !exists[name] {
			return nil, NewOptionError("there is no node %q: 'snownet status --all' lists them", name)
		}
	}
	matching := collections.Filter(statuses, s.MatchesFilters)
	filterAtLeast := func(minimum Applicability) []inventory.NodeStatus {
		return collections.Filter(matching, func(status inventory.NodeStatus) bool { return classify(status) >= minimum })
	}
	switch {
	case len(matching) == 0:
		return nil, fmt.Errorf("%w: no node matches the selector", ErrEmptySelection)
	case s.isDraw():
		return s.drawNodes(filterAtLeast(Applicable), classify)
	case len(s.Names) > 0:
		if index := slices.IndexFunc(matching, func(status inventory.NodeStatus) bool { return status.Unmanaged && classify(status) == Inapplicable }); index >= 0 {
			return nil, fmt.Errorf("the action does not apply to %s, which was started by hand: no host of this network controls its process", matching[index].Name)
		}
		if refused := collections.Filter(matching, func(status inventory.NodeStatus) bool { return classify(status) == Inapplicable }); len(refused) > 0 {
			return nil, fmt.Errorf("the action does not apply to %s:%s", inventory.FormatNames(inventory.ListNames(refused)), inventory.DescribeOutliers(refused))
		}
		return matching, nil
	}
	for _, minimum := range []Applicability{uncertain, satisfied} {
		if selected := filterAtLeast(minimum); len(selected) > 0 {
			return selected, nil
		}
	}
	return nil, fmt.Errorf("%w: the action applies to none of the %d matching nodes", ErrEmptySelection, len(matching))
}

func (s Selector) drawNodes(candidates []inventory.NodeStatus, classify func(inventory.NodeStatus) Applicability) ([]inventory.NodeStatus, error) {
	const roundingError = 1e-9
	count := max(1, s.Count, int(s.Fraction*float64(len(candidates))+roundingError))
	switch {
	case len(candidates) == 0:
		return nil, fmt.Errorf("%w: the action applies to none of the matching nodes", ErrEmptySelection)
	case count > len(candidates):
		return nil, fmt.Errorf("count %d exceeds the %d matching nodes that the action applies to", count, len(candidates))
	}
	rand.New(rand.NewPCG(s.Seed, 0)).Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortStableFunc(candidates, func(a, b inventory.NodeStatus) int { return int(classify(b) - classify(a)) })
	chosen := candidates[:count]
	slices.SortFunc(chosen, func(a, b inventory.NodeStatus) int {
		return inventory.ParseNodeIndex(a.Name) - inventory.ParseNodeIndex(b.Name)
	})
	return chosen, nil
}

// ClassifyMember returns a classifier that applies classify to the reachable nodes which have been
// created and have not drained.
func ClassifyMember(classify func(inventory.NodeStatus) Applicability) func(inventory.NodeStatus) Applicability {
	return func(status inventory.NodeStatus) Applicability {
		switch {
		case !status.IsPresent() || status.Unmanaged:
			return Inapplicable
		case status.HostUnreachable:
			return uncertain
		}
		return classify(status)
	}
}
