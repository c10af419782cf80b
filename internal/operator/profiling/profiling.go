// Package profiling fetches profiles and resource usage from validators, through their hosts.
package profiling

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/diagnostics"
)

const (
	// MaxCPUSeconds bounds Options.CPUSeconds.
	MaxCPUSeconds = 3600

	// The usage is read once a second, from usageOffset on, so that the profiler's start and end fall outside it.
	usageOffset = 500 * time.Millisecond
	// heapInterval is the number of seconds between two forced collections.
	heapInterval = 2
	// responseTimeout is what a node may take beyond Options.CPUSeconds.
	responseTimeout = 30 * time.Second
)

// Options say what to fetch from each node.
type Options struct {
	// CPUSeconds is the length of the CPU profile, or 0 for none.
	CPUSeconds int `json:"cpu_seconds,omitempty"`
	// HasHeap asks for a profile of the heap, after that of the CPU.
	HasHeap bool `json:"heap,omitempty"`
	// HasUsage asks for the usage in each second of the CPU profile, and for a profile of the heap before it.
	HasUsage bool `json:"usage,omitempty"`
}

// Recording is what one node's process gave. The profiles are in pprof's format.
type Recording struct {
	Node        string              `json:"node"`
	Release     string              `json:"release"`
	CPU         []byte              `json:"cpu,omitempty"`
	InitialHeap []byte              `json:"initial_heap,omitempty"`
	Heap        []byte              `json:"heap,omitempty"`
	Usage       []diagnostics.Usage `json:"usage,omitempty"`
	// Failure says why the node gave nothing.
	Failure string `json:"failure,omitempty"`
}

type taskRequest struct {
	Names []string `json:"names"`
	Options
}

// Task records several nodes of one host at once. It changes no file, but costs each node about 1% more CPU time.
var Task = host.Task[taskRequest, []Recording]{Name: "profile", Run: recordNodes}

// Record returns a Recording for each of nodes, in their order. All of them cover the same time.
func Record(ctx context.Context, observer *observe.Observer, nodes []inventory.Node, options Options) ([]Recording, error) {
	current, err := observer.ReadState()
	if err != nil {
		return nil, err
	}
	group, namesByHost := observer.GroupByHost(current, nodes)
	byHost, failures := observe.CallHosts(ctx, group, options.getTimeout()+observe.QueryTimeout, func(ctx context.Context, address string, target host.Host) ([]Recording, error) {
		return Task.Call(ctx, target, taskRequest{namesByHost[address], options})
	})
	recordings := make([]Recording, len(nodes))
	for index, node := range nodes {
		if found := slices.IndexFunc(byHost[node.Host], func(recording Recording) bool { return recording.Node == node.Name }); found >= 0 {
			recordings[index] = byHost[node.Host][found]
		} else {
			recordings[index] = Recording{Node: node.Name, Failure: fmt.Sprintf("host %s: %v", node.Host, failures[node.Host])}
		}
	}
	return recordings, context.Cause(ctx)
}

func (o Options) getTimeout() time.Duration {
	return time.Duration(o.CPUSeconds)*time.Second + responseTimeout
}

func recordNodes(ctx context.Context, local *host.Local, request taskRequest) ([]Recording, error) {
	if request.CPUSeconds < 0 || request.CPUSeconds > MaxCPUSeconds {
		return nil, fmt.Errorf("cpu_seconds %d must be from 0 to %d", request.CPUSeconds, MaxCPUSeconds)
	}
	ctx, cancel := context.WithTimeout(ctx, request.getTimeout())
	defer cancel()
	recordings := make([]Recording, len(request.Names))
	var workers sync.WaitGroup
	for index, name := range request.Names {
		workers.Go(func() {
			var err error
			if recordings[index], err = recordNode(ctx, local, name, request.Options); err != nil {
				recordings[index] = Recording{Node: name, Failure: err.Error()}
			}
		})
	}
	workers.Wait()
	return recordings, nil
}

func recordNode(ctx context.Context, local *host.Local, name string, options Options) (Recording, error) {
	pid, release, err := local.FindRunningProcess(name)
	if err != nil {
		return Recording{}, err
	}
	recording, client := Recording{Node: name, Release: release}, diagnostics.NewClient(pid, name)
	defer client.Close()
	if options.HasUsage {
		if recording.InitialHeap, err = client.ReadHeapProfile(ctx); err != nil {
			return recording, err
		}
	}
	group, groupCtx := errgroup.WithContext(ctx)
	if options.CPUSeconds > 0 {
		group.Go(func() (err error) {
			recording.CPU, err = client.ReadCPUProfile(groupCtx, options.CPUSeconds)
			return err
		})
	}
	if options.HasUsage {
		group.Go(func() (err error) {
			recording.Usage, err = sampleUsage(groupCtx, client, options.CPUSeconds)
			return err
		})
	}
	if err = group.Wait(); err == nil && options.HasHeap {
		recording.Heap, err = client.ReadHeapProfile(ctx)
	}
	return recording, err
}

func sampleUsage(ctx context.Context, client *diagnostics.Client, sampleCount int) (samples []diagnostics.Usage, err error) {
	firstAt := time.Now().Add(usageOffset)
	for index := range sampleCount {
		clock.Sleep(ctx, time.Until(firstAt.Add(time.Duration(index)*time.Second)))
		usage, err := client.ReadUsage(ctx, index%heapInterval == 0)
		if err != nil {
			return nil, err
		}
		samples = append(samples, usage)
	}
	return samples, nil
}
