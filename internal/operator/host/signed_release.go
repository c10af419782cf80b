package host

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/statefile"
)

// incomingReleaseName is in the releases directory. No release can have it.
const incomingReleaseName = ".incoming"

// formatReleaseText returns what a release key signs. It includes the name, so that an operator without
// the key cannot pass off one signed binary as another.
func formatReleaseText(name string, hash chain.Hash) []byte {
	return []byte("snownet release 1 " + name + " " + hash.String())
}

// SignRelease returns the ReleaseFile for the binary with hash.
func SignRelease(key ed25519.PrivateKey, name string, hash chain.Hash) File {
	return File{Kind: ReleaseFile, Hash: hash, Name: name, Signature: hex.EncodeToString(ed25519.Sign(key, formatReleaseText(name, hash)))}
}

// CheckReleaseSignature fails unless a host with the given Options.ReleaseKey takes file.
func CheckReleaseSignature(key ed25519.PublicKey, file File) error {
	if len(key) != ed25519.PublicKeySize {
		return errors.New("the agent takes no pushed release: restart it with --release-key")
	}
	if signature, err := hex.DecodeString(file.Signature); err != nil || !ed25519.Verify(key, formatReleaseText(file.Name, file.Hash), signature) {
		return fmt.Errorf("release %q is not signed with the agent's --release-key", file.Name)
	}
	return ValidateLabel("release", file.Name)
}

// NewReleaseConflictError returns the error for a host that has another binary under name.
func NewReleaseConflictError(name string) error {
	return fmt.Errorf("release %q already exists with another binary: choose another name, or run 'snownet release remove %[1]s' first", name)
}

// receiveRelease checks the signature before it reads contents, and their hash before it runs them.
func (l *Local) receiveRelease(ctx context.Context, file File, contents io.Reader) error {
	if err := CheckReleaseSignature(l.options.ReleaseKey, file); err != nil {
		return err
	}
	l.pushMutex.Lock()
	defer l.pushMutex.Unlock()
	if existing, err := l.inspectRelease(file.Name); err == nil && existing.SHA256 != file.Hash {
		return NewReleaseConflictError(file.Name)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	files, incomingPath := l.Environment.Files, l.getPath(releasesDirectoryName, incomingReleaseName)
	defer func() { _ = files.Remove(incomingPath) }() // After a success it is gone.
	if err := WriteVerified(files, incomingPath, file, contents); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, versionTimeout)
	defer cancel()
	program, err := ReadProgramVersion(ctx, l.Environment, incomingPath)
	if err != nil {
		return err
	}
	if err := statefile.WriteJSON(files, l.getMetadataPath(file.Name), releaseMetadata{releaseMetadataVersion, file.Hash, program}); err != nil {
		return err
	}
	if err := files.Rename(incomingPath, l.getPath(releasesDirectoryName, file.Name)); err != nil {
		return err
	}
	return files.SyncDirectory(l.getPath(releasesDirectoryName))
}
