package host

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// maxFileSize bounds a shared file. A longer one fails its hash check.
const maxFileSize = 4 << 30

// FileKind names one kind of file that the nodes of a host share.
type FileKind string

// Host.Install writes the GenesisFile, and Host.WriteFile the others.
const (
	GenesisFile  FileKind = "genesis"
	AccountsFile FileKind = "accounts"
	SnapshotFile FileKind = "snapshot"
	ReleaseFile  FileKind = "release"
)

// File identifies a shared file by its kind and the SHA-256 hash of its contents.
type File struct {
	Kind FileKind   `json:"kind"`
	Hash chain.Hash `json:"hash"`
	// Name and Signature, which is in hex, belong to a ReleaseFile.
	Name      string `json:"name,omitempty"`
	Signature string `json:"signature,omitempty"`
}

func (l *Local) getFilePath(file File) (string, error) {
	switch file.Kind {
	case GenesisFile:
		return l.getPath(GenesisDirectoryName, chain.GenesisFileName), nil
	case AccountsFile:
		return l.getPath(GenesisDirectoryName, chain.AccountsFileName), nil
	case SnapshotFile:
		return l.getPath(snapshotsDirectoryName, file.Hash.String()), nil
	case ReleaseFile:
		return l.findRelease(file.Name)
	}
	return "", fmt.Errorf("unknown file kind %q", file.Kind)
}

// ReadFile implements Host.
func (l *Local) ReadFile(_ context.Context, file File) (io.ReadCloser, error) {
	path, err := l.getFilePath(file)
	if err != nil {
		return nil, err
	}
	return os.Open(path)
}

// WriteFile implements Host.
func (l *Local) WriteFile(ctx context.Context, file File, contents io.Reader) error {
	if file.Kind == ReleaseFile {
		return l.receiveRelease(ctx, file, contents)
	}
	path, err := l.getFilePath(file)
	if err != nil {
		return err
	}
	if err := l.checkFileBelongs(file); err != nil {
		return err
	}
	return WriteVerified(l.Environment.Files, path, file, contents)
}

// WriteVerified replaces the file at path with contents, if they have the hash of file.
func WriteVerified(files vfs.FileSystem, path string, file File, contents io.Reader) error {
	mode := os.FileMode(0o600)
	if file.Kind == ReleaseFile {
		mode = 0o700
	}
	return statefile.Replace(files, path, mode, func(output statefile.Output) error {
		hash, err := copyAndHash(output, io.LimitReader(contents, maxFileSize))
		if err == nil && hash != file.Hash {
			return fmt.Errorf("the %s file has hash %s, expected %s", file.Kind, hash, file.Hash)
		}
		return err
	})
}

// checkFileBelongs refuses a file that would replace one of the installed network's.
func (l *Local) checkFileBelongs(file File) error {
	data, err := os.ReadFile(l.getPath(GenesisDirectoryName, chain.GenesisFileName))
	if err != nil {
		return fmt.Errorf("the host holds no network: %w", err)
	}
	genesis, err := chain.DecodeGenesis(data)
	if err != nil {
		return err
	}
	if file.Kind == GenesisFile && file.Hash != genesis.Hash || file.Kind == AccountsFile && file.Hash != genesis.AccountsHash {
		return fmt.Errorf("the %s file with hash %s does not belong to the network %s", file.Kind, file.Hash, genesis.Hash)
	}
	return nil
}

// copyAndHash copies source to destination, and returns the hash of the bytes copied.
func copyAndHash(destination io.Writer, source io.Reader) (chain.Hash, error) {
	hasher := sha256.New()
	_, err := io.Copy(io.MultiWriter(destination, hasher), source)
	return chain.Hash(hasher.Sum(nil)), err
}

// HashFile returns the hash of the file at path.
func HashFile(path string) (chain.Hash, error) {
	file, err := os.Open(path)
	if err != nil {
		return chain.Hash{}, err
	}
	defer func() { _ = file.Close() }()
	return copyAndHash(io.Discard, file)
}
