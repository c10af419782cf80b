package statesync

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/interval"
)

// applyBlock tells p's registry of a block at height, after which the network's present peers are the members.
func (p *testPeer) applyBlock(height uint64, changes ...chain.RosterChange) {
	block := chain.NewBlock(chain.Header{Rules: chain.Rules2, Height: height}, changes, nil)
	p.archives.ApplyBlocks([]chain.ExecutedBlock{{Block: block}}, p.network.buildRoster())
}

// expectArchivesAfterSurvey lets p survey other, and then checks the names in p's registry.
func (p *testPeer) expectArchivesAfterSurvey(other *testPeer, expected ...string) {
	t := p.network.t
	t.Helper()
	_, err := p.client.takeSurvey(t.Context(), []chain.ValidatorID{other.ID})
	require.NoError(t, err)
	require.NoError(t, p.archives.Refresh(p.Peer, nil, time.Now()))
	reopened, err := OpenArchiveRegistry(p.archives.path)
	require.NoError(t, err)
	require.ElementsMatch(t, expected, reopened.ListNames())
}

func TestArchiveRegistrySurvivesRestartsAndNeverExpires(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "archives"), time.Now()
	require.NoError(t, os.WriteFile(path, []byte(`{"version": 1, "seen_at": {"n0": "2020-01-01T00:00:00Z"}}`), 0o600))
	member, outsider := chain.Validator{ID: 1, Name: "n1"}, chain.Validator{ID: 2, Name: "n2"}
	registry, err := OpenArchiveRegistry(path)
	require.NoError(t, err)
	registry.ApplyBlocks(nil, roster.New(4, []chain.Validator{member}, 1))
	require.NoError(t, registry.Refresh(p2p.Peer{}, []p2p.Peer{{Validator: member, Archive: true}, {Validator: outsider, Archive: true}}, now))

	registry, err = OpenArchiveRegistry(path)
	require.NoError(t, err)
	require.NoError(t, registry.Refresh(p2p.Peer{}, nil, now.AddDate(1, 0, 0)))
	require.Equal(t, []string{"n0", "n1"}, registry.ListNames())
}

func TestArchiveNamesAndDrainsSpreadThroughPeers(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	witness, second, third := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
	archive := network.addArchive(c, interval.Range{First: 1, Last: 19})
	witness.registerPeers()
	leave := chain.RosterChange{Kind: chain.Leave, Validator: archive.Validator}
	witness.applyBlock(18, leave) // It has no effect on the roster.
	network.peers = network.peers[:3]
	second.expectArchivesAfterSurvey(witness, archive.Name)
	third.expectArchivesAfterSurvey(second, archive.Name)

	witness.applyBlock(19, leave)
	witness.expectArchivesAfterSurvey(third)
	second.expectArchivesAfterSurvey(witness)
	third.expectArchivesAfterSurvey(second)
}

func TestOperatorNamesAnArchiveAndGivesItUp(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node, other := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19)
	node.archives.ApplyOperatorNames([]string{"n3"}, nil)
	other.expectAbsence("the archive node n3 does not answer")

	node.archives.ApplyOperatorNames(nil, []string{"n3"})
	node.applyBlock(18)
	node.expectArchivesAfterSurvey(other)
	other.expectAbsence("")

	returned := network.addArchive(c, interval.Range{First: 1, Last: 19})
	node.applyBlock(19)
	node.expectArchivesAfterSurvey(returned, "n3")
}

func TestArchiveThatIsBehindProvesNoAbsence(t *testing.T) {
	network, c := newTestNetwork(t), newTestChain(19, 0)
	node, _, _ := network.addPeer(c, 15, 19), network.addPeer(c, 15, 19), network.addArchive(c, interval.Range{First: 1, Last: 2})
	node.registerPeers()
	node.expectAbsence("nor reports lost blocks")
}
