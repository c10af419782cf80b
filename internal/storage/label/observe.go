package label

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage"
)

// Part describes the data directory or one of its labeled subdirectories.
type Part struct {
	Path string
	// Label is nil if the directory or its label does not exist.
	Label *Label
	// HasFiles says that a subdirectory has files besides its label. For the data directory itself, it describes the quarantine.
	HasFiles bool
	// IsLinked says that a symbolic link below the host's root directory leads to Path. The host sets it.
	IsLinked bool
	// Err is set if the directory or its label cannot be read.
	Err error
}

// Observation has the Part of a data directory, followed by those of its subdirectories.
type Observation []Part

// Observe reads the labels of dataDirectory. It takes no lock and writes nothing.
func Observe(files vfs.FileSystem, dataDirectory string) (observed Observation) {
	for index, path := range storage.ListLabeledDirectories(dataDirectory) {
		part, listedPath := Part{Path: path}, path
		if index == 0 {
			listedPath = filepath.Join(path, storage.QuarantineDirectoryName)
		}
		label, labelErr := Read(files, path)
		if labelErr == nil {
			part.Label = &label
		}
		entries, listErr := files.ListFiles(listedPath)
		part.HasFiles = slices.ContainsFunc(entries, func(entry vfs.Entry) bool {
			return strings.TrimSuffix(entry.Name, vfs.TemporarySuffix) != storage.LabelFileName
		})
		for _, err := range []error{listErr, labelErr} {
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				part.Err = err
			}
		}
		observed = append(observed, part)
	}
	return observed
}

// MayHaveFiles reports whether any part has files or is unreadable.
func (o Observation) MayHaveFiles() bool {
	return slices.ContainsFunc(o, func(part Part) bool { return part.HasFiles || part.Err != nil })
}
