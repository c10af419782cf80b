package plan

import (
	"fmt"
	"slices"

	"pgregory.net/rapid"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/inventory"
)

const (
	headHeight = 20
	// nodeLetters are the conditions that buildInventory knows.
	nodeLetters = "vAbsSuprdxDj"
)

// buildInventory returns a network with one node for each of letters:
//
//	v  a voter with the newest 5 blocks      A  a voting archive node       b  one that lacks block 3
//	s  stopped after a kill                  S  a stopped archive node      u  on a silent host
//	p  paused                                r  a voter that is reserved    d  draining
//	x  diverged                              D  drained                     j  running, but isolated
func buildInventory(letters string) inventory.Inventory {
	current := inventory.Inventory{Theta: chain.DefaultParameters().Theta, ArchiveCount: 1, SilentHosts: map[string]string{}}
	set := &client.ArchiveSet{Height: headHeight}
	rosterSize := len(slices.DeleteFunc([]rune(letters), func(letter rune) bool { return letter == 'D' }))
	for index, letter := range letters {
		name := fmt.Sprint("n", index)
		status := inventory.NodeStatus{Node: inventory.Node{Name: name, Host: "host-" + name, Site: "site0", State: inventory.Active}, PID: 1, Release: "old", WasStarted: true}
		detail := &client.Status{
			Name: name, ValidatorID: name, Instance: name, Health: client.HealthServing, AcceptedHeight: headHeight, Member: true, Voting: true, RosterSize: rosterSize, LiveCount: rosterSize,
			HistoryRanges: []client.HeightRange{{First: headHeight - 4, Last: headHeight}}, ArchiveSet: set,
		}
		switch letter {
		case 'A':
			detail.HistoryRanges[0].First = 1
		case 'b':
			detail.HistoryRanges = []client.HeightRange{{First: 1, Last: 2}, {First: 4, Last: headHeight}}
		case 's', 'S':
			detail, status.PID, status.Health, status.StopCause = nil, 0, inventory.HealthStopped, inventory.ProcessGone
		case 'u':
			detail, status.PID, status.Health, status.HostUnreachable, current.SilentHosts[status.Host] = nil, 0, inventory.HealthUnreachable, true, "silent"
		case 'p':
			detail, status.Health, status.Paused = nil, inventory.HealthUnreachable, true
		case 'r':
			status.Reserved = inventory.IntentDelete
		case 'd':
			status.State, detail.Health = inventory.Draining, client.HealthDraining
		case 'x':
			detail.Health = client.HealthDiverged
		case 'D':
			detail, status.PID, status.Health, status.State = nil, 0, inventory.HealthStopped, inventory.Drained
		case 'j':
			detail.Health, detail.Voting, detail.LiveCount = client.HealthStalled, false, 1
		}
		if status.Archive = letter == 'A' || letter == 'b' || letter == 'S'; status.Archive {
			set.Members = append(set.Members, client.Archive{Name: name, Instance: name})
		}
		if detail != nil {
			detail.Archive = status.Archive
			status.SetDetail(detail)
		}
		current.Nodes = append(current.Nodes, status)
	}
	return current
}

// drawLetters draws mostly voters, so that many decisions are no refusals. The first node is a voter, and fixes the head.
func drawLetters(t *rapid.T) string {
	return "v" + rapid.StringOfN(rapid.SampledFrom([]rune("vvvvvvAAA"+nodeLetters)), 2, 9, -1).Draw(t, "letters")
}

func drawNames(t *rapid.T, current inventory.Inventory) []string {
	return rapid.SliceOfNDistinct(rapid.SampledFrom(inventory.ListNames(current.Nodes[1:])), 1, 2, rapid.ID).Draw(t, "names")
}
