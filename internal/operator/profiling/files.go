package profiling

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/pprof/profile"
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

// SaveFiles writes each profile of recordings to directory, and then the sum for each release.
func SaveFiles(directory string, recordings []Recording) ([]File, error) {
	files, byRelease := []File{}, map[File][][]byte{}
	for _, recording := range recordings {
		for _, kind := range []struct {
			name    string
			encoded []byte
		}{{"cpu", recording.CPU}, {"heap", recording.Heap}} {
			if kind.encoded == nil {
				continue
			}
			path, err := SaveProfile(directory, recording.Node+"-"+kind.name, kind.encoded)
			if err != nil {
				return nil, err
			}
			sum := File{Kind: kind.name, Release: recording.Release}
			files, byRelease[sum] = append(files, File{path, kind.name, recording.Release, recording.Node}), append(byRelease[sum], kind.encoded)
		}
	}
	getStem := func(sum File) string { return "release-" + sum.Release + "-" + sum.Kind }
	for _, sum := range slices.SortedFunc(maps.Keys(byRelease), func(x, y File) int { return strings.Compare(getStem(x), getStem(y)) }) {
		var err error
		if sum.Path, err = SaveProfile(directory, getStem(sum), byRelease[sum]...); err != nil {
			return nil, err
		}
		files = append(files, sum)
	}
	return files, nil
}

// SaveProfile writes the sum of encoded profiles to a file in directory whose name begins with stem.
func SaveProfile(directory, stem string, encoded ...[]byte) (path string, err error) {
	sum, err := MergeProfiles(encoded...)
	if err != nil {
		return "", fmt.Errorf("profile %s: %w", stem, err)
	}
	var contents bytes.Buffer
	if err := errors.Join(sum.Write(&contents), os.MkdirAll(directory, 0o755)); err != nil {
		return "", err
	}
	root, err := os.OpenRoot(directory) // A host supplies the release's name in stem.
	if err != nil {
		return "", err
	}
	return filepath.Join(directory, stem+fileSuffix), errors.Join(root.WriteFile(stem+fileSuffix, contents.Bytes(), 0o644), root.Close())
}

// MergeProfiles returns the sum of one or more encoded profiles.
func MergeProfiles(encoded ...[]byte) (*profile.Profile, error) {
	profiles := make([]*profile.Profile, len(encoded))
	for index, data := range encoded {
		var err error
		if profiles[index], err = profile.ParseData(data); err != nil {
			return nil, err
		}
	}
	return profile.Merge(profiles)
}
