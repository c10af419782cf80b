package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/plan"
)

// Any stopped node may have been evicted, so the number of nodes on a release says nothing about a quorum of the roster.
func TestAgreementCheckDoesNotDependOnStoppedNodeCounts(t *testing.T) {
	t.Parallel()
	for name, upgraded := range map[string][]string{"minority after the move": {"n1"}, "majority before the move": {"n1", "n2", "n3", "n4"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := startHaltingNetwork(t, true)
			_, err := Add(t.Context(), network, AddOptions{})
			require.NoError(t, err)
			_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames(upgraded...), Release: "candidate", Force: true})
			require.NoError(t, err)
			runDown(t, network)
			_, err = Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n0"), Release: "candidate"})
			require.ErrorIs(t, err, plan.ErrDisagreement)
			require.Equal(t, upgraded, findNames(t, network, runsCandidate))
		})
	}
}
