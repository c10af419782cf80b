package cluster

import (
	"context"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/clock"
)

const logPollInterval = 500 * time.Millisecond

// LogOptions say which log lines ReadLogs returns.
type LogOptions struct {
	Selector Selector
	// LineCount is the number of existing lines of each log file.
	LineCount int
	// Follow also returns new lines, until ctx ends.
	Follow bool
}

// ReadLogs calls visit with the log lines of each selected node, in the nodes' order. Hosts that
// do not answer are an error, or are skipped when following.
func (n *Network) ReadLogs(ctx context.Context, options LogOptions, visit func(name, line string) error) error {
	selected, err := n.resolveSelector(ctx, options.Selector, classifyManaged)
	if err != nil {
		return err
	}
	current, err := n.readState()
	if err != nil {
		return err
	}
	group, namesByHost := n.groupByHost(current, mapSlice(selected, func(status NodeStatus) Node { return status.Node }))
	cursorsByHost := map[string]map[string]host.LogCursor{}
	for _, address := range group.addresses {
		cursorsByHost[address] = map[string]host.LogCursor{}
	}
	for ctx.Err() == nil {
		chunksByHost, failures := callHosts(ctx, group, queryTimeout, func(ctx context.Context, address string, target host.Host) ([]host.LogChunk, error) {
			return target.ReadLogs(ctx, host.LogRequest{Names: namesByHost[address], Cursors: cursorsByHost[address], LineCount: options.LineCount})
		})
		for _, node := range selected {
			for _, chunk := range filterSlice(chunksByHost[node.Host], func(chunk host.LogChunk) bool { return chunk.Name == node.Name }) {
				cursorsByHost[node.Host][node.Name] = chunk.Cursor
				for _, line := range chunk.Lines {
					if err := visit(node.Name, line); err != nil {
						return err
					}
				}
			}
		}
		if !options.Follow {
			return joinHostFailures(failures)
		}
		clock.Sleep(ctx, logPollInterval)
	}
	return nil
}

func classifyManaged(status NodeStatus) applicability {
	if status.Unmanaged {
		return inapplicable
	}
	return applicable
}
