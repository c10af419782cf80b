package spec

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/collections"
)

// ListInstances returns the present instance and the RecreatedInstances of each named node.
func (s *State) ListInstances(names []string) map[string][]chain.InstanceID {
	instances := map[string][]chain.InstanceID{}
	for _, entry := range s.FindEntries(names) {
		known := collections.AppendAllUnique([]chain.InstanceID{entry.Instance}, s.Settings.RecreatedInstances[entry.Name])
		instances[entry.Name] = collections.Filter(known, func(instance chain.InstanceID) bool { return !instance.IsZero() })
	}
	return instances
}
