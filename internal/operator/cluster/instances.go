package cluster

import (
	"maps"
	"slices"

	"rowena.example/snownet/internal/chain"
)

// mergeInstances adds instances to the RecreatedInstances of the named node.
func (s *settings) mergeInstances(name string, instances ...chain.InstanceID) {
	known := s.RecreatedInstances[name]
	if merged := appendAllUnique(slices.Clip(known), instances); len(merged) > len(known) {
		byName := map[string][]chain.InstanceID{}
		maps.Copy(byName, s.RecreatedInstances)
		byName[name], s.RecreatedInstances = merged, byName
	}
}

// addReplacedInstances adds each node's RecreatedInstances, except its present one, to those that its host has reported.
func (s *settings) addReplacedInstances(statuses []NodeStatus) {
	for index, status := range statuses {
		others := filterSlice(s.RecreatedInstances[status.Name], func(instance chain.InstanceID) bool { return instance != status.Instance })
		statuses[index].ReplacedInstances = appendAllUnique(status.ReplacedInstances, others)
	}
}

// listInstances returns the present instance and the RecreatedInstances of each named node.
func (s *state) listInstances(names []string) map[string][]chain.InstanceID {
	instances := map[string][]chain.InstanceID{}
	for _, entry := range s.findEntries(names) {
		known := appendAllUnique([]chain.InstanceID{entry.Instance}, s.Settings.RecreatedInstances[entry.Name])
		instances[entry.Name] = filterSlice(known, func(instance chain.InstanceID) bool { return !instance.IsZero() })
	}
	return instances
}
