package statesync

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
)

func TestRepeatedRetirementSparesAnArchiveThatHasReturned(t *testing.T) {
	for name, retireArchive := range map[string]func(*ArchiveRegistry, string){
		"by name":     func(registry *ArchiveRegistry, name string) { registry.ApplyOperatorNames(nil, []string{name}) },
		"by position": func(registry *ArchiveRegistry, name string) { registry.RetireAtPosition(name, 0, 10) },
	} {
		t.Run(name, func(t *testing.T) {
			network, c := newTestNetwork(t), newTestChain(19, 0)
			witness, _ := network.addPeer(c, 15, 19), network.addArchive(c, interval.Range{First: 15, Last: 19})
			archive := network.addArchive(c, interval.Range{First: 1, Last: 19})
			witness.registerPeers()
			witness.applyBlock(10)
			retireArchive(witness.archives, archive.Name)
			witness.evictLastPeer(11)
			require.NotContains(t, witness.archives.ListNames(), archive.Name)
			require.Empty(t, witness.archives.ListEvictedNames())

			network.peers = append(network.peers, archive)
			witness.applyBlock(12, chain.RosterChange{Kind: chain.Join, Validator: archive.Validator})
			witness.archives.mergeSummary(archive.ID, summary{Coverage: Coverage{Name: archive.Name}, IsArchive: true})
			witness.evictLastPeer(13)
			require.NoError(t, witness.archives.Refresh(witness.Peer, nil, time.Now()))
			var err error
			witness.archives, err = OpenArchiveRegistry(witness.archives.path)
			require.NoError(t, err)
			witness.applyBlock(14)
			retireArchive(witness.archives, archive.Name)
			require.Contains(t, witness.archives.ListNames(), archive.Name)
			require.Equal(t, []string{archive.Name}, witness.archives.ListEvictedNames())
		})
	}
}

func TestDelayedRetirementSparesAnArchiveThatHasJoinedSince(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	witness, archive := network.addPeer(c, 15, 19), network.addArchive(c, interval.Range{First: 1, Last: 19})
	witness.registerPeers()
	witness.applyBlock(12, chain.RosterChange{Kind: chain.Join, Validator: archive.Validator})
	witness.archives.RetireAtPosition(archive.Name, 0, 10)
	require.Equal(t, []string{archive.Name}, witness.archives.ListNames())
}

func TestDelayedRetirementSparesAnArchiveThatReturnedWithoutAJoin(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	witness, archive := network.addPeer(c, 15, 19), network.addArchive(c, interval.Range{First: 1, Last: 19})
	witness.applyBlock(5)
	witness.registerPeers()
	witness.applyBlock(12)
	archive.applyBlock(12)
	archive.expectArchivesAfterSurvey(witness, archive.Name)
	witness.expectArchivesAfterSurvey(archive, archive.Name)
	restarted, err := OpenArchiveRegistry(witness.archives.path)
	require.NoError(t, err)
	for _, registry := range []*ArchiveRegistry{witness.archives, restarted} {
		registry.RetireAtPosition(archive.Name, 0, 10)
		require.Equal(t, []string{archive.Name}, registry.ListNames())
		registry.RetireAtPosition(archive.Name, 0, 12)
		require.Empty(t, registry.ListNames())
	}
}

func TestRetirementCoversNoEvictionOfAHolderThatHasAnsweredSince(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	witness, archive := network.addPeer(c, 15, 19), network.addArchive(c, interval.Range{First: 1, Last: 2})
	holder := network.addPeer(c, 1, 19)
	witness.registerPeers()
	witness.archives.RetireAtPosition(holder.Name, 0, 10)
	witness.applyBlock(12)
	witness.expectArchivesAfterSurvey(holder, archive.Name)
	witness.evictLastPeer(18)
	require.Equal(t, []string{holder.Name}, witness.archives.ListEvictedNames())
}

func TestRetirementAtAPositionSparesALaterRegistration(t *testing.T) {
	registry, err := OpenArchiveRegistry(filepath.Join(t.TempDir(), "archives"))
	require.NoError(t, err)
	registry.ApplyOperatorNames([]string{"n0"}, nil)
	registry.RetireAtPosition("n0", 1, 20)
	require.Empty(t, registry.ListNames())
	registry.mergeCoverage(Coverage{ArchiveRecords: map[string]ArchiveRecord{"n0": {Epoch: 1, Height: 30}}})
	registry.RetireAtPosition("n0", 1, 20)
	require.Equal(t, []string{"n0"}, registry.ListNames())
}
