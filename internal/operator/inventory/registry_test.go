package inventory

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newHostRecord(index int) HostRecord {
	return HostRecord{ID: fmt.Sprint("id", index), Address: fmt.Sprint("host", index)}
}

func listHostIDs(records []HostRecord) (hostIDs []string) {
	for _, record := range records {
		hostIDs = append(hostIDs, record.ID)
	}
	return slices.Sorted(slices.Values(hostIDs))
}

// A directory observes before it changes its hosts. Between those times it may publish its outdated copy.
func TestEveryDirectoryListsTheHostsOfTheLastChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type directory struct {
			hosts    []HostRecord
			registry Registry
		}
		expected := []HostRecord{newHostRecord(0), newHostRecord(1)}
		directories, shared := slices.Repeat([]directory{{hosts: expected}}, 3), Registry{}
		for range rapid.IntRange(1, 30).Draw(t, "step count") {
			acting := &directories[rapid.IntRange(0, 2).Draw(t, "directory")]
			acting.registry = acting.registry.RegisterHosts(acting.hosts, acting.hosts)
			if rapid.Bool().Draw(t, "changes a host") {
				acting.registry = acting.registry.Merge(shared)
				acting.hosts = acting.registry.UpdateHosts(acting.hosts)
				require.Equal(t, listHostIDs(expected), listHostIDs(acting.hosts))
				changed := newHostRecord(rapid.IntRange(1, 4).Draw(t, "host"))
				if expected = slices.DeleteFunc(slices.Clone(acting.hosts), func(record HostRecord) bool { return record.ID == changed.ID }); len(expected) == len(acting.hosts) {
					expected = append(expected, changed)
				}
				acting.hosts, acting.registry = expected, acting.registry.RegisterHosts(acting.hosts, expected)
			}
			require.Equal(t, acting.registry.Merge(shared).Encode(), shared.Merge(acting.registry).Encode())
			shared = shared.Merge(acting.registry)
		}
	})
}

func TestRegistryFollowsAMovedHostAndForgetsTheMachineThatItReplaced(t *testing.T) {
	other, original := newHostRecord(0), newHostRecord(1)
	spare := HostRecord{ID: "spare", Address: original.Address}
	moved := HostRecord{ID: "spare", Address: "elsewhere"}
	registry := Registry{}.RegisterHosts(nil, []HostRecord{other, original}).RegisterHosts([]HostRecord{other, original}, []HostRecord{other, spare})
	require.Equal(t, []HostRecord{other, original}, registry.UpdateHosts([]HostRecord{other, original}), "one address is one host")
	registry = registry.RegisterHosts([]HostRecord{other, spare}, []HostRecord{other, moved})
	moved.IsFromRegistry = true
	require.Equal(t, []HostRecord{other, moved}, registry.UpdateHosts([]HostRecord{other, original}))
}

func TestHostThatHasNeverAnsweredIsRemovedByItsAddress(t *testing.T) {
	kept, silent := newHostRecord(0), newHostRecord(1)
	registry := Registry{}.RegisterHosts(nil, []HostRecord{kept, silent}).RegisterHosts([]HostRecord{kept, {Address: silent.Address}}, []HostRecord{kept})
	require.Equal(t, []HostRecord{kept}, registry.UpdateHosts([]HostRecord{kept, silent}))
}

func TestHostThatWasSilentDuringAnAttachFollowsItsRemoval(t *testing.T) {
	records := []HostRecord{{ID: "A", Address: "a:1"}, {ID: "B", Address: "b:1"}}
	registry := Registry{}.RegisterHosts(nil, records)
	attached := registry.UpdateHosts([]HostRecord{records[0], {Address: "b:1"}})
	require.Equal(t, records[:1], registry.RegisterHosts(records, records[:1]).UpdateHosts(attached))
}

func TestOnlyEntriesWithTheOperatorsTagAreVerified(t *testing.T) {
	key, records := RegistryKey("operators"), []HostRecord{newHostRecord(0), newHostRecord(1)}
	registry := Registry{Drained: NameSet{}.Add("n1"), Deleted: NameSet{}.Add("n2")}.RegisterHosts(nil, records)
	require.Equal(t, registry, key.Verify(key.Sign(registry)))
	require.Equal(t, registry, RegistryKey(nil).Verify(key.Sign(registry)))
	require.Equal(t, "{}", string(key.Verify(RegistryKey("host").Sign(registry)).Encode()))

	edited := key.Sign(registry)
	edited.Drained, edited.Deleted = edited.Deleted, edited.Drained
	removal := edited.Hosts[records[0].ID]
	edited.Hosts["copied"], removal.IsRemoved = removal, true
	edited.Hosts[records[0].ID] = removal
	require.Equal(t, Registry{}.RegisterHosts(nil, records[1:]), key.Verify(edited))
}

func TestHostMergesSignedCopiesAsADirectoryDoes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := RegistryKey("operators")
		var expected Registry
		var stored SignedRegistry
		for range rapid.IntRange(1, 8).Draw(t, "copy count") {
			record := newHostRecord(rapid.IntRange(0, 2).Draw(t, "host"))
			entry := Registration{Address: record.Address, Version: rapid.Uint64Max(2).Draw(t, "version"), IsRemoved: rapid.Bool().Draw(t, "is removed")}
			sent := Registry{Hosts: map[string]Registration{record.ID: entry}}
			for _, index := range rapid.SliceOf(rapid.IntRange(0, 12)).Draw(t, "indexes") {
				sent.Deleted = sent.Deleted.Add(fmt.Sprint("n", index))
			}
			expected, stored = expected.Merge(sent), stored.Merge(key.Sign(sent))
			require.Equal(t, expected.Encode(), key.Verify(stored).Encode())
		}
		require.Equal(t, key.Sign(expected).Encode(), stored.Merge(key.Sign(expected)).Encode(), "the digests agree after a publication")
	})
}
