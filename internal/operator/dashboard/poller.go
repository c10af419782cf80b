package dashboard

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
)

// Each list keeps its newest elements.
const (
	maxSamples   = 900
	maxEvents    = 200
	maxConflicts = 4
)

// eventReadInterval limits how often the event file is read, which grows all day under churn.
const eventReadInterval = 3 * time.Second

// overview is the document that the page redraws itself from.
type overview struct {
	Directory      string `json:"directory"`
	PollIntervalMs int64  `json:"poll_interval_ms"`
	// PolledAtUnixMs is the time of the latest successful poll, which the fields below describe.
	PolledAtUnixMs int64 `json:"polled_at_unix_ms"`
	// Error is the cause if a later poll failed.
	Error            string                 `json:"error,omitempty"`
	AcceptedHeight   uint64                 `json:"accepted_height"`
	RosterSize       int                    `json:"roster_size"`
	Proposer         string                 `json:"proposer"`
	PendingTransfers int                    `json:"pending_transfers"`
	Nodes            []nodeSummary          `json:"nodes"`
	Outliers         []cluster.OutlierGroup `json:"outliers"`
	Samples          []sample               `json:"samples"`
	Events           []eventSummary         `json:"events"`
	// ConflictIDs are recent losers of nonce conflicts, oldest first.
	ConflictIDs []string `json:"conflict_ids"`
}

// nodeSummary is what one cell of the grid needs.
type nodeSummary struct {
	Name        string `json:"name"`
	Site        string `json:"site"`
	Host        string `json:"host"`
	Release     string `json:"release"`
	Health      string `json:"health"`
	LagMs       int64  `json:"lag_ms"`
	Partitioned bool   `json:"partitioned,omitempty"`
}

// eventSummary is one marker on the charts.
type eventSummary struct {
	UnixMs    int64               `json:"unix_ms"`
	Action    cluster.EventAction `json:"action"`
	NodeCount int                 `json:"node_count"`
}

// pollResult is immutable, and shared by all requests until the next poll.
type pollResult struct {
	encodedOverview []byte
	genesisHash     chain.Hash
	// report is empty until a poll succeeds.
	report *cluster.Report
}

// poller accumulates the history of one network. It is not safe for concurrent use.
type poller struct {
	source   Source
	interval time.Duration

	overview     overview
	genesisHash  chain.Hash
	report       cluster.Report
	details      map[string]*client.Status // by node name, from the latest successful poll
	eventsReadAt time.Time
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
	report, err := p.source.GetStatus(ctx, cluster.Selector{})
	if err != nil {
		return err
	}
	genesis, err := p.source.GetGenesis()
	if err != nil {
		return err
	}
	if genesis.Hash != p.genesisHash { // The first poll, or the directory now holds another network.
		p.genesisHash, p.details, p.overview.Samples, p.overview.ConflictIDs = genesis.Hash, nil, nil, nil
	}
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
func (p *poller) recordTraffic(nodes []cluster.NodeStatus, now time.Time) {
	details := make(map[string]*client.Status, len(nodes))
	var changes []statusChange
	for _, node := range nodes {
		if node.Detail == nil {
			continue
		}
		previous := p.details[node.Name]
		details[node.Name] = node.Detail
		if previous != nil && previous.StartedAtUnixMs == node.Detail.StartedAtUnixMs { // A restart resets the totals.
			changes = append(changes, statusChange{previous, node.Detail})
		}
		id := node.Detail.Traffic.LastConflictID
		if id != "" && (previous == nil || previous.Traffic.LastConflictID != id) && !slices.Contains(p.overview.ConflictIDs, id) {
			p.overview.ConflictIDs = keepNewest(append(p.overview.ConflictIDs, id), maxConflicts)
		}
	}
	p.details = details
	next := measureTraffic(changes, now.Sub(time.UnixMilli(p.overview.PolledAtUnixMs)))
	next.UnixMs = now.UnixMilli()
	p.overview.Samples = keepNewest(append(p.overview.Samples, next), maxSamples)
}

// summarizeNodes omits drained nodes, which never return and would fill the grid under churn.
func (p *poller) summarizeNodes(report *cluster.Report) {
	o := &p.overview
	o.AcceptedHeight, o.RosterSize, o.Proposer, o.PendingTransfers, o.Nodes = report.AcceptedHeight, report.RosterSize, "", 0, nil
	isDrained := map[string]bool{}
	for _, node := range report.Nodes {
		if node.State == cluster.Drained {
			isDrained[node.Name] = true
			continue
		}
		o.Nodes = append(o.Nodes, nodeSummary{node.Name, node.Site, node.Host, node.Release, node.Health, node.LagMs, len(node.Cuts) > 0})
		if node.Detail != nil {
			o.PendingTransfers += node.Detail.PendingTransfers
		}
		if node.IsServing() && node.AcceptedHeight == report.AcceptedHeight {
			o.Proposer = node.Detail.Proposer
		}
	}
	o.Outliers = slices.DeleteFunc(slices.Clone(report.Outliers), func(group cluster.OutlierGroup) bool {
		return !slices.ContainsFunc(group.Nodes, func(name string) bool { return !isDrained[name] })
	})
}

func (p *poller) readEvents(now time.Time) error {
	events, err := p.source.ReadEvents()
	if err != nil {
		return err
	}
	p.eventsReadAt, p.overview.Events = now, nil
	for _, event := range keepNewest(events, maxEvents) {
		if event.Action != cluster.EventReady { // It marks the end of a command, and changes nothing.
			p.overview.Events = append(p.overview.Events, eventSummary{event.BeginUnixMs, event.Action, len(event.Nodes)})
		}
	}
	return nil
}

func keepNewest[T any](values []T, maxCount int) []T { return values[max(0, len(values)-maxCount):] }
