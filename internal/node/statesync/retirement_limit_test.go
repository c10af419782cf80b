package statesync

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/knownissue"
)

const firstDrainedArchive = "archive0"

// exceedRetirementLimit lets p execute the drain of firstDrainedArchive, and then over maxRetiredArchives others.
func (p *testPeer) exceedRetirementLimit() {
	for index := range uint64(maxRetiredArchives + 10) {
		archive := chain.Validator{ID: chain.ValidatorID(1000 + index), Name: fmt.Sprint("archive", index)}
		p.archives.mergeCoverage(Coverage{Archives: []string{archive.Name}})
		p.applyBlock(20+index, chain.RosterChange{Kind: chain.Leave, Validator: archive})
	}
	require.NoError(p.network.t, p.archives.Refresh(p.Peer, nil, time.Now()))
	require.Empty(p.network.t, p.archives.ListNames())
}

func TestRetirementIsKeptWhileTheControlFileNamesTheArchive(t *testing.T) {
	node, knownNames := newTestNetwork(t).addPeer(newTestChain(19, 0), 15, 19), []string{firstDrainedArchive}
	node.archives.ApplyOperatorNames(knownNames, nil)
	node.exceedRetirementLimit()
	reopened, err := OpenArchiveRegistry(node.archives.path)
	require.NoError(t, err)

	for _, registry := range []*ArchiveRegistry{node.archives, reopened} {
		registry.ApplyOperatorNames(knownNames, nil)
		require.Empty(t, registry.ListNames())
		require.Len(t, registry.records, maxRetiredArchives+len(knownNames))
		require.Len(t, registry.NewCoverage(node.Name).ArchiveRecords, maxRetiredArchives)
	}
}

func TestNodeThatMissedEveryRetirementRegistersNoDrainedArchive(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	witness, outdated := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
	witness.exceedRetirementLimit()
	outdated.archives.ApplyOperatorNames([]string{firstDrainedArchive}, nil)
	reopened, err := OpenArchiveRegistry(witness.archives.path)
	require.NoError(t, err)
	reopened.mergeCoverage(outdated.archives.NewCoverage(outdated.Name))
	require.Empty(t, reopened.ListNames())
	for _, pair := range [][2]*testPeer{{witness, outdated}, {outdated, witness}} {
		_, err := pair[0].client.takeSurvey(t.Context(), []chain.ValidatorID{pair[1].ID})
		require.NoError(t, err)
		require.NoError(t, pair[0].archives.Refresh(pair[0].Peer, nil, time.Now()))
		require.Empty(t, pair[0].archives.ListNames())
	}
}

func TestDrainedArchiveStaysRetiredAfterEveryWitnessHasLeft(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	witness, successor := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
	witness.exceedRetirementLimit()
	successor.archives.mergeCoverage(witness.archives.NewCoverage(witness.Name))
	successor.archives.mergeCoverage(Coverage{Archives: []string{firstDrainedArchive}})

	var violation error
	if names := successor.archives.ListNames(); len(names) > 0 {
		require.Equal(t, []string{firstDrainedArchive}, names)
		violation = fmt.Errorf("the registered archive nodes are %v, expected none", names)
	}
	knownissue.ExpectFailure(t, "expired-archive-retirement", violation)
}
