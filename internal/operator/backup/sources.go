package backup

import (
	"context"
	"slices"
	"sort"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/interval"
)

const (
	// maxSegmentBytes is the size from which a segment takes no further block.
	maxSegmentBytes = 8 << 20
	// readTimeout lets a host send a segment at 400 KB/s. A host that misses it is not asked again.
	readTimeout = 30 * time.Second
)

type blocksRequest struct {
	Name    string         `json:"name"`
	Heights interval.Range `json:"heights"`
}

type idListRequest struct {
	Name string        `json:"name"`
	Span ancestry.Span `json:"span"`
}

var (
	readBlocksTask = host.Task[blocksRequest, []byte]{Name: "backup-read-blocks", Run: func(ctx context.Context, local *host.Local, request blocksRequest) ([]byte, error) {
		disk, err := local.InspectDisk(request.Name)
		if err != nil {
			return nil, err
		}
		return disk.ReadHighestRun(ctx, request.Heights, maxSegmentBytes)
	}}
	readIDListTask = host.Task[idListRequest, []byte]{Name: "backup-read-ids", Run: func(_ context.Context, local *host.Local, request idListRequest) ([]byte, error) {
		disk, err := local.InspectDisk(request.Name)
		if err != nil {
			return nil, err
		}
		reader, err := disk.NewHistoryReader()
		if err != nil {
			return nil, err
		}
		return reader.FindIDList(request.Span).AppendEncoded(nil), nil
	}}
)

// ListTasks returns the tasks that an agent must run for Save and Restore, besides those of package preload.
func ListTasks() []host.AnyTask { return []host.AnyTask{readBlocksTask, readIDListTask, stageTask} }

// sources reads the disks of the nodes that serve. Nothing that it returns is trusted.
type sources struct {
	network *apply.Executor
	// nodes has the archive nodes first.
	nodes []inventory.NodeStatus
	// failures holds the first error of each node, which is then not asked again.
	failures map[string]error
}

// isReadable reports whether a node answers, and its agent can read its disk.
func isReadable(status inventory.NodeStatus) bool {
	return status.Detail != nil && !status.Unmanaged && !status.HostUnreachable
}

// findSources also returns the result of waitForHead.
func findSources(ctx context.Context, network *apply.Executor, genesisHash chain.Hash) (*sources, ancestry.Head, error) {
	current, head, err := waitForHead(ctx, network, genesisHash)
	if err != nil {
		return nil, head, err
	}
	nodes := current.Filter(isReadable)
	sort.SliceStable(nodes, func(i, j int) bool { return nodes[i].Detail.Archive && !nodes[j].Detail.Archive })
	return &sources{network, nodes, map[string]error{}}, head, nil
}

// callNode runs task on the host of node, and returns nil after a failure.
func callNode[Request any](ctx context.Context, s *sources, node inventory.NodeStatus, task host.Task[Request, []byte], request Request) (response []byte) {
	if s.failures[node.Name] != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	target, err := s.network.ConnectHost(node.Host)
	if err == nil {
		response, err = task.Call(ctx, target, request)
	}
	for _, other := range s.nodes {
		if err != nil && (other.Name == node.Name || other.Host == node.Host && ctx.Err() != nil) {
			s.failures[other.Name] = err
		}
	}
	if err != nil {
		s.network.ReportProgress("cannot read the disk of %s: %v", node.Name, err)
	}
	return response
}

// readBlocks returns the result of history.ReadHighestRun on the disk of node, unless its status lists none of heights.
func (s *sources) readBlocks(ctx context.Context, node inventory.NodeStatus, heights interval.Range) []byte {
	if !overlapsAny(heights, node.ListHeldHeights()) {
		return nil
	}
	return callNode(ctx, s, node, readBlocksTask, blocksRequest{node.Name, heights})
}

func overlapsAny(heights interval.Range, others []client.HeightRange) bool {
	return slices.ContainsFunc(others, func(other client.HeightRange) bool { return other.First <= heights.Last && heights.First <= other.Last })
}

// findIDList returns the ID list of span from the first node that has it, or nil.
func (s *sources) findIDList(ctx context.Context, span ancestry.Span) ancestry.IDList {
	for _, node := range s.nodes {
		if ids, err := span.DecodeIDList(callNode(ctx, s, node, readIDListTask, idListRequest{node.Name, span})); err == nil || ctx.Err() != nil {
			return ids
		}
	}
	return nil
}
