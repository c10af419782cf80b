package recovery

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
)

// writableTaskHost answers every task with the zero value of its response.
type writableTaskHost struct{ host.Host }

func (writableTaskHost) RunTask(context.Context, host.AnyTask, json.RawMessage) (json.RawMessage, error) {
	return json.RawMessage("null"), nil
}

func TestDestroyedNodeNeedNotChangeItsRelease(t *testing.T) {
	network, err := cluster.New(t.TempDir())
	require.NoError(t, err)
	guard, _ := buildSituation("i")
	emptyHost := host.NewLocal(host.Options{RootDirectory: t.TempDir()})
	r := recoverer{network: network, report: &Report{Plan: &Plan{}, Moved: []string{"n0"}}, disks: hostDisks{hosts: map[string]host.Host{"n0": emptyHost}}}
	require.ErrorContains(t, r.moveNodes(t.Context(), guard.Nodes), "move n0")
	r.guard.destroyedNodes = []string{"n0"}
	require.NoError(t, r.moveNodes(t.Context(), guard.Nodes))
	require.Empty(t, r.report.Moved)
	require.Equal(t, []string{"n0"}, r.unrecordedNames)
}
