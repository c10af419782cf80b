package explain

import (
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
)

// addUnloggedResumes returns timeline with a Resume event for each node that answers although its last pause
// has no logged end, as after an interrupted command or one of another operator. The pause ends when the node
// says that its process last resumed or started. A node does not report a short suspension, which then ends at once.
func addUnloggedResumes(timeline events.Timeline, nodes []inventory.NodeStatus) events.Timeline {
	states, pausedUnixMs := timeline.GetLastStates(), map[string]int64{}
	for _, event := range timeline {
		for _, name := range event.Nodes {
			if event.Action == events.Pause {
				pausedUnixMs[name] = event.EndUnixMs
			}
		}
	}
	for _, node := range nodes {
		if state := states[node.Name]; state != nil && state.Paused && node.Detail != nil {
			unixMs := max(pausedUnixMs[node.Name], node.Detail.StartedAtUnixMs, int64(node.Detail.Counters["last_suspension_end_unix_ms"]))
			timeline = append(timeline, events.Event{Action: events.Resume, Nodes: []string{node.Name}, BeginUnixMs: unixMs, EndUnixMs: unixMs})
		}
	}
	return timeline
}
