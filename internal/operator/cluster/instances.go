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
