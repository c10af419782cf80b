package label

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
)

// Binding is a file outside a node's data directory that records which instance was there last. It tells
// a directory that was never formatted from one whose disk is unmounted.
type Binding struct {
	files vfs.FileSystem
	path  string
}

type bindingFile struct {
	// DataDirectory is an absolute path.
	DataDirectory string           `json:"data_directory"`
	Instance      chain.InstanceID `json:"instance"`
}

// NewBinding returns a node's Binding in markDirectory, which nodes of several networks may share.
func NewBinding(files vfs.FileSystem, markDirectory string, genesisHash chain.Hash, nodeName string) Binding {
	return Binding{files, filepath.Join(markDirectory, fmt.Sprintf("%s-%.16s.instance", url.PathEscape(nodeName), genesisHash))}
}

// MayExist is false only if the node is proven to have no Binding.
func (b Binding) MayExist() bool {
	_, err := b.files.GetFileID(b.path)
	return !errors.Is(err, fs.ErrNotExist)
}

// ReadInstance returns the instance that is bound to dataDirectory, or zero if there is none.
func (b Binding) ReadInstance(dataDirectory string) (chain.InstanceID, error) {
	absolutePath, pathErr := filepath.Abs(dataDirectory)
	stored, err := readJSON[bindingFile](b.files, b.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && stored.DataDirectory != absolutePath {
		return chain.InstanceID{}, pathErr
	}
	return stored.Instance, err
}

// ReadDataDirectory returns the absolute path that is bound, or "" if the Binding is missing or unreadable.
func (b Binding) ReadDataDirectory() string {
	stored, _ := readJSON[bindingFile](b.files, b.path)
	return stored.DataDirectory
}

// WriteInstance durably binds instance to dataDirectory. It writes nothing if that is so already.
func (b Binding) WriteInstance(dataDirectory string, instance chain.InstanceID) error {
	if bound, err := b.ReadInstance(dataDirectory); err == nil && bound == instance {
		return nil
	}
	absolutePath, err := filepath.Abs(dataDirectory)
	if err := errors.Join(err, b.files.MakeDirectory(filepath.Dir(b.path))); err != nil {
		return err
	}
	return writeJSON(b.files, b.path, bindingFile{absolutePath, instance})
}

// Remove durably deletes the Binding.
func (b Binding) Remove() error { return vfs.RemoveDurably(b.files, b.path) }
