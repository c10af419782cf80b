package p2p

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/protocol/step"
)

func TestProfilesReachPeersAndAreListedOnlyAfterAChange(t *testing.T) {
	first := startNode(t, newTestConfig(1))
	_, revision := first.ListProfiles(0)
	config := newTestConfig(2, first.GetSelf().Address)
	config.Self.Profile = step.Profile{Machine: step.ComputeMachineID("host"), Build: 7}
	waitForFullMesh(t, first, startNode(t, config))

	profiles, revision := first.ListProfiles(revision)
	require.Equal(t, step.Profiles{1: {}, 2: config.Self.Profile}, profiles)
	profiles, _ = first.ListProfiles(revision)
	require.Nil(t, profiles)
	first.SetArchive(true)
	profiles, _ = first.ListProfiles(revision)
	require.True(t, profiles[1].IsArchive)
}
