package profiling

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/pprof/profile"

	"rowena.example/snownet/internal/operator/host"
)

const fileSuffix = ".pprof"

// File is one saved profile, of one node or, without Node, of all the nodes of Release.
type File struct {
	Path string `json:"path"`
	// Kind is "cpu" or "heap".
	Kind    string `json:"kind"`
	Release string `json:"release"`
	Node    string `json:"node,omitempty"`
}

// CheckUnused returns an error if directory holds a profile.
func CheckUnused(directory string) error {
	if names, _ := fs.Glob(os.DirFS(directory), "*"+fileSuffix); len(names) > 0 { // The pattern is valid.
		return fmt.Errorf("%s already holds the profile %s", directory, names[0])
	}
	return nil
}

// SaveFiles writes each profile of recordings to directory, and then those of SaveReleaseFiles.
func SaveFiles(directory string, recordings []Recording) ([]File, error) {
	files, err := saveSums(directory, recordings, func(recording Recording) File { return File{Release: recording.Release, Node: recording.Node} })
	if err != nil {
		return nil, err
	}
	releaseFiles, err := SaveReleaseFiles(directory, recordings)
	return append(files, releaseFiles...), err
}

// SaveReleaseFiles writes, for each release and kind, the sum of the profiles in recordings to directory.
func SaveReleaseFiles(directory string, recordings []Recording) ([]File, error) {
	return saveSums(directory, recordings, func(recording Recording) File { return File{Release: recording.Release} })
}

// saveSums adds up the profiles of one kind for which selectFile returns the same File.
func saveSums(directory string, recordings []Recording, selectFile func(Recording) File) ([]File, error) {
	files, profilesByFile := []File{}, map[File][]*profile.Profile{}
	for _, recording := range recordings {
		for index, encoded := range [][]byte{recording.CPU, recording.Heap} {
			if encoded == nil {
				continue
			}
			parsed, err := profile.ParseData(encoded)
			if err = cmp.Or(err, host.ValidateLabel("release", recording.Release)); err != nil {
				return nil, fmt.Errorf("read a profile of %s: %w", recording.Node, err)
			}
			file := selectFile(recording)
			file.Kind = []string{"cpu", "heap"}[index]
			file.Path = filepath.Join(directory, cmp.Or(file.Node, "release-"+file.Release)+"-"+file.Kind+fileSuffix)
			if profilesByFile[file] = append(profilesByFile[file], parsed); len(profilesByFile[file]) == 1 {
				files = append(files, file)
			}
		}
	}
	for _, file := range files {
		if err := saveSum(file.Path, profilesByFile[file]); err != nil {
			return nil, fmt.Errorf("write %s: %w", file.Path, err)
		}
	}
	return files, nil
}

func saveSum(path string, profiles []*profile.Profile) error {
	sum, err := profile.Merge(profiles)
	if err != nil {
		return err
	}
	var contents bytes.Buffer
	if err := errors.Join(sum.Write(&contents), os.MkdirAll(filepath.Dir(path), 0o755)); err != nil {
		return err
	}
	return os.WriteFile(path, contents.Bytes(), 0o644)
}
