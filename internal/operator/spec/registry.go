package spec

import (
	"cmp"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/agent"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// DeriveRegistryKey returns the key of the registry of s, or nil in a viewer's directory. It derives from the account seed,
// which outlasts every rotation and reaches no host. A restore changes it, so the earlier network's entries do not count.
func (d *Directory) DeriveRegistryKey(s *State) (inventory.RegistryKey, error) {
	if d.IsViewer() {
		return nil, nil
	}
	seed, err := d.GetAccountSeed()
	if err != nil {
		return nil, fmt.Errorf("the registry of hosts needs the account seed: %w", err)
	}
	return hkdf.Key(sha256.New, seed[:], s.GenesisHash[:], fmt.Sprint("snownet registry 1, epoch ", s.Settings.RestoredEpoch), sha256.Size)
}

// SignRegistry returns the registry of s for the hosts. Without the account seed it reports that, and returns an empty
// one: nodes must still start and drain, and a change of the hosts fails for the operator file anyway.
func (d *Directory) SignRegistry(s *State) inventory.SignedRegistry {
	key, err := d.DeriveRegistryKey(s)
	if err != nil {
		d.ReportProgress("%v", err)
		return inventory.SignedRegistry{}
	}
	return key.Sign(s.Registry)
}

// SetHosts is this directory's own change of its hosts. It forgets the nodes of those that are gone.
func (s *State) SetHosts(records []inventory.HostRecord) {
	s.Registry = s.Registry.RegisterHosts(s.Hosts, records)
	s.replaceHosts(records)
}

func (s *State) replaceHosts(records []inventory.HostRecord) {
	isListed := collections.BuildSet(collections.Map(records, func(record inventory.HostRecord) string { return record.Address }))
	s.Hosts, s.Nodes = records, collections.Filter(s.Nodes, func(entry NodeEntry) bool { return isListed[entry.Host] })
}

// DeleteNodes forgets the named nodes, and keeps every directory from creating them again.
func (s *State) DeleteNodes(names []string) {
	s.Registry.Deleted = s.Registry.Deleted.Add(names...)
	s.Nodes = collections.Filter(s.Nodes, func(entry NodeEntry) bool { return !slices.Contains(names, entry.Name) })
}

// ApplyRegistry merges other, takes over the changes that other directories have registered, and reports whether
// the hosts or the nodes have changed. A node changes only if its host is in reports and shows no sign of the change.
// One that has missed its drain thus has inventory.NodeStatus.MissedDrain in every directory.
func (s *State) ApplyRegistry(other inventory.Registry, reports map[string][]host.NodeStatus) (hasChanged bool) {
	lacksReport := func(entry NodeEntry, isMatch func(host.NodeStatus) bool) bool {
		hostReports, hasAnswered := reports[entry.Host]
		return hasAnswered && !slices.ContainsFunc(hostReports, func(report host.NodeStatus) bool { return report.Name == entry.Name && isMatch(report) })
	}
	previousHosts, previousNodes := s.Hosts, s.Nodes
	s.Registry = s.Registry.Merge(other)
	if records := s.Registry.UpdateHosts(s.Hosts); !slices.Equal(records, s.Hosts) {
		s.replaceHosts(records)
	}
	s.Nodes = collections.Filter(s.Nodes, func(entry NodeEntry) bool {
		return !s.Registry.Deleted.Contains(entry.Name) || !lacksReport(entry, func(host.NodeStatus) bool { return true })
	})
	for index, entry := range s.Nodes {
		if entry.IsPresent() && s.Registry.Drained.Contains(entry.Name) && lacksReport(entry, func(report host.NodeStatus) bool { return report.Drained || report.Draining }) {
			s.Nodes[index].State = inventory.Drained
		}
	}
	return !slices.Equal(previousHosts, s.Hosts) || !slices.Equal(previousNodes, s.Nodes)
}

// SetHostAddresses is ApplyMoves for addresses that are indexed by host ID, so that a repetition changes nothing.
func (s *State) SetHostAddresses(addressesByID map[string]string) {
	moves := map[string]string{}
	for _, record := range s.Hosts {
		if address := addressesByID[record.ID]; address != "" {
			moves[record.Address] = address
		}
	}
	s.ApplyMoves(moves)
}

// ApplyMoves changes the addresses at once, since two hosts may have swapped theirs. A silent host
// whose address another one has taken keeps its nodes under an address that nothing answers at.
func (s *State) ApplyMoves(moves map[string]string) {
	moves = maps.Clone(moves)
	taken := collections.BuildSet(slices.Collect(maps.Values(moves)))
	for index, record := range s.Hosts {
		if moves[record.Address] == "" && taken[record.Address] {
			moves[record.Address] = agent.FormatPlaceholderAddress(cmp.Or(record.ID, fmt.Sprint("host", index)))
		}
		s.Hosts[index].Address = cmp.Or(moves[record.Address], record.Address)
	}
	for index, entry := range s.Nodes {
		s.Nodes[index].Host = cmp.Or(moves[entry.Host], entry.Host)
	}
}
