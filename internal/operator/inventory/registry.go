package inventory

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"rowena.example/snownet/internal/platform/interval"
)

// Registry records which hosts a network has, and which of its nodes are gone for good. Every operator's directory keeps
// a copy, every host a SignedRegistry, and merging them in any order gives the same result. No method modifies a map or a slice.
type Registry struct {
	// Hosts is indexed by HostRecord.ID.
	Hosts map[string]Registration `json:"hosts,omitempty"`
	// Drained has the nodes that have left the roster, and Deleted those whose files were deleted or given up.
	Drained NameSet `json:"drained,omitempty"`
	Deleted NameSet `json:"deleted,omitempty"`
}

// Registration is the entry of one host in a Registry.
type Registration struct {
	Address  string `json:"address"`
	Site     string `json:"site,omitempty"`
	LoadOnly bool   `json:"load_only,omitempty"`
	// Version counts the changes of the entry. A removal wins against a concurrent change.
	Version   uint64 `json:"version,omitempty"`
	IsRemoved bool   `json:"removed,omitempty"`
}

func (r Registration) supersedes(other Registration) bool {
	if r.Version != other.Version {
		return r.Version > other.Version
	} else if r.IsRemoved != other.IsRemoved {
		return r.IsRemoved
	} else if r.LoadOnly != other.LoadOnly {
		return other.LoadOnly
	}
	return cmp.Or(cmp.Compare(r.Address, other.Address), cmp.Compare(r.Site, other.Site)) > 0
}

// Merge returns the union of r and other.
func (r Registry) Merge(other Registry) Registry {
	hosts := map[string]Registration{}
	maps.Copy(hosts, r.Hosts)
	for hostID, entry := range other.Hosts {
		if stored, isStored := hosts[hostID]; !isStored || entry.supersedes(stored) {
			hosts[hostID] = entry
		}
	}
	return Registry{hosts, interval.Merge(r.Drained, other.Drained), interval.Merge(r.Deleted, other.Deleted)}
}

// Encode returns the same JSON for equal registries.
func (r Registry) Encode() []byte {
	encoded, _ := json.Marshal(r) // No field can fail to encode.
	return encoded
}

// RegisterHosts returns r with the change of a directory's hosts from previous to current. An entry changes only if its
// record has, so an outdated directory undoes nothing. A host that has never answered has no ID, and is left out.
func (r Registry) RegisterHosts(previous, current []HostRecord) Registry {
	changes, isCurrent := map[string]Registration{}, map[string]bool{}
	for _, record := range current {
		isCurrent[record.ID], isCurrent[record.Address] = true, true
		entry := Registration{Address: record.Address, Site: record.Site, LoadOnly: record.LoadOnly}
		stored, isStored := r.Hosts[record.ID]
		if isStored {
			entry.Version = stored.Version + 1
		}
		isNew := !slices.ContainsFunc(previous, func(other HostRecord) bool { return other.ID == record.ID && other.Address == record.Address })
		if record.ID != "" && (!isStored || isNew && (stored.IsRemoved || stored.Address != record.Address)) {
			changes[record.ID] = entry
		}
	}
	for _, record := range previous {
		if isCurrent[record.Address] {
			continue
		}
		// The machines that the host has replaced have its address too.
		for hostID, stored := range r.Merge(Registry{}.RegisterHosts(nil, []HostRecord{record})).Hosts {
			if !stored.IsRemoved && !isCurrent[hostID] && (hostID == record.ID || stored.Address == record.Address) {
				stored.Version, stored.IsRemoved = stored.Version+1, true
				changes[hostID] = stored
			}
		}
	}
	return r.Merge(Registry{Hosts: changes})
}

// UpdateHosts returns records without the removed hosts, and with the others that it lacks.
func (r Registry) UpdateHosts(records []HostRecord) []HostRecord {
	updated := slices.DeleteFunc(slices.Clone(records), func(record HostRecord) bool { return r.Hosts[record.ID].IsRemoved })
	isListed := map[string]bool{}
	for _, record := range updated {
		isListed[record.ID], isListed[record.Address] = true, true
	}
	for index, record := range updated {
		if record.ID == "" { // It has not answered this directory, but its later removal must apply.
			if hostIDs := r.listHostsAt(record.Address); len(hostIDs) == 1 && !isListed[hostIDs[0]] {
				updated[index].ID, isListed[hostIDs[0]] = hostIDs[0], true
			}
		}
	}
	for _, hostID := range slices.Sorted(maps.Keys(r.Hosts)) {
		if entry := r.Hosts[hostID]; !entry.IsRemoved && !isListed[hostID] && !isListed[entry.Address] {
			isListed[entry.Address] = true
			updated = append(updated, HostRecord{ID: hostID, Address: entry.Address, Site: entry.Site, LoadOnly: entry.LoadOnly, IsFromRegistry: true})
		}
	}
	if len(updated) == 0 { // Two directories have removed each other's last host. An empty list would mean one machine.
		return records
	}
	return updated
}

// listHostsAt returns the IDs of the hosts that have address, and are not removed.
func (r Registry) listHostsAt(address string) (hostIDs []string) {
	for hostID, entry := range r.Hosts {
		if entry.Address == address && !entry.IsRemoved {
			hostIDs = append(hostIDs, hostID)
		}
	}
	return hostIDs
}

// IsRemovedAddress reports whether address is that of a removed host, and of no other.
func (r Registry) IsRemovedAddress(address string) (isRemoved bool) {
	for _, entry := range r.Hosts {
		if entry.Address == address {
			if isRemoved = entry.IsRemoved; !isRemoved {
				break
			}
		}
	}
	return isRemoved
}

// NameSet holds launcher names, as the ranges of their indexes.
type NameSet []interval.Range

// Add returns s with the launcher names among names.
func (s NameSet) Add(names ...string) NameSet {
	var added NameSet
	for _, name := range names {
		if index, isLauncherName := ParseLauncherName(name); isLauncherName {
			added = append(added, interval.Range{First: uint64(index), Last: uint64(index)})
		}
	}
	return interval.Merge(s, added)
}

// Contains reports whether name is in s.
func (s NameSet) Contains(name string) bool {
	index, isLauncherName := ParseLauncherName(name)
	return isLauncherName && interval.Contains(s, uint64(index))
}
