// Package reservation lets the commands that run at once on one network's directory see each other.
//
// A Table lists the running commands and the nodes that each has reserved. A command observes the
// nodes without any lock, and then decides and reserves in one File.Update. Table.MarkNodes makes
// that safe: it marks every node that another command has reserved now, or had at any time since the
// observation began. The reservations of a process end when it exits, however it exits.
package reservation

import (
	"maps"
	"slices"

	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/process"
)

// maxRecordedReleases bounds Table.ReleasedAt. When it is full, all older observations become stale.
const maxRecordedReleases = 256

// Kind says what a command has reserved nodes for.
type Kind string

const (
	// Call is exclusive, and lasts for one or a few calls to the nodes' hosts.
	Call Kind = "call"
	// Stop lasts from before a restart or a join until the nodes vote.
	Stop Kind = "stop"
	// Delete is Stop for nodes that lose their data or leave.
	Delete Kind = "delete"
	// Pause, Kill and Partition are faults that the command will undo. Several may overlap.
	Pause     Kind = "pause"
	Kill      Kind = "kill"
	Partition Kind = "partition"
	// StayPaused and StayKilled mark those nodes of a Pause or a Kill that also have such a fault without a duration.
	StayPaused Kind = "stay_paused"
	StayKilled Kind = "stay_killed"
)

// Command is one running operation.
type Command struct {
	ID      uint64           `json:"id"`
	Process process.Identity `json:"process"`
	// Description names the user and the command line, for other commands' messages.
	Description string `json:"description"`
	// StopsNetwork is set for down, and CanceledBy is the Description of one that has canceled this command.
	StopsNetwork bool   `json:"stops_network,omitempty"`
	CanceledBy   string `json:"canceled_by,omitempty"`
	// RecoversNetwork is set for recover, of which only one may run.
	RecoversNetwork bool `json:"recovers_network,omitempty"`
	// RolloutRelease is the release to which the command moves the whole network.
	RolloutRelease string `json:"rollout_release,omitempty"`
	// JoinRelease is the release of the nodes that the command is adding.
	JoinRelease string            `json:"join_release,omitempty"`
	Nodes       map[Kind][]string `json:"nodes,omitempty"`
}

// Reserve adds names to the command's reservation of kind.
func (c *Command) Reserve(kind Kind, names []string) {
	if c.Nodes == nil {
		c.Nodes = map[Kind][]string{}
	}
	c.Nodes[kind] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Nodes[kind], names))))
}

// HasReserved reports whether the command has reserved the named node for one of kinds.
func (c *Command) HasReserved(name string, kinds ...Kind) bool {
	return slices.ContainsFunc(kinds, func(kind Kind) bool {
		_, found := slices.BinarySearch(c.Nodes[kind], name)
		return found
	})
}

// Table is the contents of a File.
type Table struct {
	Version int `json:"version"`
	// Sequence counts the releases of reservations.
	Sequence uint64     `json:"sequence"`
	Commands []*Command `json:"commands"`
	// ReleasedAt holds the Sequence of each node's last release, if that is above ForgottenSequence.
	ReleasedAt        map[string]uint64 `json:"released_at"`
	ForgottenSequence uint64            `json:"forgotten_sequence"`
}

// FindCommand returns the first command for which isMatch holds, or nil.
func (t *Table) FindCommand(isMatch func(*Command) bool) *Command {
	if index := slices.IndexFunc(t.Commands, isMatch); index >= 0 {
		return t.Commands[index]
	}
	return nil
}

// FindHolder returns a command other than self that has reserved one of names for one of kinds, or nil.
func (t *Table) FindHolder(self *Command, names []string, kinds ...Kind) *Command {
	return t.FindCommand(func(other *Command) bool {
		return other != self && slices.ContainsFunc(names, func(name string) bool { return other.HasReserved(name, kinds...) })
	})
}

// Release removes names from command's reservations of kinds.
func (t *Table) Release(command *Command, names []string, kinds ...Kind) {
	names = slices.Sorted(slices.Values(names))
	t.Sequence++
	for _, kind := range kinds {
		remaining := slices.DeleteFunc(command.Nodes[kind], func(name string) bool {
			_, isReleased := slices.BinarySearch(names, name)
			if isReleased {
				t.ReleasedAt[name] = t.Sequence
			}
			return isReleased
		})
		if delete(command.Nodes, kind); len(remaining) > 0 {
			command.Nodes[kind] = remaining
		}
	}
	if len(t.ReleasedAt) > maxRecordedReleases {
		t.ReleasedAt, t.ForgottenSequence = map[string]uint64{}, t.Sequence
	}
}

// RemoveCommands removes the commands for which isMatch holds, with their reservations.
func (t *Table) RemoveCommands(isMatch func(*Command) bool) {
	t.Commands = slices.DeleteFunc(t.Commands, func(command *Command) bool {
		if !isMatch(command) {
			return false
		}
		for _, kind := range slices.Collect(maps.Keys(command.Nodes)) {
			t.Release(command, command.Nodes[kind], kind)
		}
		return true
	})
}

// MarkNodes returns statuses, whose collection began at sequence, with the reservations of the
// commands other than self.
func (t *Table) MarkNodes(statuses []inventory.NodeStatus, sequence uint64, self *Command) []inventory.NodeStatus {
	type mark struct {
		intent      inventory.Intent
		description string
	}
	marks := map[string]mark{}
	for _, command := range t.Commands {
		for kind, names := range command.Nodes {
			intent := inventory.IntentStop
			if kind == Delete {
				intent = inventory.IntentDelete
			}
			for _, name := range names {
				if command != self && marks[name].intent != inventory.IntentDelete {
					marks[name] = mark{intent, command.Description}
				}
			}
		}
	}
	marked := slices.Clone(statuses)
	for index := range marked {
		status := &marked[index]
		status.Reserved, status.ReservedBy = marks[status.Name].intent, marks[status.Name].description
		if max(t.ReleasedAt[status.Name], t.ForgottenSequence) > sequence && status.Reserved != inventory.IntentDelete {
			status.Reserved = inventory.IntentUnknown
		}
	}
	return marked
}
