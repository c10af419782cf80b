package host

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/label"
	"rowena.example/snownet/internal/storage/store"
	"rowena.example/snownet/internal/storage/wal"
)

// nodeFilePattern matches the files that a node keeps in its data directory beside those of its store.
const nodeFilePattern = nodeconfig.PeerFileName + "|archives|diverged|invalid-proposals"

// wipeNode kills the node, deletes its data and formats its directory as a new instance.
func (l *Local) wipeNode(ctx context.Context, current *record, preconditions Preconditions) error {
	found := l.inspectLabels(current)
	if err := label.CheckErasable(found.expected, found.observed); err != nil && !found.awaitsMigration || found.Reason == label.OtherOwner {
		return found.Err()
	}
	if err := current.stopProcess(ctx, syscall.SIGKILL); err != nil {
		return err
	}
	if err := l.checkHistoryIsCopied(current, preconditions.Copies); err != nil {
		return err
	}
	current.noteErasedKey()
	if err := current.deleteData(); err != nil {
		return err
	}
	return l.replaceInstance(current, found, label.Format)
}

// noteErasedKey adds the node's key, if it is readable, to r.ErasedKeys. The caller deletes the key, and then writes the record.
func (r *record) noteErasedKey() {
	if key, err := wal.ReadIdentity(r.DataDirectory); err == nil && key != 0 {
		r.ErasedKeys = append(r.ErasedKeys, key)
	}
}

// ListErasedKeys returns the keys that this host has deleted from the named node's data directory.
func (l *Local) ListErasedKeys(name string) ([]chain.ValidatorID, error) {
	current, err := l.readRecord(name)
	if err != nil {
		return nil, err
	}
	return current.ErasedKeys, nil
}

// adoptDisk makes the unavailable data directory of a stopped node a new instance with a new key.
func (l *Local) adoptDisk(current *record) error {
	found := l.inspectLabels(current)
	if found.IsAvailable() {
		return nil
	}
	if label.CheckAdoptable(found.expected, found.observed) != nil || found.Reason == label.OtherOwner {
		return found.Err()
	}
	current.StartFailure = ""
	return l.replaceInstance(current, found, label.Adopt)
}

// replaceInstance gives the data directory a new instance with writeLabels. The previous instance is recorded
// as possibly intact unless it was available, in which case the caller has erased it.
func (l *Local) replaceInstance(current *record, found labelInspection, writeLabels labelWriter) error {
	if !found.IsAvailable() {
		current.ReplacedInstances = append(current.ReplacedInstances, current.Instance)
	} else if current.NextInstance.IsZero() {
		current.NextInstance = chain.NewInstanceID()
		if err := current.write(); err != nil {
			return err
		}
	}
	if err := current.formatDisk(found, writeLabels); err != nil {
		return err
	}
	if err := current.write(); err != nil {
		return err
	}
	return l.writeBinding(current)
}

// finishInterruptedWipe labels the rest of a directory that has a NextInstance, and writes the record.
func (l *Local) finishInterruptedWipe(current *record) error {
	if current.NextInstance.IsZero() {
		return nil
	}
	if found := l.inspectLabels(current); found.IsAvailable() {
		return l.replaceInstance(current, found, label.Adopt) // A copy with the erased key may have taken the directory's path.
	}
	return nil
}

// labelWriter is label.Format or label.Adopt.
type labelWriter func(files vfs.FileSystem, dataDirectory string, written label.Label) error

// formatDisk draws r.Instance and labels the data directory with it. The caller writes the record.
func (r *record) formatDisk(found labelInspection, writeLabels labelWriter) error {
	if err := label.CheckAdoptable(found.expected, found.observed); err != nil {
		return err
	}
	if found.expected.Instance = chain.NewInstanceID(); found.IsAvailable() {
		found.expected.Instance = cmp.Or(r.NextInstance, found.expected.Instance)
	}
	if err := writeLabels(r.environment.Files, r.DataDirectory, found.expected); err != nil {
		return err
	}
	r.Instance, r.NextInstance = found.expected.Instance, chain.InstanceID{}
	return nil
}

// deleteNode kills the node and deletes its directory. It removes a link at or in the data directory without
// following it, and gives up the ownership of its target, which a copy of the root directory may then use.
func (l *Local) deleteNode(ctx context.Context, current *record, preconditions Preconditions) error {
	found := l.inspectLabels(current)
	var released []label.Part
	for _, part := range found.observed {
		part.IsLinked = hasLinkBelow(l.getPath(), part.Path) // A linked quarantine is only unlinked.
		result := label.Classify(found.expected, label.Observation{part})
		if isUnlinked := hasLinkBelow(current.directory, part.Path); isUnlinked && result.IsAvailable() {
			released = append(released, part)
		} else if !isUnlinked && (result.Reason == label.OtherOwner || result.Reason == label.OtherNetwork) {
			return result.Err()
		}
	}
	// A record that is about to be deleted needs no update, for which a full disk may have no space.
	if err := current.stopProcess(ctx, syscall.SIGKILL); err != nil && !statefile.IsDiskFull(err) {
		return err
	}
	if err := l.checkHistoryIsCopied(current, preconditions.Copies); err != nil {
		return err
	}
	for _, part := range released {
		_ = label.SetOwner(l.Environment.Files, part, vfs.FileID{}) // After a failure, a copy must adopt the target.
	}
	if err := current.removeDataLinks(); err != nil {
		return err
	}
	if err := current.deleteNodeFiles(); err != nil {
		return err
	}
	l.releasePorts(current.directory, current.PeerPort)
	if err := l.removeMarks(current.Name); err != nil {
		return err
	}
	// The labels outlast the record. After an interruption, a record without them would look like an unmounted disk.
	if err := statefile.RemoveTree(l.Environment.Files, current.getPath(recordFileName)); err != nil {
		return err
	}
	return errors.Join(statefile.ResetDirectory(l.Environment.Files, current.DataDirectory), statefile.RemoveTree(l.Environment.Files, current.directory))
}

// deleteData empties the data directory. Mount points and links stay, and only the node's own files are deleted behind them.
func (r *record) deleteData() error {
	if err := r.deleteNodeFiles(); err != nil {
		return err
	}
	return statefile.ResetDirectory(r.environment.Files, r.DataDirectory)
}

// deleteNodeFiles deletes the files that the node has written to its data directory, and keeps the labels.
func (r *record) deleteNodeFiles() error {
	if err := store.DeleteFiles(r.environment.Files, r.DataDirectory); err != nil {
		return err
	}
	// The record of a divergence must outlast the blocks that it is about.
	return statefile.RemoveMatching(r.environment.Files, r.DataDirectory, nodeFilePattern)
}

// removeDataLinks removes the data directory if it is a symbolic link, and otherwise the links in it.
func (r *record) removeDataLinks() error {
	if _, err := os.Readlink(r.DataDirectory); err == nil {
		return r.environment.Files.Remove(r.DataDirectory)
	}
	entries, err := os.ReadDir(r.DataDirectory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	for _, entry := range entries {
		if entry.Type() == fs.ModeSymlink {
			err = errors.Join(err, r.environment.Files.Remove(filepath.Join(r.DataDirectory, entry.Name())))
		}
	}
	return err
}

// removeMarks deletes the node's mark directory, unless it is behind a link and another root directory has used it last.
func (l *Local) removeMarks(name string) error {
	if hasLinkBelow(l.getPath(), l.getMarkDirectory(name)) && !l.isBound(name) {
		return nil
	}
	return statefile.RemoveTree(l.Environment.Files, l.getMarkDirectory(name))
}

// applyWithoutRecord gives up a node whose record is inaccessible, if request does so. Otherwise it returns recordErr.
func (l *Local) applyWithoutRecord(name string, request ActionRequest, recordErr error) error {
	switch {
	case request.Action == Delete && request.Preconditions == Preconditions{}:
		return l.removeMarks(name)
	case request.Action == Adopt && l.isBound(name):
		binding, err := l.openBinding(name)
		if err != nil {
			return err
		}
		return binding.Remove()
	}
	return recordErr
}
