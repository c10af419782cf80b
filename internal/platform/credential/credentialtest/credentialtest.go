// Package credentialtest makes credentials for tests.
package credentialtest

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/vfs"
)

// NewHost returns the host credential of a new authority.
func NewHost() *credential.Credential {
	return credential.NewOwner().IssueHost(credential.SharedHostName)
}

// WriteFile writes own to a temporary file, and returns its path.
func WriteFile(t testing.TB, own *credential.Credential) string {
	path := filepath.Join(t.TempDir(), "credential.pem")
	require.NoError(t, own.Write(vfs.OS{}, path))
	return path
}

// NewSource returns the Source of a temporary file with own.
func NewSource(t testing.TB, own *credential.Credential) *credential.Source {
	return credential.NewSource(WriteFile(t, own), "")
}
