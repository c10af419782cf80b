package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// maxListedFailures bounds the names in one error. It is high, because no other
// output names a host that failed before it got a node.
const maxListedFailures = 50

// GroupFailures returns one error for each cause among failures, which has a host's or a node's
// name as its key. Each error begins with prefix and the names, and wraps the first name's error.
func GroupFailures(prefix string, failures map[string]error) []error {
	var causes []string
	namesByCause := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(failures)) {
		cause := inventory.NumberPattern.ReplaceAllString(failures[name].Error(), "")
		causes, namesByCause[cause] = collections.AppendUnique(causes, cause), append(namesByCause[cause], name)
	}
	return collections.Map(causes, func(cause string) error {
		names := namesByCause[cause]
		return fmt.Errorf("%s%s: %w", prefix, inventory.AbbreviateNames(names, maxListedFailures), failures[names[0]])
	})
}

// JoinHostFailures returns one error that names the failed hosts, or nil.
func JoinHostFailures(failures map[string]error) error {
	return errors.Join(GroupFailures("host ", failures)...)
}
