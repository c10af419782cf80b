package preload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
)

const (
	// maxParallelHosts bounds the installations in progress.
	maxParallelHosts = 256
	// installTimeout bounds the installation on one host.
	installTimeout = time.Minute
	// copyTimeoutPerBlock lets a host copy a history of full blocks at 18 MB/s.
	copyTimeoutPerBlock = 20 * time.Millisecond
	// maxSkippedShare is the share of the nodes that may be left at the genesis. It is far below a
	// quorum, so they cannot start another chain, and the other nodes meet P3 without them.
	maxSkippedShare = 0.1
)

// installer gives a staged chain to the nodes of a network.
type installer struct {
	network *apply.Executor
	head    Head
	// source is the node whose host has staged the chain.
	source inventory.Node
	// copyTimeout bounds one archive node's copy of the staged history.
	copyTimeout time.Duration
}

// InstallChain gives head to source first, which makes a repeated command keep the staged chain.
func InstallChain(ctx context.Context, network *apply.Executor, head Head, source inventory.Node, nodes []inventory.Node) (*Report, error) {
	i := installer{network: network, head: head, source: source}
	snapshot, err := i.downloadSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	genesis, err := network.GetGenesis()
	if err != nil {
		return nil, err
	}
	manifest, tail, err := head.decode(genesis, snapshot)
	if err != nil {
		return nil, err
	}
	i.copyTimeout = time.Duration(manifest.Height) * copyTimeoutPerBlock
	nodesByHost := map[string][]inventory.Node{source.Host: {source}}
	for _, node := range nodes {
		if node.Name != source.Name {
			nodesByHost[node.Host] = append(nodesByHost[node.Host], node)
		}
	}
	if err := i.installOnHost(ctx, source.Host, nodesByHost[source.Host]); err != nil {
		return nil, fmt.Errorf("host %s: %w", source.Host, err)
	}
	delete(nodesByHost, source.Host)
	failures, err := i.installOnOtherHosts(ctx, snapshot, nodesByHost)
	if err != nil {
		return nil, err
	}

	last := tail[len(tail)-1]
	report := &Report{Height: last.Height, BlockID: last.ID, SnapshotHeight: manifest.Height, SnapshotHash: last.SnapshotHash, ArchiveNodes: []string{}}
	for _, node := range nodes {
		if failures[node.Host] != nil {
			report.SkippedNodes = append(report.SkippedNodes, node.Name)
		} else if node.Archive && node.Host == source.Host {
			report.ArchiveNodes = append(report.ArchiveNodes, node.Name)
		}
	}
	for _, address := range slices.Sorted(maps.Keys(failures)) {
		network.ReportProgress("host %s: %v", address, failures[address])
	}
	if skippedCount := len(report.SkippedNodes); float64(skippedCount) > maxSkippedShare*float64(len(nodes)) {
		return nil, fmt.Errorf("%d of %d nodes are on hosts that failed, and at most %.0f%% may be", skippedCount, len(nodes), 100*maxSkippedShare)
	}
	return report, nil
}

func (i installer) downloadSnapshot(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, installTimeout)
	defer cancel()
	sourceHost, err := i.network.ConnectHost(i.source.Host)
	if err != nil {
		return nil, err
	}
	return i.head.readSnapshot(ctx, sourceHost)
}

// installOnOtherHosts lets the hosts copy the snapshot from each other, and returns the error of
// each host that failed.
func (i installer) installOnOtherHosts(ctx context.Context, snapshot []byte, nodesByHost map[string][]inventory.Node) (map[string]error, error) {
	// A host whose copy from another host fails gets an upload of this file.
	path := filepath.Join(i.network.GetDirectory(), host.GenesisDirectoryName, "generate.snapshot.tmp")
	if err := os.WriteFile(path, snapshot, 0o600); err != nil {
		return nil, err
	}
	failures, err := i.network.DistributeFile(ctx, slices.Sorted(maps.Keys(nodesByHost)), i.source.Host, i.head.Snapshot, path)
	if err := errors.Join(err, os.Remove(path)); err != nil {
		return nil, err
	}
	maps.DeleteFunc(nodesByHost, func(address string, _ []inventory.Node) bool { return failures[address] != nil })

	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxParallelHosts)
	for address, nodes := range nodesByHost {
		group.Go(func() error {
			if err := i.installOnHost(ctx, address, nodes); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[address] = err
			}
			return nil
		})
	}
	return failures, group.Wait()
}

// installOnHost needs the snapshot file on the host. Each node extends its timeout.
func (i installer) installOnHost(ctx context.Context, address string, nodes []inventory.Node) error {
	timeout := installTimeout
	for _, node := range nodes {
		if timeout += time.Second; node.Archive && address == i.source.Host {
			timeout += i.copyTimeout
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	target, err := i.network.ConnectHost(address)
	if err != nil {
		return err
	}
	_, err = installTask.Call(ctx, target, installRequest{
		Head: i.head, Nodes: nodes, LinksHistory: address == i.source.Host, LimitsBackfill: address != inventory.LocalHost,
	})
	return err
}
