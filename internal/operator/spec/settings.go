package spec

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/storage/history"
)

// MergeInstances adds instances to the RecreatedInstances of the named node.
func (s *Settings) MergeInstances(name string, instances ...chain.InstanceID) {
	known := s.RecreatedInstances[name]
	if merged := collections.AppendAllUnique(slices.Clip(known), instances); len(merged) > len(known) {
		byName := map[string][]chain.InstanceID{}
		maps.Copy(byName, s.RecreatedInstances)
		byName[name], s.RecreatedInstances = merged, byName
	}
}

// AddReplacedInstances adds each node's RecreatedInstances, except its present one, to those that its host has reported.
func (s *Settings) AddReplacedInstances(statuses []inventory.NodeStatus) {
	for index, status := range statuses {
		others := collections.Filter(s.RecreatedInstances[status.Name], func(instance chain.InstanceID) bool { return instance != status.Instance })
		statuses[index].ReplacedInstances = collections.AppendAllUnique(status.ReplacedInstances, others)
	}
}

// ServingCopy identifies the copy of a node that served last. The zero value means that it is unknown.
type ServingCopy struct {
	HostID string `json:"host_id,omitempty"`
	// SeenAtUnixMs orders the values of one node. It is 0 if HostID was inferred from network.json.
	SeenAtUnixMs int64 `json:"seen_at_unix_ms,omitempty"`
}

// MergeServingCopy stores value for the named node, unless s has a newer one.
func (s *Settings) MergeServingCopy(name string, value ServingCopy) {
	if stored, isStored := s.ServingCopies[name]; !isStored || value.SeenAtUnixMs > stored.SeenAtUnixMs || stored.HostID == "" && value.HostID != "" {
		merged := map[string]ServingCopy{}
		maps.Copy(merged, s.ServingCopies)
		merged[name] = value
		s.ServingCopies = merged
	}
}

// DecodeSettings returns a host's copy of the settings, or the zero value if it has none.
func DecodeSettings(description host.Description) (decoded Settings) {
	_ = json.Unmarshal(description.Settings, &decoded)
	return decoded
}

// MergeChanges takes the values that change after the network's creation from other, where those are newer.
func (s *Settings) MergeChanges(other Settings) {
	s.NextNodeIndex = max(s.NextNodeIndex, other.NextNodeIndex)
	s.MergeRecovery(other.RecoveryRecord)
	if other.RetentionSetAtUnixMs > s.RetentionSetAtUnixMs {
		s.RetentionBytes, s.RetentionSetAtUnixMs = other.RetentionBytes, other.RetentionSetAtUnixMs
	}
	if other.VerifySetAtUnixMs > s.VerifySetAtUnixMs {
		s.Verify, s.VerifySetAtUnixMs = other.Verify, other.VerifySetAtUnixMs
	}
	if other.HistoryStoresSetAtUnixMs > s.HistoryStoresSetAtUnixMs {
		s.HistoryStores, s.RemovedStores, s.HistoryStoresSetAtUnixMs = other.HistoryStores, other.RemovedStores, other.HistoryStoresSetAtUnixMs
	}
	for name, instances := range other.RecreatedInstances {
		s.MergeInstances(name, instances...)
	}
	for name, value := range other.ServingCopies {
		s.MergeServingCopy(name, value)
	}
}

// GetVerification returns the mode that an operator has named, or "".
func (s Settings) GetVerification() chain.Verification {
	if s.Verify == "" && s.VerifySetAtUnixMs != 0 {
		return chain.VerifyShared
	}
	return s.Verify
}

// SetVerification stores mode, which must not be empty. It omits chain.VerifyShared, which release 4 would copy to
// a new node that then cannot start. A nowUnixMs of 0 orders the change before any that has a time.
func (s *Settings) SetVerification(mode chain.Verification, nowUnixMs int64) {
	if mode == chain.VerifyShared {
		mode = ""
	}
	s.Verify, s.VerifySetAtUnixMs = mode, max(nowUnixMs, s.VerifySetAtUnixMs+1)
}

// ListSitePairs returns the pairs of site indexes, nearest first: 0-1, 1-2, 0-2 for three sites.
func ListSitePairs(siteCount int) [][2]int {
	var pairs [][2]int
	for distance := 1; distance < siteCount; distance++ {
		for first := range siteCount - distance {
			pairs = append(pairs, [2]int{first, first + distance})
		}
	}
	return pairs
}

func FormatSiteName(index int) string { return "site" + strconv.Itoa(index) }

// BuildRoundTripTable returns the emulated round trips, indexed by two site names.
func (s Settings) BuildRoundTripTable() map[string]map[string]float64 {
	if len(s.SiteRoundTripsMs) == 0 {
		return nil
	}
	table := map[string]map[string]float64{}
	for _, site := range s.Sites {
		table[site] = map[string]float64{}
	}
	for index, pair := range ListSitePairs(len(s.Sites)) {
		first, second := s.Sites[pair[0]], s.Sites[pair[1]]
		table[first][second], table[second][first] = s.SiteRoundTripsMs[index], s.SiteRoundTripsMs[index]
	}
	return table
}

// Settings is the part of the state of which every host keeps a copy, for Attach.
type Settings struct {
	Sites []string `json:"sites"`
	// SiteRoundTripsMs holds the emulated round trips, in the order of ListSitePairs.
	SiteRoundTripsMs  []float64           `json:"site_round_trips_ms,omitempty"`
	RetentionBytes    int64               `json:"retention_bytes,omitempty"`
	HistoryStores     history.StoreConfig `json:"history_stores,omitzero"`
	ReceiveIntervalMs float64             `json:"receive_interval_ms,omitempty"`
	ArchiveCount      int                 `json:"archive_count"`
	FirstRelease      string              `json:"first_release"`
	NextNodeIndex     int                 `json:"next_node_index"`
	// FirstReleaseSHA256 is that of FirstRelease at the network's creation. It is zero if release 4 has created it.
	FirstReleaseSHA256 chain.Hash `json:"first_release_sha256,omitzero"`
	// Verify is the stored form of GetVerification. VerifySetAtUnixMs orders its changes, and is 0 until an operator names a mode.
	Verify            chain.Verification `json:"verify,omitempty"`
	VerifySetAtUnixMs int64              `json:"verify_set_at_unix_ms,omitempty"`
	// RemovedStores are no longer among HistoryStores, and archive nodes may write to them until the restart that removes them has finished.
	RemovedStores history.StoreConfig `json:"removed_stores,omitzero"`
	// HistoryStoresSetAtUnixMs orders the changes of HistoryStores and RemovedStores.
	HistoryStoresSetAtUnixMs int64 `json:"history_stores_set_at_unix_ms,omitempty"`
	// RetentionSetAtUnixMs orders the changes of RetentionBytes, which any directory may make.
	RetentionSetAtUnixMs int64 `json:"retention_set_at_unix_ms,omitempty"`
	// RecreatedInstances has the instances before and after each creation of a node on a host without its
	// record. Any of them may be intact, since that host's disk may only have been unmounted. It is replaced, never modified.
	RecreatedInstances map[string][]chain.InstanceID `json:"recreated_instances,omitempty"`
	// ServingCopies has the name of each node that was created again or has several copies. It is replaced, never modified.
	ServingCopies map[string]ServingCopy `json:"serving_copies,omitempty"`
	RecoveryRecord
	// RestoredEpoch is the Origin.Epoch of the restore that has created the network, or 0. MergeChanges leaves it alone.
	RestoredEpoch uint32 `json:"restored_epoch,omitempty"`

	ClientAccounts accountset.Set `json:"client_accounts,omitempty"`
}
