package dashboard

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/plan"
)

// Each list keeps its newest elements.
const (
	maxSamples   = 900
	maxEvents    = 200
	maxConflicts = 4
)

// eventReadInterval limits how often the event file is read, which grows all day under churn.
const eventReadInterval = 3 * time.Second

// recoveryTime is how long after it serves again an isolated node may still answer its old transfers.
const recoveryTime = 2 * time.Second

// healthStopping is the dashboard's own health value for a node in a graceful stop.
const healthStopping = "stopping"

// overview is the document that the page redraws itself from.
type overview struct {
	Directory      string     `json:"directory"`
	GenesisHash    chain.Hash `json:"genesis_hash"`
	PollIntervalMs int64      `json:"poll_interval_ms"`
	// PolledAtUnixMs is the time of the latest successful poll, which the fields below describe.
	PolledAtUnixMs int64 `json:"polled_at_unix_ms"`
	// Error is the cause if a later poll failed.
	Error string `json:"error,omitempty"`
	// AcceptedHeight is nil until a node has reported one. IsHeightStale means that no node reports it now.
	AcceptedHeight *uint64 `json:"accepted_height"`
	IsHeightStale  bool    `json:"is_height_stale"`
	// Advice has what `status` prints about the network as a whole, the next step last.
	Advice           []string                 `json:"advice"`
	RosterSize       int                      `json:"roster_size"`
	Proposer         string                   `json:"proposer"`
	PendingTransfers int                      `json:"pending_transfers"`
	Nodes            []nodeSummary            `json:"nodes"`
	Outliers         []inventory.OutlierGroup `json:"outliers"`
	Samples          []sample                 `json:"samples"`
	Events           []eventSummary           `json:"events"`
	// ConflictIDs are recent losers of nonce conflicts, oldest first.
	ConflictIDs []string `json:"conflict_ids"`
}

// nodeSummary is what one cell of the grid needs.
type nodeSummary struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Host    string `json:"host"`
	Release string `json:"release"`
	Health  string `json:"health"`
	LagMs   int64  `json:"lag_ms"`
	// LagBlocks counts the blocks that a reporting node lacks. A node that is cut off has no LagMs.
	LagBlocks   uint64 `json:"lag_blocks"`
	Partitioned bool   `json:"partitioned,omitempty"`
}

// eventSummary is one marker on the charts.
type eventSummary struct {
	UnixMs    int64         `json:"unix_ms"`
	Action    events.Action `json:"action"`
	NodeCount int           `json:"node_count"`
}

// pollResult is immutable, and shared by all requests until the next poll.
type pollResult struct {
	encodedOverview []byte
	genesisHash     chain.Hash
	// report is empty until a poll succeeds.
	report *observe.Report
}

// poller accumulates the history of one network. It is not safe for concurrent use.
type poller struct {
	source   Source
	interval time.Duration

	overview     overview
	genesisHash  chain.Hash
	report       observe.Report
	details      map[string]*client.Status // by node name, from the latest successful poll
	eventsReadAt time.Time
	// lastConflictIDs has, by name, what each listed node last reported, also across polls that it missed.
	lastConflictIDs map[string]string
	// isolatedAt has, by name, the last poll at which a node was not serving while most others were.
	isolatedAt map[string]time.Time
}

// pollNetwork reads the network's state, which it attributes to now. After a failure, the result
// has the previous state and the error.
func (p *poller) pollNetwork(ctx context.Context, now time.Time) *pollResult {
	p.overview.Directory, p.overview.PollIntervalMs, p.overview.Error = p.source.GetDirectory(), p.interval.Milliseconds(), ""
	if err := p.updateOverview(ctx, now); err != nil {
		p.overview.Error = err.Error()
	}
	encoded, _ := json.Marshal(&p.overview) // Only a non-finite number could fail, and measureTraffic returns none.
	return &pollResult{encodedOverview: encoded, genesisHash: p.genesisHash, report: new(p.report)}
}

func (p *poller) updateOverview(ctx context.Context, now time.Time) error {
	report, err := p.source.GetStatus(ctx, plan.Selector{})
	if err != nil {
		return err
	}
	genesis, err := p.source.GetGenesis()
	if err != nil {
		return err
	}
	if genesis.Hash != p.genesisHash { // The first poll, or the directory now holds another network.
		p.genesisHash, p.details, p.overview.Samples, p.overview.ConflictIDs = genesis.Hash, nil, nil, nil
		p.overview.GenesisHash, p.overview.AcceptedHeight, p.lastConflictIDs = genesis.Hash, nil, nil
	}
	renameStoppingNodes(report)
	p.report = *report
	p.recordTraffic(report.Nodes, now)
	p.summarizeNodes(report)
	p.overview.PolledAtUnixMs = now.UnixMilli()
	if now.Sub(p.eventsReadAt) < eventReadInterval {
		return nil
	}
	return p.readEvents(now)
}

// recordTraffic appends what changed since the previous poll to the samples and the conflicts.
func (p *poller) recordTraffic(nodes []inventory.NodeStatus, now time.Time) {
	details := make(map[string]*client.Status, len(nodes))
	var changes []statusChange
	p.recordIsolation(nodes, now)
	lastConflictIDs := make(map[string]string, len(nodes))
	for _, node := range nodes {
		if node.Detail == nil {
			lastConflictIDs[node.Name] = p.lastConflictIDs[node.Name]
			continue
		}
		previous := p.details[node.Name]
		details[node.Name] = node.Detail
		if previous != nil && previous.StartedAtUnixMs == node.Detail.StartedAtUnixMs { // A restart resets the totals.
			changes = append(changes, statusChange{previous, node.Detail, !p.isolatedAt[node.Name].IsZero()})
		}
		id := node.Detail.Traffic.LastConflictID
		if lastConflictIDs[node.Name] = id; id != "" && id != p.lastConflictIDs[node.Name] && !slices.Contains(p.overview.ConflictIDs, id) {
			p.overview.ConflictIDs = keepNewest(append(p.overview.ConflictIDs, id), maxConflicts)
		}
	}
	p.details, p.lastConflictIDs = details, lastConflictIDs
	next := measureTraffic(changes, now.Sub(time.UnixMilli(p.overview.PolledAtUnixMs)))
	next.UnixMs = now.UnixMilli()
	p.overview.Samples = keepNewest(append(p.overview.Samples, next), maxSamples)
}

// recordIsolation updates p.isolatedAt, and forgets the nodes that have served for recoveryTime since.
func (p *poller) recordIsolation(nodes []inventory.NodeStatus, now time.Time) {
	present := slices.DeleteFunc(slices.Clone(nodes), func(node inventory.NodeStatus) bool { return node.State == inventory.Drained })
	isolated := slices.DeleteFunc(slices.Clone(present), func(node inventory.NodeStatus) bool { return node.IsServing() })
	if 2*len(isolated) >= len(present) { // In a stall, clients wait at their nodes.
		p.isolatedAt = nil
		return
	} else if p.isolatedAt == nil {
		p.isolatedAt = map[string]time.Time{}
	}
	maps.DeleteFunc(p.isolatedAt, func(_ string, at time.Time) bool { return now.Sub(at) > 2*p.interval+recoveryTime })
	for _, node := range isolated {
		p.isolatedAt[node.Name] = now
	}
}

// renameStoppingNodes gives healthStopping to the nodes that report draining without leaving the
// roster, which a node does during any graceful stop, such as a restart.
func renameStoppingNodes(report *observe.Report) {
	isStopping := map[string]bool{}
	for index, node := range report.Nodes {
		if node.Health == client.HealthDraining && node.State == inventory.Active && !node.Unmanaged {
			report.Nodes[index].Health, isStopping[node.Name] = healthStopping, true
		}
	}
	report.Outliers = slices.Clone(report.Outliers)
	for index, group := range report.Outliers {
		if len(group.Nodes) > 0 && isStopping[group.Nodes[0]] {
			report.Outliers[index].Health = healthStopping
		}
	}
}

// summarizeNodes omits drained nodes, which never return and would fill the grid under churn.
func (p *poller) summarizeNodes(report *observe.Report) {
	o := &p.overview
	o.RosterSize, o.Proposer, o.PendingTransfers, o.Nodes, o.Advice = report.RosterSize, "", 0, nil, slices.Clone(report.Findings)
	if report.Advice != "" {
		o.Advice = append(o.Advice, report.Advice)
	}
	// Only a serving node lowers the height, as after a recovery. Any other may just be behind.
	hasHeight := slices.ContainsFunc(report.Nodes, func(node inventory.NodeStatus) bool {
		return node.IsServing() || node.AcceptedHeight > 0 && (o.AcceptedHeight == nil || node.AcceptedHeight >= *o.AcceptedHeight)
	})
	if o.IsHeightStale = !hasHeight; hasHeight {
		o.AcceptedHeight = &report.AcceptedHeight
	}
	isDrained := map[string]bool{}
	for _, node := range report.Nodes {
		if node.State == inventory.Drained {
			isDrained[node.Name] = true
			continue
		}
		o.Nodes = append(o.Nodes, nodeSummary{node.Name, node.Site, node.Host, node.Release, node.Health, node.LagMs, 0, node.HasNetworkFault()})
		if node.Detail != nil {
			o.Nodes[len(o.Nodes)-1].LagBlocks = report.AcceptedHeight - min(report.AcceptedHeight, node.AcceptedHeight)
			o.PendingTransfers += node.Detail.PendingTransfers
		}
		if node.IsServing() && node.AcceptedHeight == report.AcceptedHeight {
			o.Proposer = node.Detail.Proposer
		}
	}
	o.Outliers = slices.DeleteFunc(slices.Clone(report.Outliers), func(group inventory.OutlierGroup) bool {
		return !slices.ContainsFunc(group.Nodes, func(name string) bool { return !isDrained[name] })
	})
}

func (p *poller) readEvents(now time.Time) error {
	recorded, err := p.source.ReadEvents()
	if err != nil {
		return err
	}
	var markers []eventSummary
	for _, event := range recorded {
		if event.Action != events.Ready && event.Action != events.Command && !event.Checkpoint { // These change no node.
			markers = append(markers, eventSummary{event.BeginUnixMs, event.Action, len(event.Nodes)})
		}
	}
	p.eventsReadAt, p.overview.Events = now, keepNewest(markers, maxEvents)
	return nil
}

func keepNewest[T any](values []T, maxCount int) []T { return values[max(0, len(values)-maxCount):] }
