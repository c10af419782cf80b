package observe

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
	// Since, if set, selects only the lines of that long ago or later.
	Since time.Duration
	// Substrings, with Since, makes it a search: a host may then omit all lines but the first with each of them. ReadLogs
	// fails, after it has visited the results, if a log may have lost lines by its rotation.
	Substrings []string
	// IsMerged orders the lines of all nodes by time. While following, it does so among those of one poll.
	IsMerged bool
	// Follow also returns new lines, until ctx ends.
	Follow bool
}

// LogLine is one line of a node's log or standard error.
type LogLine struct {
	Node string    `json:"node"`
	Text string    `json:"line"`
	Time time.Time `json:"time,omitzero"`
}

// ReadLogs calls visit with the log lines of each selected node, in the nodes' order. Hosts that
// do not answer are an error, or are skipped when following.
func (o *Observer) ReadLogs(ctx context.Context, options LogOptions, visit func(LogLine) error) error {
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
			return target.ReadLogs(ctx, host.LogRequest{
				Names: namesByHost[address], Cursors: cursorsByHost[address], LineCount: options.LineCount, SinceMs: options.Since.Milliseconds(), Substrings: options.Substrings,
			})
		})
		var lines []LogLine
		for _, node := range selected {
			for _, chunk := range collections.Filter(chunksByHost[node.Host], func(chunk host.LogChunk) bool { return chunk.Name == node.Name }) {
				cursorsByHost[node.Host][node.Name] = chunk.Cursor
				if len(chunk.Times) != len(chunk.Lines) && (options.IsMerged || options.Since > 0) {
					failures[node.Host] = errors.New("its agent does not date log lines: restart it with this snownet binary")
					continue
				}
				if chunk.IsRotated && len(options.Substrings) > 0 {
					failures[node.Host] = fmt.Errorf("the log of %s was rotated, and may have lost its first lines", node.Name)
				}
				for index, text := range chunk.Lines {
					line := LogLine{Node: node.Name, Text: text}
					if index < len(chunk.Times) {
						line.Time = chunk.Times[index]
					}
					lines = append(lines, line)
				}
			}
		}
		if options.IsMerged {
			slices.SortStableFunc(lines, func(x, y LogLine) int { return x.Time.Compare(y.Time) })
		}
		for _, line := range lines {
			if err := visit(line); err != nil {
				return err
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
