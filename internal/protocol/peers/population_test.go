package peers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/protocol/parttest"
	"rowena.example/snownet/internal/protocol/snow"
)

// Most of the reachable peers back the claim, and they are one fewer than a quorum.
func TestDrawsAreNoEvidenceForLessThanAQuorum(t *testing.T) {
	v := parttest.NewWithID(t, 100, 1)
	v.PassTime(3*time.Second, 60)
	quorumSize := v.Chain.GetQuorumSize(1)
	var backers snow.Set
	for slot := range roster.Slot(quorumSize - 1) {
		backers.Add(slot)
	}
	var tallies []snow.Tally
	for range snow.MaxDirectRounds {
		draw := v.Peers.DrawUniform(v.Parameters.SampleSize)
		tallies = append(tallies, draw.Restrict(1).CountBackers(backers))
	}
	require.False(t, snow.HasDirectEvidence(tallies, quorumSize, v.Parameters.Epsilon), "evidence without a quorum of backers")
}
