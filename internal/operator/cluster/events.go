package cluster

import "rowena.example/snownet/internal/operator/events"

// GetEventLog returns the log of the faults and membership changes that commands have caused.
func (n *Network) GetEventLog() events.Log { return events.NewLog(n.directory) }

// RecordEvent appends event to the log, with n.Origin. An event that affects no node is dropped,
// unless it is an events.Command.
func (n *Network) RecordEvent(event events.Event) error {
	if len(event.Nodes) == 0 && event.Action != events.Command {
		return nil
	}
	event.Origin = n.Origin
	return n.GetEventLog().Append(event)
}

// ReadEvents returns every event that the log still has, in the order of writing.
func (n *Network) ReadEvents() ([]events.Event, error) { return n.GetEventLog().ReadAll() }
