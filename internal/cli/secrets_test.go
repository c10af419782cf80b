package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/access"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/credential"
)

func newInitializedDirectory(t *testing.T) *apply.Executor {
	network, err := apply.NewExecutor(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, network.Init())
	return network
}

func TestErrorForASecretFileInPlaceOfAHostsFileHasNoSecret(t *testing.T) {
	network, secret := newInitializedDirectory(t), strings.Repeat("5e", 32)
	for _, text := range []string{secret, "snownet account seed " + secret, `{"version": 2, "account_seed": "` + secret} {
		path := filepath.Join(t.TempDir(), "secret")
		require.NoError(t, os.WriteFile(path, []byte(text+"\n"), 0o600))
		_, hostsErr := spec.ReadHostsFile(path)
		_, attachErr := network.ImportOperatorFile(path)
		for _, err := range []error{hostsErr, attachErr} {
			require.ErrorContains(t, err, "line 1")
			require.NotContains(t, err.Error(), secret[:8])
		}
	}
}

func TestKeyFileMustBePrivate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "account.key")
	require.NoError(t, os.WriteFile(path, []byte(strings.Repeat("5e", 32)), 0o600))
	_, err := readKeyFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(path, 0o644))
	_, err = readKeyFile(path)
	require.ErrorContains(t, err, "chmod 600 "+path)
}

func TestUnwritableOutputDoesNotUseUpAName(t *testing.T) {
	network, holder := newInitializedDirectory(t), credential.Holder{Name: "shop", Role: credential.Client}
	_, _, err := access.Issue(t.Context(), network, holder, filepath.Join(t.TempDir(), strings.Repeat("long", 100)))
	require.ErrorContains(t, err, "--output")
	_, _, err = access.Issue(t.Context(), network, holder, filepath.Join(t.TempDir(), "shop"))
	require.NoError(t, err)
}
