package host

import (
	"maps"
	"reflect"
	"slices"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

// maxRetiredArchives bounds the retired names in a record. The oldest is dropped, long after the node has stored it.
const maxRetiredArchives = 32

// updateArchiveNames replaces the known names and adds to the retired and the lost ones, unless names is
// empty. A node applies a retirement at each start, so that of a name which is known again is dropped.
func (r *record) updateArchiveNames(names nodeconfig.ArchiveNames) {
	if len(names.KnownArchives)+len(names.RetiredArchives)+len(names.LostArchives) == 0 {
		return
	}
	earlier := slices.DeleteFunc(slices.Clone(r.ArchiveNames.RetiredArchives), func(name string) bool {
		return slices.Contains(names.RetiredArchives, name) || slices.Contains(names.KnownArchives, name)
	})
	names.RetiredArchives = slices.Concat(earlier[max(0, len(earlier)-maxRetiredArchives):], names.RetiredArchives)
	if lost := maps.Clone(r.ArchiveNames.LostArchives); lost != nil {
		maps.Copy(lost, names.LostArchives)
		names.LostArchives = lost
	}
	r.ArchiveNames = names
}

// publishArchiveNames is updateArchiveNames, and passes any change on to the node.
func (r *record) publishArchiveNames(names nodeconfig.ArchiveNames) error {
	r.updateArchiveNames(names)
	if control, err := statefile.ReadJSON[nodeconfig.Control](r.getPath(controlFileName)); err == nil && reflect.DeepEqual(control.ArchiveNames, r.ArchiveNames) {
		return nil
	}
	return r.publishControl()
}
