package host

import (
	"reflect"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
)

// updateArchiveNames replaces the known names and adds to the lost ones, unless names has neither.
func (r *record) updateArchiveNames(names nodeconfig.ArchiveNames) {
	if len(names.KnownArchives)+len(names.LostArchives) > 0 {
		r.ArchiveNames = nodeconfig.ArchiveNames{KnownArchives: names.KnownArchives, LostArchives: nodeconfig.MergePositions(r.ArchiveNames.LostArchives, names.LostArchives)}
	}
}

// publishArchiveNames is updateArchiveNames, and passes any change on to the node.
func (r *record) publishArchiveNames(names nodeconfig.ArchiveNames) error {
	r.updateArchiveNames(names)
	if control, err := statefile.ReadJSON[nodeconfig.Control](r.getPath(controlFileName)); err == nil && reflect.DeepEqual(control.ArchiveNames, r.ArchiveNames) {
		return nil
	}
	return r.publishControl()
}
