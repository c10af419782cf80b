package cluster

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"
)

const (
	eventVersion   = 1
	eventsFileName = "events.jsonl"
)

// EventAction says what happened to the nodes of an Event.
type EventAction string

const (
	// EventCreate lists the genesis validators.
	EventCreate EventAction = "create"
	// EventStart means that the processes run. They may still be catching up.
	EventStart EventAction = "start"
	// EventReady means that a command which waited for the nodes saw them vote and serve.
	EventReady EventAction = "ready"
	// EventStop is a graceful stop.
	EventStop EventAction = "stop"
	// EventKill is a SIGKILL.
	EventKill EventAction = "kill"
	// EventWipe is a SIGKILL and the deletion of the chain data.
	EventWipe EventAction = "wipe"
	// EventPause is a SIGSTOP.
	EventPause EventAction = "pause"
	// EventResume is a SIGCONT.
	EventResume EventAction = "resume"
	// EventDrain means that the nodes were asked to leave.
	EventDrain EventAction = "drain"
	// EventLeave means that draining nodes have left the roster and exited.
	EventLeave EventAction = "leave"
	// EventPartition cuts the nodes off from all others.
	EventPartition EventAction = "partition"
	// EventHeal ends one partition of the nodes, or all of them.
	EventHeal EventAction = "heal"
	// EventRecover starts a new epoch whose roster is the nodes.
	EventRecover EventAction = "recover"
)

// Event is one line of events.jsonl: a fault or a membership change that a command caused. It
// took effect between the two wall-clock times, on the nodes listed.
type Event struct {
	Version     int         `json:"version"`
	BeginUnixMs int64       `json:"begin_unix_ms"`
	EndUnixMs   int64       `json:"end_unix_ms"`
	Action      EventAction `json:"action"`
	Nodes       []string    `json:"nodes"`
	// Cut identifies a partition. Two nodes are connected if they are in the same set of cuts. An
	// EventHeal without a Cut removes its nodes from all cuts.
	Cut uint64 `json:"cut,omitempty"`
	// Heights holds each reachable node's accepted height just after a partition or before a heal.
	Heights map[string]uint64 `json:"heights,omitempty"`
}

// RecordEvent appends event with one write, which concurrent commands cannot interleave. A time
// that is 0 is replaced by the current time.
func (n *Network) RecordEvent(event Event) error {
	if len(event.Nodes) == 0 {
		return nil
	}
	now := time.Now().UnixMilli()
	event.Version, event.BeginUnixMs, event.EndUnixMs = eventVersion, cmp.Or(event.BeginUnixMs, now), cmp.Or(event.EndUnixMs, now)
	file, err := os.OpenFile(n.getPath(eventsFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("record %s event: %w", event.Action, err)
	}
	return errors.Join(json.NewEncoder(file).Encode(event), file.Close())
}

// ReadEvents returns the recorded events in the order of writing. It skips a torn line.
func (n *Network) ReadEvents() ([]Event, error) {
	data, err := os.ReadFile(n.getPath(eventsFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var events []Event
	for line := range bytes.Lines(data) {
		var event Event
		if json.Unmarshal(line, &event) != nil {
			continue
		}
		if event.Version != eventVersion {
			return nil, fmt.Errorf("%s has an event of format version %d, expected %d", n.getPath(eventsFileName), event.Version, eventVersion)
		}
		events = append(events, event)
	}
	return events, nil
}
