package recovery

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/host"
)

func TestHostKeepsTheGreatestReservedEpoch(t *testing.T) {
	local := host.NewLocal(host.Options{RootDirectory: t.TempDir()})
	require.NoError(t, os.MkdirAll(local.GetGenesisDirectory(), 0o700))
	disks := hostDisks{hosts: map[string]host.Host{"n0": local, "n1": local}}
	for _, step := range []struct{ reserved, expected uint32 }{{0, 0}, {2, 2}, {1, 2}, {3, 3}} {
		require.NoError(t, reserveOnHosts(t.Context(), disks, []string{"n0", "n1"}, step.reserved))
		epoch, err := readReservedEpoch(local)
		require.NoError(t, err)
		require.Equal(t, step.expected, epoch)
	}
}
