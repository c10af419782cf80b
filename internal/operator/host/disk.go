package host

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"rowena.example/snownet/internal/storage"
	"rowena.example/snownet/internal/storage/label"
)

// labelInspection is one inspection of the labels of a node's data directory.
type labelInspection struct {
	label.Classification
	expected label.Label
	observed label.Observation
	// awaitsMigration says that neither the record nor the directory has an instance yet, and that the
	// directory has files or has never had any. The migration labels it, or refuses to.
	awaitsMigration bool
}

// checkUsable returns a *label.UnavailableError unless the directory is available or awaits its migration.
func (d labelInspection) checkUsable() error {
	if d.awaitsMigration {
		return nil
	}
	return d.Err()
}

// inspectLabels is the one source of what hosts and operators know about a data directory's labels.
func (l *Local) inspectLabels(current *record) labelInspection {
	genesisHash, genesisErr := l.readGenesisHash(current.Name)
	owner, ownerErr := l.Environment.Files.GetFileID(l.options.RootDirectory)
	found := labelInspection{
		expected: label.Label{GenesisHash: genesisHash, NodeName: current.Name, Instance: current.Instance, Owner: owner},
		observed: label.Observe(l.Environment.Files, current.DataDirectory),
	}
	for index := range found.observed {
		part := &found.observed[index]
		part.IsLinked = hasLinkBelow(l.getPath(), part.Path)
		part.Err = cmp.Or(checkLinkTarget(part.Path), part.Err, genesisErr, ownerErr)
		if part.Label != nil && !current.NextInstance.IsZero() && part.Label.Instance == current.NextInstance {
			part.Label.Instance = current.Instance
		}
	}
	// The quarantine has no label, so the data directory's names its owner.
	found.observed[0].IsLinked = hasLinkBelow(l.getPath(), filepath.Join(current.DataDirectory, storage.QuarantineDirectoryName))
	found.Classification = addRemedy(label.Classify(found.expected, found.observed), current.Name)
	found.awaitsMigration = current.Instance.IsZero() && found.observed[0].Label == nil &&
		label.CheckAdoptable(found.expected, found.observed) == nil && (found.observed.MayHaveFiles() || !current.wasStarted())
	if l.hasSharedMarks(current) {
		found.Reason, found.IsEmpty, found.awaitsMigration = label.OtherOwner, false, false
		found.Description = l.getMarkDirectory(current.Name) + " is shared with another copy of the network through a symbolic link: replace the link with a copy of its target"
	}
	return found
}

// hasSharedMarks reports whether the node's marks are behind a link, and bound to another data directory that exists.
// A start or a new instance would take them from that directory, whose restore would then go unnoticed.
func (l *Local) hasSharedMarks(current *record) bool {
	if !hasLinkBelow(l.getPath(), l.getMarkDirectory(current.Name)) {
		return false
	}
	binding, _ := l.openBinding(current.Name) // After an error, it binds nothing.
	bound := identifyFile(binding.ReadDataDirectory())
	return bound != fileIdentity{} && bound != identifyFile(current.DataDirectory)
}

// addRemedy adds the command that ends an unavailable state for good.
func addRemedy(result label.Classification, name string) label.Classification {
	return result.AddAdoptionAdvice("'snownet up --adopt " + name + "'")
}

// hasLinkBelow reports whether a symbolic link lies on the way from the clean path ancestor, exclusive, to its descendant path.
func hasLinkBelow(ancestor, path string) bool {
	for ; len(path) > len(ancestor); path = filepath.Dir(path) {
		if _, err := os.Readlink(path); err == nil {
			return true
		}
	}
	return false
}

// checkLinkTarget fails if path is a dangling symbolic link.
func checkLinkTarget(path string) error {
	if target, err := os.Readlink(path); err == nil && identifyFile(path) == (fileIdentity{}) {
		return fmt.Errorf("%s is a symbolic link to %s, which is missing", path, target)
	}
	return nil
}

// checkRecordIsAbsent returns a *label.UnavailableError if the named node's missing record may be on an unmounted disk.
func (l *Local) checkRecordIsAbsent(name string) error {
	directory := l.getPath(nodesDirectoryName, name)
	result := label.Classification{Reason: label.Missing, Description: fmt.Sprintf("%s has no %s, so its disk may be unmounted: mount it", directory, recordFileName)}
	if err := cmp.Or(checkLinkTarget(filepath.Dir(directory)), checkLinkTarget(directory)); err != nil {
		result = label.Classify(label.Label{}, label.Observation{{Path: directory, Err: err}})
	} else if !l.isBound(name) {
		return nil
	}
	return addRemedy(result, name).Err()
}

// openBinding returns the label.Binding that the named node checks at its start.
func (l *Local) openBinding(name string) (label.Binding, error) {
	genesisHash, err := l.readGenesisHash(name)
	return label.NewBinding(l.Environment.Files, l.getMarkDirectory(name), genesisHash, name), err
}

// isBound reports whether the named node's binding is for this root directory, or is unreadable.
func (l *Local) isBound(name string) bool {
	binding, err := l.openBinding(name)
	if err != nil {
		return false
	}
	instance, err := binding.ReadInstance(l.getPath(nodesDirectoryName, name, dataDirectoryName))
	return err != nil || !instance.IsZero()
}

// claimDisk makes this root directory the owner of an available data directory, and puts its instance in
// current, which the caller writes. It ignores failures, because a node must also start on a full disk.
func (l *Local) claimDisk(current *record, found labelInspection) {
	if !found.IsAvailable() {
		return
	}
	current.Instance = found.Instance
	for _, part := range found.observed {
		_ = label.SetOwner(l.Environment.Files, part, found.expected.Owner)
	}
	_ = l.writeBinding(current)
}

func (l *Local) writeBinding(current *record) error {
	binding, err := l.openBinding(current.Name)
	if err != nil {
		return err
	}
	return binding.WriteInstance(current.DataDirectory, current.Instance)
}

// recordMigratedInstance stores the instance that a migration has given the node's data directory.
func (l *Local) recordMigratedInstance(ctx context.Context, current *record) {
	if !current.Instance.IsZero() || !l.inspectLabels(current).IsAvailable() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, exitRecheckTimeout)
	defer cancel()
	// After a failure, the next status tries again.
	_ = l.runNodeLocked(ctx, current.Name, func(latest *record) error {
		l.claimDisk(latest, l.inspectLabels(latest))
		current.Instance = latest.Instance
		return latest.write()
	})
}
