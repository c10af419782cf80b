//go:build !linux

package memory

import (
	"context"
	"errors"
	"os"
)

// MapCopy returns a private copy of the file at path.
func MapCopy(_ context.Context, path string) (*Copy, error) {
	data, err := os.ReadFile(path)
	return &Copy{Data: data}, err
}

// JoinGroup needs Linux.
func JoinGroup(context.Context, GroupKind) (*Group, error) { return nil, errors.ErrUnsupported }

// JoinEarlier needs Linux.
func (*Group) JoinEarlier(context.Context) (*Group, error) { return nil, errors.ErrUnsupported }
