package cluster

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/interval"
)

func TestPrometheusTargetsHaveAddressesAfterAttachListsARestoredNode(t *testing.T) {
	t.Parallel()
	network, upgraded, _ := createOnTwoAgents(t)
	_, recordPath := keepOnlyHostedData(t, upgraded)
	appendHistory(t, filepath.Join(filepath.Dir(recordPath), "data"), 1, interval.Range{First: 1, Last: 3})
	attached := attachNetwork(t, network)

	findEmptyTarget := func() error {
		report, err := attached.GetStatus(t.Context(), plan.Selector{})
		require.NoError(t, err)
		require.Len(t, report.Nodes, 2)
		for _, target := range report.ListPrometheusTargets() {
			if slices.Contains(target.Targets, "") {
				return fmt.Errorf("the targets of %s are %q, expected an address or no entry", target.Labels["node"], target.Targets)
			}
		}
		return nil
	}
	require.NoError(t, findEmptyTarget())
	require.NoError(t, CreateRestoredNodes(t.Context(), attached, "", nil))
	require.NoError(t, findEmptyTarget())
}
