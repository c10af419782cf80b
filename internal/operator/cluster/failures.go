package cluster

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
)

// maxListedFailures bounds the names in one error. It is high, because no other
// output names a host that failed before it got a node.
const maxListedFailures = 50

// groupFailures returns one error for each cause among failures, which has a host's or a node's
// name as its key. Each error begins with prefix and the names, and wraps the first name's error.
func groupFailures(prefix string, failures map[string]error) []error {
	var causes []string
	namesByCause := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(failures)) {
		cause := numberPattern.ReplaceAllString(failures[name].Error(), "")
		causes, namesByCause[cause] = appendUnique(causes, cause), append(namesByCause[cause], name)
	}
	return mapSlice(causes, func(cause string) error {
		names := namesByCause[cause]
		return fmt.Errorf("%s%s: %w", prefix, inventory.AbbreviateNames(names, maxListedFailures), failures[names[0]])
	})
}

// reportHostFailures names the failed hosts as progress.
func (n *Network) reportHostFailures(failures map[string]error) {
	for _, err := range groupFailures("host ", failures) {
		n.ReportProgress("%v", err)
	}
}

// joinHostFailures returns one error that names the failed hosts, or nil.
func joinHostFailures(failures map[string]error) error {
	return errors.Join(groupFailures("host ", failures)...)
}
