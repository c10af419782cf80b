package host

import (
	"slices"

	"rowena.example/snownet/internal/node/nodeconfig"
)

// maxRetiredArchives bounds the retired names in a record. The oldest is dropped, long after the node has stored it.
const maxRetiredArchives = 32

// updateArchiveNames replaces the known names and adds to the retired ones, unless names is empty.
func (r *record) updateArchiveNames(names nodeconfig.ArchiveNames) {
	if len(names.KnownArchives)+len(names.RetiredArchives) == 0 {
		return
	}
	earlier := slices.DeleteFunc(slices.Clone(r.ArchiveNames.RetiredArchives), func(name string) bool { return slices.Contains(names.RetiredArchives, name) })
	names.RetiredArchives = slices.Concat(earlier[max(0, len(earlier)-maxRetiredArchives):], names.RetiredArchives)
	r.ArchiveNames = names
}
