package observe

import (
	"context"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
)

const logPollInterval = 500 * time.Millisecond

// LogOptions say which log lines ReadLogs returns.
type LogOptions struct {
	Selector plan.Selector
	// LineCount is the number of existing lines of each log file.
	LineCount int
	// Follow also returns new lines, until ctx ends.
	Follow bool
}

// ReadLogs calls visit with the log lines of each selected node, in the nodes' order. Hosts that
// do not answer are an error, or are skipped when following.
func (o *Observer) ReadLogs(ctx context.Context, options LogOptions, visit func(name, line string) error) error {
	selected, err := o.ResolveSelector(ctx, options.Selector, classifyManaged)
	if err != nil {
		return err
	}
	current, err := o.ReadState()
	if err != nil {
		return err
	}
	group, namesByHost := o.GroupByHost(current, collections.Map(selected, func(status inventory.NodeStatus) inventory.Node { return status.Node }))
	cursorsByHost := map[string]map[string]host.LogCursor{}
	for _, address := range group.Addresses {
		cursorsByHost[address] = map[string]host.LogCursor{}
	}
	for ctx.Err() == nil {
		chunksByHost, failures := CallHosts(ctx, group, QueryTimeout, func(ctx context.Context, address string, target host.Host) ([]host.LogChunk, error) {
			return target.ReadLogs(ctx, host.LogRequest{Names: namesByHost[address], Cursors: cursorsByHost[address], LineCount: options.LineCount})
		})
		for _, node := range selected {
			for _, chunk := range collections.Filter(chunksByHost[node.Host], func(chunk host.LogChunk) bool { return chunk.Name == node.Name }) {
				cursorsByHost[node.Host][node.Name] = chunk.Cursor
				for _, line := range chunk.Lines {
					if err := visit(node.Name, line); err != nil {
						return err
					}
				}
			}
		}
		if !options.Follow {
			return plan.JoinHostFailures(failures)
		}
		clock.Sleep(ctx, logPollInterval)
	}
	return nil
}

func classifyManaged(status inventory.NodeStatus) plan.Applicability {
	if status.Unmanaged {
		return plan.Inapplicable
	}
	return plan.Applicable
}
