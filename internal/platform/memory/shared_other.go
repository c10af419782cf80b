//go:build !linux

package memory

import (
	"context"
	"os"
)

// MapCopy returns a private copy of the file at path.
func MapCopy(_ context.Context, path string) (*Copy, error) {
	data, err := os.ReadFile(path)
	return &Copy{Data: data}, err
}
