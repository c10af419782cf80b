package inventory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/credential"
)

const headHeight = 100

// buildInventory returns six serving voters, of which a quorum is four. n0 and n1 are archive nodes,
// and the others hold the heights from 80.
func buildInventory(changes ...func([]NodeStatus)) Inventory {
	nodes := make([]NodeStatus, 6)
	for index := range nodes {
		nodes[index] = NodeStatus{Node: Node{Name: fmt.Sprint("n", index), Host: fmt.Sprint("h", index), State: Active, Archive: index < 2}, PID: 1}
		nodes[index].SetDetail(&client.Status{
			Health: client.HealthServing, Member: true, Voting: true, RosterSize: 6, AcceptedHeight: headHeight, Archive: index < 2,
			HistoryRanges: Heights{{First: map[bool]uint64{true: 1, false: 80}[index < 2], Last: headHeight}},
		})
	}
	for _, change := range changes {
		change(nodes)
	}
	return Inventory{Nodes: nodes, Theta: chain.DefaultParameters().Theta}
}

func changeNodes(change func(*NodeStatus), indexes ...int) func([]NodeStatus) {
	return func(nodes []NodeStatus) {
		for _, index := range indexes {
			change(&nodes[index])
		}
	}
}

func stopNodes(indexes ...int) func([]NodeStatus) {
	return changeNodes(func(s *NodeStatus) { s.Detail, s.Health, s.PID, s.AcceptedHeight = nil, HealthStopped, 0, 0 }, indexes...)
}

func reserveNodes(intent Intent, indexes ...int) func([]NodeStatus) {
	return changeNodes(func(s *NodeStatus) { s.Reserved = intent }, indexes...)
}

func setHealth(health string, indexes ...int) func([]NodeStatus) {
	return changeNodes(func(s *NodeStatus) { s.Health, s.Detail.Health = health, health }, indexes...)
}

// setHistory takes the first and last height of each range.
func setHistory(index int, bounds ...uint64) func([]NodeStatus) {
	return changeNodes(func(s *NodeStatus) {
		s.Detail.HistoryRanges, s.AcceptedHeight = nil, bounds[len(bounds)-1]
		for pair := range slices.Chunk(bounds, 2) {
			s.Detail.HistoryRanges = append(s.Detail.HistoryRanges, client.HeightRange{First: pair[0], Last: pair[1]})
		}
	}, index)
}

func TestPolicy(t *testing.T) {
	type changes = []func([]NodeStatus)
	canStop, canLeave, canDelete := Inventory.CanStop, Inventory.CanLeave, Inventory.CanDelete
	markDraining := func(s *NodeStatus) { s.State = Draining }
	disagree := changeNodes(func(s *NodeStatus) { s.Detail.Disagreement = &client.Disagreement{Height: headHeight + 1} }, 0, 1, 2)
	stallAll := setHealth(client.HealthStalled, 0, 1, 2, 3, 4, 5)
	for name, test := range map[string]struct {
		decide   func(Inventory, []string) error
		names    []string
		changes  changes
		expected error
	}{
		"stop two of six":                     {canStop, []string{"n2", "n3"}, nil, nil},
		"stop three of six":                   {canStop, []string{"n2", "n3", "n4"}, nil, ErrQuorum},
		"stop beside two reserved":            {canStop, []string{"n2"}, changes{reserveNodes(IntentStop, 3), reserveNodes(IntentUnknown, 4)}, ErrQuorum},
		"stop a stopped node":                 {canStop, []string{"n2"}, changes{stopNodes(2, 3, 4)}, nil},
		"stop beside two that await a copy":   {canStop, []string{"n2"}, changes{changeNodes(markDraining, 3, 4)}, nil},
		"stop in a stall":                     {canStop, []string{"n2"}, changes{stallAll}, ErrQuorum},
		"stop in a disagreement":              {canStop, []string{"n3", "n4", "n5"}, changes{stallAll, disagree}, ErrQuorum},
		"stop both archives":                  {canStop, []string{"n0", "n1"}, nil, ErrArchives},
		"stop an archive beside a reserved":   {canStop, []string{"n0"}, changes{reserveNodes(IntentStop, 1)}, ErrArchives},
		"drain five of six":                   {canLeave, []string{"n1", "n2", "n3", "n4", "n5"}, nil, nil},
		"drain all":                           {canLeave, []string{"n0", "n1", "n2"}, changes{changeNodes(markDraining, 3, 4, 5)}, ErrQuorum},
		"drain beside two stopped":            {canLeave, []string{"n2"}, changes{stopNodes(3, 4)}, ErrQuorum},
		"delete one archive":                  {canDelete, []string{"n0"}, nil, nil},
		"delete an archive that is ahead":     {canDelete, []string{"n0"}, changes{setHistory(0, 1, 102)}, nil},
		"delete a stopped archive":            {canDelete, []string{"n0"}, changes{stopNodes(0)}, nil},
		"delete without a quorum":             {canDelete, []string{"n2"}, changes{stopNodes(2, 3, 4)}, ErrQuorum},
		"delete beside a stopped archive":     {canDelete, []string{"n0"}, changes{stopNodes(1)}, ErrHistory},
		"delete beside a backfilling archive": {canDelete, []string{"n0"}, changes{setHistory(1, 50, 100)}, ErrHistory},
		"delete beside a diverged archive":    {canDelete, []string{"n0"}, changes{setHealth(client.HealthDiverged, 1)}, ErrHistory},
		"delete beside a deleted archive":     {canDelete, []string{"n0"}, changes{stopNodes(0), reserveNodes(IntentDelete, 1)}, ErrHistory},
		"delete beside an outdated status":    {canDelete, []string{"n0"}, changes{stopNodes(0), reserveNodes(IntentUnknown, 1)}, ErrHistory},
		"delete the blocks below a gap":       {canDelete, []string{"n0"}, changes{setHistory(0, 1, 20, 50, 100), setHistory(1, 50, 100)}, ErrHistory},
		"delete an archive with the same gap": {canDelete, []string{"n0"}, changes{setHistory(0, 1, 20, 50, 100), setHistory(1, 1, 20, 50, 100)}, nil},
		"delete what only pruning nodes hold": {canDelete, []string{"n0"}, changes{setHistory(1, 1, 84, 90, 100)}, ErrHistory},
		"delete the filler of a gap":          {canDelete, []string{"n2"}, changes{setHistory(0, 1, 20, 50, 100), setHistory(1, 50, 100), setHistory(2, 30, 100)}, ErrHistory},
		"delete the longest chain":            {canDelete, []string{"n2"}, changes{setHistory(2, 80, 120), setHealth(client.HealthStalled, 2)}, ErrHistory},
	} {
		t.Run(name, func(t *testing.T) {
			require.ErrorIs(t, test.decide(buildInventory(test.changes...), test.names), test.expected)
		})
	}
}

func TestLaggingQuorumIsNotHaltedByADivergedNode(t *testing.T) {
	disagree := changeNodes(func(s *NodeStatus) { s.Detail.Disagreement = &client.Disagreement{Height: headHeight} }, 5)
	for health, expected := range map[string]bool{client.HealthLagging: false, client.HealthStalled: true} {
		require.Equal(t, expected, buildInventory(setHealth(health, 0, 1, 2, 3, 4), setHealth(client.HealthDiverged, 5), disagree).IsHaltedByDisagreement(), health)
	}
}

func TestRecoveryNeedsTheUnstoppedMembersToBeNoQuorum(t *testing.T) {
	members := ListNames(buildInventory().Nodes)
	buildCutOff := func(indexes ...int) Inventory {
		return buildInventory(stopNodes(0, 1, 2, 3, 4, 5), changeNodes(func(s *NodeStatus) { s.Health = HealthUnreachable }, indexes...))
	}
	require.NoError(t, buildCutOff(0, 1, 2).CanRecover(members, nil))
	require.ErrorIs(t, buildCutOff(0, 1, 2, 3).CanRecover(members, nil), ErrLiveQuorum)
	require.NoError(t, buildCutOff(0, 1, 2, 3).CanRecover(members, []string{"h3"}))
	require.ErrorIs(t, buildCutOff(0, 1, 2).CanRecover([]string{"n0", "n1", "n4", "unknown"}, nil), ErrLiveQuorum)
}

func TestMissingHeightsAgreeWithASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		current, isHeld := buildInventory(), map[uint64]bool{}
		for index := range current.Nodes {
			bounds := rapid.SliceOfNDistinct(rapid.Uint64Range(1, headHeight-1), 3, 3, rapid.ID).Draw(t, "bounds")
			slices.Sort(bounds)
			setHistory(index, append(bounds, headHeight)...)(current.Nodes)
			for height := bounds[0]; height <= headHeight; height++ {
				isHeld[height] = isHeld[height] || height <= bounds[1] || height >= bounds[2]
			}
		}
		missing := current.ListMissingHeights()
		for height := uint64(1); height <= headHeight+1; height++ {
			require.Equal(t, !isHeld[height] && height <= headHeight, missing.Contains(height), "height %d in %s", height, missing)
		}
	})
}

func TestProbeRefusesAnotherNodeOrNetwork(t *testing.T) {
	genesisHash := chain.Hash{1}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(writer, `{"name": "n1", "genesis_hash": %q}`, genesisHash)
	}))
	defer server.Close()
	api := client.New(server.URL).WithHTTPClient(NewHTTPClient(credential.Connector{}, 1))
	_, err := Probe(t.Context(), api, "n1", genesisHash)
	require.NoError(t, err)
	_, err = Probe(t.Context(), api, "n2", genesisHash)
	require.ErrorIs(t, err, ErrOtherNode)
	_, err = Probe(t.Context(), api, "n1", chain.Hash{2})
	require.ErrorIs(t, err, ErrOtherNode)
}

func TestNodeThatAnotherCommandIsRestartingIsNoCopy(t *testing.T) {
	checkDrain := func(changes ...func([]NodeStatus)) error {
		return buildInventory(append(changes, setHistory(2, 50, headHeight), setHistory(3, 50, headHeight))...).CheckHistoryIsCopied([]string{"n2"})
	}
	require.NoError(t, checkDrain(stopNodes(0, 1)))
	require.ErrorIs(t, checkDrain(stopNodes(0, 1), reserveNodes(IntentStop, 3)), ErrHistory)
	require.NoError(t, checkDrain(reserveNodes(IntentStop, 0, 1, 3)), "no release prunes on an archive node")
}
