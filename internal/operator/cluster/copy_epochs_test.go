package cluster

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/storage/store"
)

func TestCopyInALaterEpochPrecedesAHigherCopy(t *testing.T) {
	t.Parallel()
	f := newReplacedHostFixture(t)
	runUp(t, f.network)
	runUp(t, f.network, f.listAddresses()...)
	runDown(t, f.network)
	observed, err := f.network.observeNodes(t.Context(), nil, processLimits)
	require.NoError(t, err)
	require.Len(t, observed.unlistedCopies, 1)
	for dataDirectory, head := range map[string]chain.Header{
		observed.Nodes[1].DataDirectory:          {Rules: chain.Rules1, Epoch: 1, Height: 5},
		observed.unlistedCopies[0].DataDirectory: {Rules: chain.Rules1, Epoch: 0, Height: 9},
	} {
		require.NoError(t, store.Use(dataDirectory, store.Options{}, func(opened *store.Store) error {
			return opened.Log.CommitAccepted([]*chain.Block{chain.NewBlock(head, nil, nil)}, 0)
		}))
	}
	current, err := f.network.readState()
	require.NoError(t, err)
	current.Settings.ServingCopies = nil // Release 2 does not store that field.

	compareCopies := func(tasks ...host.AnyTask) map[string]string {
		for _, hosting := range []*testAgent{f.repaired, f.spare} {
			hosting.stop()
			hosting.extraTasks = tasks
			hosting.serve(t)
		}
		// A new handle has no idle connection to the stopped agents.
		network, err := New(f.network.getPath())
		require.NoError(t, err)
		return network.findHighestCopies(t.Context(), current, observed.unlistedCopies, collectHostAnswers(t.Context(), network.groupAllHosts(current)))
	}
	require.Equal(t, map[string]string{"n1": f.repaired.address}, compareCopies(ReadHeadTask), "without epochs, the heights decide")
	require.Equal(t, map[string]string{"n1": f.spare.address}, compareCopies(ReadHeadTask, ReadHeaderTask))
	surveyTask := host.Task[headerRequest, surveyedEpoch]{Name: SurveyTaskName, Run: func(ctx context.Context, local *host.Local, request headerRequest) (surveyedEpoch, error) {
		head, headErr := ReadHeadTask.Run(ctx, local, request.Name)
		header, err := ReadHeaderTask.Run(ctx, local, headerRequest{request.Name, head.Height})
		return surveyedEpoch{header.Epoch}, errors.Join(headErr, err)
	}}
	require.Equal(t, map[string]string{"n1": f.spare.address}, compareCopies(ReadHeadTask, surveyTask), "agents of release 2 read no header")
}
