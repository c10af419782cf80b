package explain

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/inventory"
)

const (
	maxConcurrentTraceCalls, traceCallTimeout = 64, 5 * time.Second
	// listedHostCount is the length of BlockReport.Hosts.
	listedHostCount = 10
	// pathQuantile selects the validator whose path a BlockSummary shows. About that share must lock before a block is decided.
	pathQuantile = 0.8
)

// NodeTraces is one node's answer.
type NodeTraces struct {
	Name   string              `json:"name"`
	Site   string              `json:"site"`
	Host   string              `json:"host"`
	Traces []client.BlockTrace `json:"traces"`
}

// BlockReport says where the time of a range of blocks went. Times are milliseconds after a block was built.
type BlockReport struct {
	Blocks []BlockSummary `json:"blocks"`
	// Hosts lists the machines that delayed the locks most, worst first.
	Hosts []HostDelay `json:"hosts"`
	// SilentNodes gave no answer.
	SilentNodes []string `json:"silent_nodes,omitempty"`
	// Nodes is set only on request.
	Nodes []NodeTraces `json:"nodes,omitempty"`
}

// Spread summarizes one time over the validators.
type Spread struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	Max float64 `json:"max"`
}

// BlockSummary is one block on all validators that remember it.
type BlockSummary struct {
	Height        uint64 `json:"height"`
	Proposer      string `json:"proposer"`
	ProposerHost  string `json:"proposer_host"`
	BuiltUnixMs   int64  `json:"built_unix_ms"`
	TransferCount int    `json:"transfer_count"`
	ByteCount     int    `json:"byte_count"`
	NodeCount     int    `json:"node_count"`
	FetchedCount  int    `json:"fetched_count"`
	ReceivedMs    Spread `json:"received_ms"`
	VerifiedMs    Spread `json:"verified_ms"`
	LockedMs      Spread `json:"locked_ms"`
	DecidedMs     Spread `json:"decided_ms"`
	AcceptedMs    Spread `json:"accepted_ms"`
	// Path leads from the proposer to the lock of the validator at pathQuantile, along its last piece.
	Path []PathStep `json:"path"`
}

// Activity is what a machine did during a PathStep.
type Activity string

// Forwarding lasts from a piece's arrival, or from the start of building, to the start of its write. Receiving is the
// rest of the hop, less the fastest hop between the two sites, which is Distance. A piece that was late had to be Fetched.
const (
	Forwarding Activity = "forward"
	Distance   Activity = "distance"
	Receiving  Activity = "receive"
	Fetched    Activity = "fetch"
	Verifying  Activity = "verify"
	Syncing    Activity = "sync"
)

// PathStep is one part of the time until a validator's lock.
type PathStep struct {
	Activity Activity `json:"activity"`
	Node     string   `json:"node"`
	Host     string   `json:"host"`
	Ms       float64  `json:"ms"`
}

// HostDelay is how much one machine added to the time until a lock, as a mean over all validators and blocks.
type HostDelay struct {
	Host         string               `json:"host"`
	Ms           float64              `json:"ms"`
	MsByActivity map[Activity]float64 `json:"ms_by_activity"`
}

// ExplainHeights asks every running node for its traces of the heights first to last, at most client.MaxTracedHeights.
func (e *Explainer) ExplainHeights(ctx context.Context, first, last uint64) (*BlockReport, error) {
	httpClient := inventory.NewHTTPClient(e.connector, 0)
	defer httpClient.CloseIdleConnections()
	answers := make([]*client.BlockTraces, len(e.nodes))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentTraceCalls)
	for index, node := range e.nodes {
		if node.Detail == nil {
			continue
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, traceCallTimeout)
			defer cancel()
			if answer, err := client.New(node.APIURL).WithHTTPClient(httpClient).ListBlockTraces(ctx, first, last); err == nil && answer.Name == node.Name {
				answers[index] = &answer
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	var nodes []NodeTraces
	var silentNodes []string
	for index, answer := range answers {
		node := e.nodes[index]
		if node.Host == inventory.LocalHost {
			node.Host = node.Name // Each validator counts as a machine.
		}
		if answer != nil {
			nodes = append(nodes, NodeTraces{node.Name, node.Site, node.Host, answer.Traces})
		} else if node.Detail != nil {
			silentNodes = append(silentNodes, node.Name)
		}
	}
	report := summarizeTraces(nodes)
	if report.SilentNodes = silentNodes; len(report.Blocks) == 0 {
		return nil, fmt.Errorf("no running node remembers a block of heights %d to %d: a process keeps only the last 4,096 that it has accepted", first, last)
	}
	return report, nil
}

// tracedNode is one block on one node.
type tracedNode struct {
	*NodeTraces
	*client.BlockTrace
}

// findLastArrival returns nil for a block that has no arrival.
func (n tracedNode) findLastArrival() *client.BlockArrival {
	if len(n.Arrivals) == 0 {
		return nil
	}
	return new(slices.MaxFunc(n.Arrivals, func(a, b client.BlockArrival) int { return cmp.Compare(a.ReceivedMs, b.ReceivedMs) }))
}

// pathFinder follows the hops of one block.
type pathFinder struct {
	byName map[string]tracedNode
	// distances has the fastest hop from one site to another.
	distances map[[2]string]float64
}

// listSteps returns the way to the lock of node. It begins late if a node on it has no trace.
func (f pathFinder) listSteps(node tracedNode) (steps []PathStep) {
	addStep := func(activity Activity, at tracedNode, ms float64) {
		steps = append(steps, PathStep{activity, at.Name, at.Host, max(ms, 0)})
	}
	arrival := node.findLastArrival()
	addStep(Syncing, node, node.LockedMs-node.VerifiedMs)
	addStep(Verifying, node, node.VerifiedMs-cmp.Or(arrival, &client.BlockArrival{}).ReceivedMs)
	for range len(f.byName) { // Wrong traces could form a cycle.
		if arrival == nil || f.byName[arrival.From].NodeTraces == nil {
			break
		}
		sender, hop := f.byName[arrival.From], *arrival
		distance := f.distances[[2]string{sender.Site, node.Site}]
		if addStep(Receiving, node, hop.ReceivedMs-hop.ForwardedMs-distance); sender.Site != node.Site {
			addStep(Distance, node, distance)
		}
		if arrival = sender.findLastArrival(); !hop.Fetched {
			if index := slices.IndexFunc(sender.Arrivals, func(a client.BlockArrival) bool { return a.Tree == hop.Tree }); index >= 0 {
				arrival = &sender.Arrivals[index]
			}
		}
		if waitMs := hop.ForwardedMs - cmp.Or(arrival, &client.BlockArrival{}).ReceivedMs; hop.Fetched {
			addStep(Fetched, node, waitMs)
		} else {
			addStep(Forwarding, sender, waitMs)
		}
		node = sender
	}
	slices.Reverse(steps)
	return steps
}

func summarizeTraces(nodes []NodeTraces) *BlockReport {
	byHeight, sites, distances := map[uint64]map[string]tracedNode{}, map[string]string{}, map[[2]string]float64{}
	for _, node := range nodes {
		sites[node.Name] = node.Site
	}
	for index := range nodes {
		node := &nodes[index]
		for index := range node.Traces {
			trace := &node.Traces[index]
			if byHeight[trace.Height] == nil {
				byHeight[trace.Height] = map[string]tracedNode{}
			}
			byHeight[trace.Height][node.Name] = tracedNode{node, trace}
			for _, arrival := range trace.Arrivals {
				key, ms := [2]string{sites[arrival.From], node.Site}, arrival.ReceivedMs-arrival.ForwardedMs
				if known, isKnown := distances[key]; key[0] != key[1] && (!isKnown || ms < known) {
					distances[key] = ms
				}
			}
		}
	}
	report, delays, lockCount := &BlockReport{Nodes: nodes}, map[string]map[Activity]float64{}, 0
	for _, height := range slices.Sorted(maps.Keys(byHeight)) {
		finder := pathFinder{byHeight[height], distances}
		for _, node := range finder.byName {
			if node.LockedMs == 0 {
				continue
			}
			lockCount++
			for _, step := range finder.listSteps(node) {
				if delays[step.Host] == nil {
					delays[step.Host] = map[Activity]float64{}
				}
				delays[step.Host][step.Activity] += step.Ms
			}
		}
		report.Blocks = append(report.Blocks, finder.summarizeBlock())
	}
	for host, msByActivity := range delays {
		delay := HostDelay{Host: host, MsByActivity: msByActivity}
		delete(msByActivity, Distance)
		for activity := range msByActivity {
			msByActivity[activity] /= float64(lockCount)
			delay.Ms += msByActivity[activity]
		}
		report.Hosts = append(report.Hosts, delay)
	}
	slices.SortFunc(report.Hosts, func(a, b HostDelay) int { return cmp.Or(cmp.Compare(b.Ms, a.Ms), cmp.Compare(a.Host, b.Host)) })
	report.Hosts = report.Hosts[:min(len(report.Hosts), listedHostCount)]
	return report
}

func (f pathFinder) summarizeBlock() BlockSummary {
	nodes := slices.SortedFunc(maps.Values(f.byName), func(a, b tracedNode) int {
		return cmp.Or(cmp.Compare(a.LockedMs, b.LockedMs), cmp.Compare(a.Name, b.Name))
	})
	computeSpread := func(getMs func(tracedNode) float64) Spread {
		var values []float64
		for _, node := range nodes {
			if ms := getMs(node); ms != 0 {
				values = append(values, ms)
			}
		}
		if slices.Sort(values); len(values) == 0 {
			return Spread{}
		}
		return Spread{values[len(values)/2], values[len(values)*9/10], values[len(values)-1]}
	}
	block := nodes[0].BlockTrace
	summary := BlockSummary{
		Height: block.Height, Proposer: block.Proposer, BuiltUnixMs: block.BuiltUnixMs, TransferCount: block.TransferCount, ByteCount: block.ByteCount, NodeCount: len(nodes),
		ReceivedMs: computeSpread(func(n tracedNode) float64 { return cmp.Or(n.findLastArrival(), &client.BlockArrival{}).ReceivedMs }),
		VerifiedMs: computeSpread(func(n tracedNode) float64 { return n.VerifiedMs }),
		LockedMs:   computeSpread(func(n tracedNode) float64 { return n.LockedMs }),
		DecidedMs:  computeSpread(func(n tracedNode) float64 { return n.DecidedMs }),
		AcceptedMs: computeSpread(func(n tracedNode) float64 { return n.AcceptedMs }),
	}
	if proposer, isTraced := f.byName[block.Proposer]; isTraced {
		summary.ProposerHost = proposer.Host
	}
	for _, node := range nodes {
		if slices.ContainsFunc(node.Arrivals, func(arrival client.BlockArrival) bool { return arrival.Fetched }) {
			summary.FetchedCount++
		}
	}
	if locked := slices.DeleteFunc(nodes, func(n tracedNode) bool { return n.LockedMs == 0 }); len(locked) > 0 {
		summary.Path = f.listSteps(locked[int(pathQuantile*float64(len(locked)))])
	}
	return summary
}

func (s Spread) format() string { return fmt.Sprintf("%.0f/%.0f/%.0f", s.P50, s.P90, s.Max) }

func (s PathStep) format() string {
	return fmt.Sprintf("%.0f ms %s, %s on %s", s.Ms, s.Activity, s.Node, s.Host)
}

// Format returns the report as text. It shows the whole path only of a single block.
func (r *BlockReport) Format() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printRow := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) } // A Builder never fails.
	printRow("ms after a block was built, as p50/p90/max of the validators")
	printRow("height\tbuilt\tproposer\ttransfers\treceived\tverified\tlocked\tdecided\taccepted\tfetched\tlongest step to a late lock")
	for _, block := range r.Blocks {
		var longest PathStep
		for _, step := range block.Path {
			if step.Activity != Distance && step.Ms >= longest.Ms {
				longest = step
			}
		}
		printRow("%d\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%d of %d\t%s", block.Height, formatTime(block.BuiltUnixMs), block.Proposer, block.TransferCount, block.ReceivedMs.format(),
			block.VerifiedMs.format(), block.LockedMs.format(), block.DecidedMs.format(), block.AcceptedMs.format(), block.FetchedCount, block.NodeCount, longest.format())
	}
	if len(r.Blocks) == 1 {
		printRow("\nThe way to a late lock:")
		for _, step := range r.Blocks[0].Path {
			printRow("  %s", step.format())
		}
	}
	printRow("\nms that each machine added to the mean lock\nhost\ttotal\tforward\treceive\tfetch\tverify\tsync")
	for _, host := range r.Hosts {
		ms := host.MsByActivity
		printRow("%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f", host.Host, host.Ms, ms[Forwarding], ms[Receiving], ms[Fetched], ms[Verifying], ms[Syncing])
	}
	if len(r.SilentNodes) > 0 {
		printRow("\nno answer from %s", inventory.FormatNames(r.SilentNodes))
	}
	_ = table.Flush()
	return text.String()
}
