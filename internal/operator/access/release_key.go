package access

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

// PublicKeySuffix turns the path of a release key into that of its public half. Both are in OpenSSL's PEM formats.
const PublicKeySuffix = ".pub"

// CreateReleaseKey writes a new Ed25519 key to path, unless that exists, and then its public half.
func CreateReleaseKey(files vfs.FileSystem, path string) error {
	if !statefile.Exists(path) {
		if statefile.Exists(path + PublicKeySuffix) {
			return plan.NewOptionError("%s exists without its private half: move it away, or pass another path", path+PublicKeySuffix)
		}
		_, key, keyErr := ed25519.GenerateKey(nil)
		encoded, err := x509.MarshalPKCS8PrivateKey(key)
		if err := errors.Join(keyErr, err); err != nil {
			return err
		} else if err := statefile.Write(files, path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})); err != nil {
			return err
		}
	}
	key, err := ReadReleaseKey(path)
	if err != nil {
		return err
	}
	encoded, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return err
	}
	return statefile.Replace(files, path+PublicKeySuffix, 0o644, func(output statefile.Output) error {
		return pem.Encode(output, &pem.Block{Type: "PUBLIC KEY", Bytes: encoded})
	})
}

// ReadReleaseKey reads the private half of a release key. It refuses a file that other users can access.
func ReadReleaseKey(path string) (ed25519.PrivateKey, error) {
	return readKey[ed25519.PrivateKey](path, "PRIVATE KEY", statefile.ReadSecret, x509.ParsePKCS8PrivateKey)
}

// ReadPublicReleaseKey reads the public half. It refuses a file with the private half, which no host may have.
func ReadPublicReleaseKey(path string) (ed25519.PublicKey, error) {
	return readKey[ed25519.PublicKey](path, "PUBLIC KEY", os.ReadFile, x509.ParsePKIXPublicKey)
}

func readKey[Key any](path, blockType string, readFile func(string) ([]byte, error), parse func([]byte) (any, error)) (key Key, err error) {
	data, err := readFile(path)
	if err != nil {
		return key, plan.NewOptionError("read the release key: %w; 'snownet release keygen' writes one", err)
	}
	var parsed any
	if block, rest := pem.Decode(data); block != nil && block.Type == blockType {
		if extra, _ := pem.Decode(rest); extra == nil {
			parsed, _ = parse(block.Bytes) // The error below covers a failure.
		}
	}
	key, isEd25519 := parsed.(Key)
	if !isEd25519 {
		return key, plan.OptionError{Cause: fmt.Errorf("%s must hold one Ed25519 %s in PEM format, and nothing else", path, blockType)}
	}
	return key, nil
}
