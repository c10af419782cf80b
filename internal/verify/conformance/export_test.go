package conformance

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
)

// ListCheckNames returns the name of every check.
func ListCheckNames() (names []string) {
	for _, check := range checks {
		names = append(names, check.name)
	}
	return names
}

// RunNamedCheck runs one check on the pair of accounts at pairIndex.
func (s *Suite) RunNamedCheck(ctx context.Context, name string, node inventory.Node, pairIndex int) Result {
	return s.runCheck(ctx, checks[slices.Index(ListCheckNames(), name)], node, s.pairs[pairIndex])
}
