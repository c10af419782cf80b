package host

import (
	"path/filepath"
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

// readRetiredArchives returns the names that the operator has written to the control file. It returns none once the
// node has lost the file that says which it has applied: it would retire them again, although they may have returned.
func (r *record) readRetiredArchives() []string {
	control, err := statefile.ReadJSON[nodeconfig.Control](r.getPath(controlFileName))
	if err != nil || !statefile.Exists(filepath.Join(r.DataDirectory, nodeconfig.ArchiveFileName)) {
		return nil
	}
	return control.RetiredArchives
}

// publishArchiveNames is updateArchiveNames, and passes any change on to the node.
func (r *record) publishArchiveNames(names nodeconfig.ArchiveNames) error {
	r.updateArchiveNames(names)
	if control, err := statefile.ReadJSON[nodeconfig.Control](r.getPath(controlFileName)); err == nil && reflect.DeepEqual(control.ArchiveNames, r.ArchiveNames) {
		return nil
	}
	return r.publishControl()
}
