//go:build !linux

package memory

import "os"

func createUnnamedFile(directory string) (pageFile, error) {
	file, err := os.CreateTemp(directory, "pages-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}
