package spec

import (
	"slices"

	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/statefile"
)

// GetEventLog returns the log of the faults and membership changes that commands have caused.
func (d *Directory) GetEventLog() events.Log {
	return events.NewLog(d.Environment.Files, d.GetDirectory())
}

// RecordEvent appends event to the log, with n.Origin. An event that affects no node is dropped,
// unless it is an events.Command.
func (d *Directory) RecordEvent(event events.Event) error {
	if len(event.Nodes) == 0 && event.Action != events.Command {
		return nil
	}
	event.Origin = d.Origin
	err := d.GetEventLog().Append(event)
	// The commands that free space must work on a full disk.
	if statefile.IsDiskFull(err) && slices.Contains([]events.Action{events.Stop, events.Heal, events.Drain, events.Leave}, event.Action) {
		d.ReportProgress("the event log lacks the %s of %s: %v", event.Action, inventory.FormatNodeCount(len(event.Nodes)), err)
		return nil
	}
	return err
}

// ReadEvents returns every event that the log still has, in the order of writing.
func (d *Directory) ReadEvents() ([]events.Event, error) { return d.GetEventLog().ReadAll() }
