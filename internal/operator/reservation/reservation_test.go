package reservation

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/process"
)

func addCommand(t *testing.T, file File, owner process.Identity, kind Kind, names ...string) {
	t.Helper()
	require.NoError(t, file.Update(func(table *Table) error {
		command := &Command{Process: owner}
		command.Reserve(kind, names)
		table.Commands = append(table.Commands, command)
		return nil
	}))
}

// listIntents returns the marks of n0, n1 and n2 for an observation that began at sequence.
func listIntents(t *testing.T, file File, sequence uint64) (intents []inventory.Intent) {
	t.Helper()
	table, err := file.Read()
	require.NoError(t, err)
	statuses := []inventory.NodeStatus{{Node: inventory.Node{Name: "n0"}}, {Node: inventory.Node{Name: "n1"}}, {Node: inventory.Node{Name: "n2"}}}
	for _, status := range table.MarkNodes(statuses, sequence, nil) {
		intents = append(intents, status.Reserved)
	}
	return intents
}

func TestObservationIsStaleForNodesThatChangedMeanwhile(t *testing.T) {
	file := File{filepath.Join(t.TempDir(), "reservations.json"), process.Environment{}.ApplyDefaults()}
	addCommand(t, file, process.OS{}.IdentifySelf(), Delete, "n0")
	addCommand(t, file, process.OS{}.IdentifySelf(), Kill, "n0", "n1")
	require.Equal(t, []inventory.Intent{inventory.IntentDelete, inventory.IntentStop, ""}, listIntents(t, file, 0))

	var sequence uint64
	release := func(names ...string) {
		require.NoError(t, file.Update(func(table *Table) error {
			table.Commands[1].Reserve(Kill, names)
			table.Release(table.Commands[1], names, Kill)
			sequence = table.Sequence
			return nil
		}))
	}
	release("n1")
	require.Equal(t, []inventory.Intent{inventory.IntentDelete, inventory.IntentUnknown, ""}, listIntents(t, file, sequence-1))
	require.Equal(t, []inventory.Intent{inventory.IntentDelete, "", ""}, listIntents(t, file, sequence))

	var others []string
	for index := range maxRecordedReleases {
		others = append(others, fmt.Sprint("other", index))
	}
	release(others...)
	require.Equal(t, inventory.IntentUnknown, listIntents(t, file, 0)[1])
	require.Empty(t, listIntents(t, file, sequence)[1])
}

func TestCommandSeesOnlyTheReservationsOfOthers(t *testing.T) {
	self, other := &Command{Nodes: map[Kind][]string{Delete: {"n0"}}}, &Command{Nodes: map[Kind][]string{Delete: {"n1"}}}
	table := Table{Commands: []*Command{self, other}}
	marked := table.MarkNodes([]inventory.NodeStatus{{Node: inventory.Node{Name: "n0"}}, {Node: inventory.Node{Name: "n1"}}}, 0, self)
	require.Empty(t, marked[0].Reserved)
	require.Equal(t, inventory.IntentDelete, marked[1].Reserved, "the other command's reservation")
}

func TestReservationsEndWithTheirProcess(t *testing.T) {
	file := File{filepath.Join(t.TempDir(), "reservations.json"), process.Environment{}.ApplyDefaults()}
	addCommand(t, file, process.Identity{PID: os.Getpid(), StartTime: "an earlier start time"}, Delete, "n0")
	table, err := file.Read()
	require.NoError(t, err)
	require.Empty(t, table.Commands)
	require.Equal(t, []inventory.Intent{"", "", ""}, listIntents(t, file, table.Sequence))
}

func TestFileIsRewrittenInPlaceAndSurvivesDamage(t *testing.T) {
	file := File{filepath.Join(t.TempDir(), "reservations.json"), process.Environment{}.ApplyDefaults()}
	require.NoError(t, os.WriteFile(file.Path, []byte(`{"version":1,"comm`+"\x00\x00"), 0o600))
	addCommand(t, file, process.OS{}.IdentifySelf(), Stop, "n0")
	before, err := os.Stat(file.Path)
	require.NoError(t, err)
	addCommand(t, file, process.OS{}.IdentifySelf(), Stop, "n2")
	after, err := os.Stat(file.Path)
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after) && before.Size() == after.Size())
	require.Equal(t, []inventory.Intent{inventory.IntentStop, "", inventory.IntentStop}, listIntents(t, file, 0))
}

func FuzzDecodeTable(f *testing.F) {
	f.Add([]byte(`{"version":1,"commands":[{"id":1,"nodes":{"stop":["n0"]}}]}  `))
	f.Add([]byte(`{"version":1,"commands":[null]}`))
	f.Fuzz(func(t *testing.T, stored []byte) {
		if table, err := (File{Environment: process.Environment{}.ApplyDefaults()}).decodeTable(stored); err == nil {
			require.Equal(t, formatVersion, table.Version)
		}
	})
}
