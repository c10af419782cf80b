package inventory

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"

	"rowena.example/snownet/internal/platform/interval"
)

// registryTagSize is the length of a truncated HMAC-SHA256.
const registryTagSize = 16

// SignedRegistry is the form in which hosts store a Registry. Each entry has its own tag, so that a host can merge
// copies without the RegistryKey. A host can thus withhold an entry, but cannot make an operator accept one.
type SignedRegistry struct {
	Hosts   map[string]SignedRegistration `json:"hosts,omitempty"`
	Drained []SignedRange                 `json:"drained,omitempty"`
	Deleted []SignedRange                 `json:"deleted,omitempty"`
}

// SignedRegistration is the entry of one host in a SignedRegistry.
type SignedRegistration struct {
	Registration
	Tag []byte `json:"tag,omitempty"`
}

// SignedRange is one range of a NameSet in a SignedRegistry.
type SignedRange struct {
	interval.Range
	Tag []byte `json:"tag,omitempty"`
}

// RegistryKey authenticates the entries of a registry. Every operator has it, and no host does.
// The nil key, which is a viewer's, accepts every entry.
type RegistryKey []byte

func (k RegistryKey) computeTag(fields ...any) []byte {
	mac := hmac.New(sha256.New, k)
	_ = json.NewEncoder(mac).Encode(fields) // No field can fail to encode.
	return mac.Sum(nil)[:registryTagSize]
}

func (k RegistryKey) acceptsTag(tag []byte, fields ...any) bool {
	return k == nil || hmac.Equal(tag, k.computeTag(fields...))
}

// Sign returns the same result in every directory that has r.
func (k RegistryKey) Sign(r Registry) SignedRegistry {
	signNames := func(kind string, names NameSet) (signed []SignedRange) {
		for _, indexes := range names {
			signed = append(signed, SignedRange{indexes, k.computeTag(kind, indexes)})
		}
		return signed
	}
	hosts := map[string]SignedRegistration{}
	for hostID, entry := range r.Hosts {
		hosts[hostID] = SignedRegistration{entry, k.computeTag("host", hostID, entry)}
	}
	return SignedRegistry{hosts, signNames("drained", r.Drained), signNames("deleted", r.Deleted)}
}

// Verify returns the entries of signed that k has signed.
func (k RegistryKey) Verify(signed SignedRegistry) Registry {
	verifyNames := func(kind string, ranges []SignedRange) (names NameSet) {
		for _, entry := range ranges {
			if k.acceptsTag(entry.Tag, kind, entry.Range) {
				names = append(names, entry.Range)
			}
		}
		return interval.Merge(names)
	}
	hosts := map[string]Registration{}
	for hostID, entry := range signed.Hosts {
		if k.acceptsTag(entry.Tag, "host", hostID, entry.Registration) {
			hosts[hostID] = entry.Registration
		}
	}
	return Registry{hosts, verifyNames("drained", signed.Drained), verifyNames("deleted", signed.Deleted)}
}

// Merge returns the union of r and newer. Of two equal entries it keeps that of newer, which replaces a damaged tag.
func (r SignedRegistry) Merge(newer SignedRegistry) SignedRegistry {
	hosts := map[string]SignedRegistration{}
	maps.Copy(hosts, newer.Hosts)
	for hostID, stored := range r.Hosts {
		if entry, isListed := hosts[hostID]; !isListed || stored.supersedes(entry.Registration) {
			hosts[hostID] = stored
		}
	}
	return SignedRegistry{hosts, mergeSignedRanges(r.Drained, newer.Drained), mergeSignedRanges(r.Deleted, newer.Deleted)}
}

// mergeSignedRanges omits each range that another one contains. It cannot join two, which would need a new tag.
func mergeSignedRanges(stored, newer []SignedRange) (merged []SignedRange) {
	for _, entry := range slices.SortedStableFunc(slices.Values(slices.Concat(newer, stored)), func(a, b SignedRange) int {
		return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.Last, a.Last))
	}) {
		if len(merged) == 0 || entry.Last > merged[len(merged)-1].Last {
			merged = append(merged, entry)
		}
	}
	return merged
}

// Encode returns the same JSON for equal registries.
func (r SignedRegistry) Encode() []byte {
	encoded, _ := json.Marshal(r) // No field can fail to encode.
	return encoded
}
