package ledgerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock"
)

// ErrPruned means that every node that answers has pruned a block.
var ErrPruned = errors.New("no node that answers stores the block")

// StreamBlocks yields the accepted blocks at heights from to to, inclusive, from whichever nodes
// store them. An error is the last value.
func (c *Client) StreamBlocks(ctx context.Context, from, to uint64) iter.Seq2[client.Block, error] {
	return func(yield func(client.Block, error) bool) {
		next, isStopped := from, false
		visit := func(block client.Block) bool {
			next, isStopped = next+1, !yield(block, nil)
			return !isStopped
		}
		for deadline := time.Now().Add(readTimeout); next <= to; {
			first := next
			urls, err := c.listHolders(ctx, first)
			for _, url := range urls {
				if err = streamFromNode(ctx, c.connectNode(url), first, to, visit); next > first {
					break
				}
			}
			switch {
			case isStopped:
				return
			case next > first:
				deadline = time.Now().Add(readTimeout)
			case errors.Is(err, ErrPruned) || errors.Is(err, ErrNetworkStopped) || errors.Is(err, client.ErrChainReplaced) ||
				time.Now().After(deadline) || !clock.Sleep(ctx, retryInterval):
				yield(client.Block{}, fmt.Errorf("read block %d: %w", next, err))
				return
			}
		}
	}
}

// listHolders returns the API URLs of the nodes that report the block at height, highest first.
func (c *Client) listHolders(ctx context.Context, height uint64) (urls []string, err error) {
	report, err := c.network.GetStatus(ctx, plan.Selector{})
	if err != nil {
		return nil, err
	} else if report.HealthCounts[inventory.HealthStopped] == len(report.Nodes) {
		return nil, ErrNetworkStopped
	}
	minEpoch, err := c.ReadMinEpoch()
	if err != nil {
		return nil, err
	}
	inventory.MarkEarlierEpochs(report.Nodes, minEpoch)
	if urls, err = selectHolders(report.Nodes, height); err == nil {
		return urls, nil
	}
	c.probeWithoutAgents(ctx, report.Nodes)
	inventory.MarkEarlierEpochs(report.Nodes, minEpoch)
	if urls, err = selectHolders(report.Nodes, height); err != nil && len(report.UnreachableHosts) > 0 {
		err = fmt.Errorf("%w (hosts that do not answer: %s)", err, strings.Join(slices.Sorted(maps.Keys(report.UnreachableHosts)), ", "))
	}
	return urls, err
}

// probeWithoutAgents requests the status of up to probeCount nodes whose agent does not answer,
// archive nodes first, and stores it in nodes.
func (c *Client) probeWithoutAgents(ctx context.Context, nodes []inventory.NodeStatus) {
	var archives, others []*inventory.NodeStatus
	for index := range nodes {
		switch node := &nodes[index]; {
		case !node.HostUnreachable || node.Detail != nil || !node.IsPresent():
		case node.Archive:
			archives = append(archives, node)
		default:
			others = append(others, node)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	for _, node := range slices.Concat(archives, others)[:min(len(archives)+len(others), probeCount)] {
		probes.Go(func() {
			if status, err := inventory.Probe(ctx, c.connectNode(node.APIURL), node.Name, c.Genesis.Hash); err == nil {
				node.SetDetail(&status)
			}
		})
	}
	probes.Wait()
}

func selectHolders(nodes []inventory.NodeStatus, height uint64) (urls []string, err error) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node inventory.NodeStatus) bool {
		return node.Detail == nil || node.InEarlierEpoch || node.Health == client.HealthDiverged || node.Detail.AcceptedHeight < height
	})
	if len(nodes) == 0 {
		return nil, errors.New("no node that answers has reached this height")
	}
	slices.SortStableFunc(nodes, func(a, b inventory.NodeStatus) int {
		return cmp.Compare(b.Detail.AcceptedHeight, a.Detail.AcceptedHeight)
	})
	for _, node := range nodes {
		if node.Detail.HistoryFromHeight <= height || node.ListHeldHeights().Contains(height) {
			urls = append(urls, node.APIURL)
		}
	}
	if len(urls) == 0 {
		return nil, ErrPruned
	}
	return urls[:min(len(urls), probeCount)], nil
}

// streamFromNode calls visit for each block until it returns false, or the node is silent for attemptTimeout.
func streamFromNode(ctx context.Context, node *client.Client, from, to uint64, visit func(client.Block) bool) error {
	ctx, silence, cancel := withIdleTimeout(ctx)
	defer cancel()
	for block, err := range node.StreamBlocks(ctx, from, to) {
		if silence.Stop(); err != nil || !visit(block) {
			return err
		}
		silence.Reset(attemptTimeout)
	}
	return nil
}
