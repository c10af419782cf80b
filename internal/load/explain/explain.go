// Package explain says where one transfer's time went, from its row in a results file, the blocks
// before its own, and the event log.
//
// A block's time is on its proposer's clock, and the other times are on the operator's. Clock skew
// moves time between the two stages around the proposal, and changes neither their sum nor the total.
package explain

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/credential"
)

// The search for the last block before a transfer was sent reads minBlockWindow blocks, and then
// four times as many, up to maxBlockWindow.
const (
	minBlockWindow = 8
	maxBlockWindow = 2048
)

// Network is the part of a *apply.Executor that this package uses.
type Network interface {
	ledgerclient.Network
	ReadEvents() ([]events.Event, error)
}

// Explainer explains transfers of one network, with the events and nodes as they were at New.
// It is not safe for concurrent use.
type Explainer struct {
	ledger    *ledgerclient.Client
	connector credential.Connector
	// httpClient keeps no connection.
	httpClient *http.Client
	timeline   events.Timeline
	nodes      []inventory.NodeStatus
	// evictionTimes has, by node, what loadEvictions has found, and searchErrors its result for each span.
	evictionTimes map[string][]int64
	searchErrors  map[interval]error
}

// New reads the event log and the nodes' status.
func New(ctx context.Context, network Network) (*Explainer, error) {
	ledger, err := ledgerclient.New(network)
	if err != nil {
		return nil, err
	}
	timeline, err := network.ReadEvents()
	if err != nil {
		return nil, err
	}
	report, err := network.GetStatus(ctx, plan.Selector{})
	if err != nil {
		return nil, err
	}
	minEpoch, err := ledger.ReadMinEpoch()
	if err != nil {
		return nil, err
	}
	inventory.MarkEarlierEpochs(report.Nodes, minEpoch)
	return &Explainer{
		ledger: ledger, connector: network.GetConnector(), httpClient: ledgerclient.NewPoolHTTPClient(network.GetConnector()),
		timeline: addUnloggedResumes(addUnloggedNodes(timeline, report.Nodes), report.Nodes), nodes: report.Nodes,
		evictionTimes: map[string][]int64{}, searchErrors: map[interval]error{},
	}, nil
}

// ExplainID explains the transfer with an ID, or the one that used ACCOUNT:NONCE. Only a results
// file has the client's times, so the explanation begins at the block before the transfer's own.
func (e *Explainer) ExplainID(ctx context.Context, text string) (*Explanation, error) {
	query, err := ledgerclient.ParseTransferQuery(text, e.ledger.Genesis.Hash)
	if err != nil {
		return nil, err
	}
	report := ledgerclient.LookUpTransfer(ctx, e.httpClient, e.nodes, e.ledger.Genesis.Hash, query)
	subject := report.Subject
	if report.IsUnavailable {
		return nil, fmt.Errorf("no node can tell now what became of the transfer %s; see `snownet status`", text)
	} else if subject == nil || subject.Status == ledgerclient.StatusUnknown {
		return nil, fmt.Errorf("no queried node knows the transfer %s; it was never submitted, it is pending at another node, or its block is pruned", text)
	}
	row := results.Row{Status: results.Status(subject.Status), Height: subject.Height, ID: subject.ID, Payment: chain.Payment(subject.Payment), Reason: subject.Reason}
	return e.explainRow(ctx, row), nil
}

// ExplainRow explains a row of a results file. What the network can no longer tell is in Notes.
func (e *Explainer) ExplainRow(ctx context.Context, row results.Row) (*Explanation, error) {
	if _, isSameNetwork, _ := chain.ParseID(row.ID, e.ledger.Genesis.Hash); !isSameNetwork {
		return nil, fmt.Errorf("row %d belongs to another network than that of --dir", row.Index)
	}
	var explanation *Explanation
	if e.isAnswerDropped(ctx, row) {
		explanation = e.buildExplanation(row, nil)
		explanation.Notes = append(explanation.Notes, fmt.Sprintf("a restore or a recovery has dropped this answer: the current block %d does not have the transfer", row.Height))
	} else {
		explanation = e.explainRow(ctx, row)
	}
	explanation.Row = &row.Index
	return explanation, nil
}

// isAnswerDropped reports whether the chain is proven not to have used the nonce of row at its height.
func (e *Explainer) isAnswerDropped(ctx context.Context, row results.Row) (isDropped bool) {
	hasLaterEpoch := slices.ContainsFunc(e.nodes, func(node inventory.NodeStatus) bool { return node.IsServing() && node.Detail.Position.Epoch > 0 })
	if hasLaterEpoch && (row.Status == results.Accepted || row.Reason == client.ReasonInsufficientFunds) {
		// After an error, reading the blocks reports its cause.
		_ = e.ledger.LookUpNonces(ctx, slices.Values([]chain.NonceKey{row.NonceKey()}), func(use ledgerclient.NonceUse) {
			isDropped = use.State != ledgerclient.NoncePruned && (use.Height != row.Height || use.Payment != row.Payment)
		})
	}
	return isDropped
}

func (e *Explainer) explainRow(ctx context.Context, row results.Row) *Explanation {
	if row.Status == results.Pending && row.SentUnixMilli != 0 && row.AbandonedUnixMilli == 0 {
		row.AbandonedUnixMilli = e.estimateDecisionTime(ctx, row)
	}
	blocks, err := e.readBlocksSince(ctx, row.Height, row.SentUnixMilli)
	explanation := e.buildExplanation(row, blocks)
	if explanation.Cause.Kind == CauseNoQuorum && explanation.searchSpan != (interval{}) {
		searchErr := e.loadEvictions(ctx, explanation.searchSpan)
		if explanation = e.buildExplanation(row, blocks); searchErr != nil {
			explanation.Notes = append(explanation.Notes, fmt.Sprintf("an early eviction may have left a quorum, but the search for one failed: %v", searchErr))
		}
	}
	if err != nil {
		explanation.Notes = append(explanation.Notes, fmt.Sprintf("the blocks could not be read: %v", err))
	}
	return explanation
}

// estimateDecisionTime returns aftermathMs after the proposal of the block that has since decided row, or 0
// if none is known. A results file of release 2 does not say when the client stopped waiting.
func (e *Explainer) estimateDecisionTime(ctx context.Context, row results.Row) int64 {
	query, err := ledgerclient.ParseTransferQuery(row.ID, e.ledger.Genesis.Hash)
	if err != nil {
		return 0
	}
	subject := ledgerclient.LookUpTransfer(ctx, e.httpClient, e.nodes, e.ledger.Genesis.Hash, query).Subject
	if subject == nil || subject.Height == 0 {
		return 0
	}
	blocks, err := e.readBlocks(ctx, subject.Height, subject.Height)
	if err != nil {
		return 0
	}
	return max(blocks[0].TimeUnixMs, row.SentUnixMilli) + aftermathMs
}

// buildExplanation takes the blocks of readBlocksSince.
func (e *Explainer) buildExplanation(row results.Row, blocks []Block) *Explanation {
	x := &Explanation{
		ID: row.ID, Payment: client.Payment(row.Payment), Labels: row.Labels, Status: row.Status, Reason: row.Reason, Height: row.Height,
		SentUnixMs: row.SentUnixMilli, AnsweredUnixMs: row.AnsweredUnixMilli, LatencyMs: convertToMs(row.Latency),
		FirstNode: cmp.Or(row.FirstNode, row.Node), Node: row.Node, AttemptCount: row.AttemptCount,
	}
	// The interval runs from the send, or else from the previous block, to the end of the client's wait or the transfer's block.
	begin, end := row.SentUnixMilli, cmp.Or(row.AnsweredUnixMilli, row.AbandonedUnixMilli)
	var proposedUnixMs int64
	if len(blocks) > 0 {
		last := blocks[len(blocks)-1]
		if row.AnsweredUnixMilli != 0 {
			proposedUnixMs = last.TimeUnixMs
		}
		x.Block, begin, end = &last, cmp.Or(begin, blocks[0].TimeUnixMs), cmp.Or(end, last.TimeUnixMs)
	}
	if end == 0 {
		end = time.Now().UnixMilli()
	}
	if row.SentUnixMilli == 0 {
		x.Notes = append(x.Notes, "the client's times are unknown; only a results file has them, for the rows that were sent")
	}
	x.Stages = listStages(row, x.Block)
	faults := e.findFaults(cmp.Or(begin, end), end)
	faults.quorumLossMs, x.searchSpan = e.measureQuorumLoss(cmp.Or(begin, end), proposedUnixMs, end)
	x.Events = faults.events
	for _, block := range blocks {
		x.RosterChanges = append(x.RosterChanges, block.rosterChanges...)
	}
	x.Cause = findCause(x, blocks, faults)
	return x
}

// readBlocksSince returns the blocks up to height, from the last one that was proposed by unixMs.
// If unixMs is 0, it returns the last two. After an error, it may return fewer.
func (e *Explainer) readBlocksSince(ctx context.Context, height uint64, unixMs int64) (blocks []Block, err error) {
	for window := uint64(minBlockWindow); height > 0; window *= 4 {
		from, isFirst := height-min(window, height)+1, blocks == nil
		read, err := e.readBlocks(ctx, from, height)
		if err != nil && isFirst {
			blocks, _ = e.readBlocks(ctx, height, height) // Only the earlier blocks may be pruned.
		}
		if err != nil {
			return blocks, err
		}
		blocks = read
		for index := len(blocks) - 2; index >= 0; index-- {
			if unixMs == 0 || blocks[index].TimeUnixMs <= unixMs {
				return blocks[index:], nil
			}
		}
		if from == 1 || window >= maxBlockWindow {
			break
		}
	}
	return blocks, nil
}

func (e *Explainer) readBlocks(ctx context.Context, from, to uint64) (blocks []Block, err error) {
	for block, err := range e.ledger.StreamBlocks(ctx, from, to) {
		if err != nil {
			return nil, err
		}
		summary := Block{Height: block.Height, Proposer: cmp.Or(block.ProposerName, block.Proposer), TimeUnixMs: block.TimeUnixMs, TransferCount: len(block.Transfers)}
		for _, change := range block.RosterChanges {
			summary.rosterChanges = append(summary.rosterChanges, RosterChange{block.Height, change.Kind, change.Name})
		}
		blocks = append(blocks, summary)
	}
	return blocks, nil
}

// listStages divides the latency, and puts any hold before it. block may be nil.
func listStages(row results.Row, block *Block) (stages []Stage) {
	if row.AnsweredUnixMilli == 0 {
		return nil
	}
	if row.Held > 0 {
		stages = append(stages, Stage{StageHeld, convertToMs(row.Held)})
	}
	// Offsets count from the scheduled time. Each stage ends at one, so the stages add up to the latency.
	latencyMs, previousMs := convertToMs(row.Latency), 0.0
	endStage := func(name StageName, unixMs int64) {
		offsetMs := min(max(latencyMs-float64(row.AnsweredUnixMilli-unixMs), previousMs), latencyMs)
		stages, previousMs = append(stages, Stage{name, offsetMs - previousMs}), offsetMs
	}
	endStage(StageSend, row.SentUnixMilli)
	hasProposal := block != nil && block.TimeUnixMs != 0
	if row.ResentUnixMilli != 0 && row.Node != row.FirstNode && (!hasProposal || row.ResentUnixMilli <= block.TimeUnixMs) {
		endStage(StageFailover, row.ResentUnixMilli)
	}
	if !hasProposal {
		endStage(StageNetwork, row.AnsweredUnixMilli)
		return stages
	}
	endStage(StageProposal, block.TimeUnixMs)
	endStage(StageDecision, row.AnsweredUnixMilli)
	return stages
}

func convertToMs(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// FindSlowestRows returns up to count rows of a results file, slowest first. A pending row is the
// slowest. matches, unless nil, selects the rows.
func FindSlowestRows(path string, count int, matches func(results.Row) bool) (slowest []results.Row, err error) {
	compareRows := func(a, b results.Row) int {
		return cmp.Or(cmp.Compare(getRank(b), getRank(a)), cmp.Compare(a.Index, b.Index))
	}
	err = results.ScanFile(path, func(row results.Row) error {
		if index, _ := slices.BinarySearchFunc(slowest, row, compareRows); index < count && (matches == nil || matches(row)) {
			slowest = slices.Insert(slowest, index, row)
			slowest = slowest[:min(len(slowest), count)]
		}
		return nil
	})
	return slowest, err
}

func getRank(row results.Row) time.Duration {
	if row.Status == results.Pending {
		return math.MaxInt64
	}
	return row.Latency
}
