package replay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/load/results"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

var referenceShape = Options{Rate: 2000, Duration: 500 * time.Millisecond, DoubleSpend: DefaultDoubleSpend, Seed: 1}

func requireErrorContains(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got error %v, expected one containing %q", err, expected)
	}
}

func TestGeneratedLoadPassesRepeatedly(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 4, 1000, 5000)
	for range 2 {
		summary, rows := network.runLoad(t.Context(), referenceShape)
		require.NoError(t, summary.Check())
		requireEqual(t, "counts", summary.Counts, Counts{Submitted: 1000, Accepted: 970, Rejected: 30})
		requireEqual(t, "already decided", summary.AlreadyDecided, 0)
		requireEqual(t, "conflict-free count", summary.LatencyMs.Count, 940)
		requireEqual(t, "conflict group count", summary.ConflictLatencyMs.Count, 30)
		requireEqual(t, "series", summary.Series[0].Counts, summary.Counts)
		requireEqual(t, "overdraft rows", countRows(rows, func(row results.Row) bool { return row.Kind == results.KindOverdraft }), 30)
		// A Pool leaves the order of submission once a node is silent or a transfer is a second old.
		isInOrder := summary.Resent+summary.Failovers == 0 && *summary.LatencyMs.Max < 1000
		for index, row := range rows {
			requireEqual(t, "row index", row.Index, uint64(index))
			if isInOrder && index > 0 && row.Group != 0 && row.Group == rows[index-1].Group && row.Node == rows[index-1].Node {
				t.Errorf("both sides of group %d went to %s", row.Group, row.Node)
			}
		}
	}
}

func TestConcurrentCommandsUseDisjointNonces(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 1000, 1e6)
	var commands sync.WaitGroup
	for range 2 {
		commands.Go(func() {
			if summary, err := Run(t.Context(), network, referenceShape); err != nil || summary.Check() != nil || summary.AlreadyDecided > 0 {
				t.Errorf("replay returned %+v, %v", summary, err)
			}
		})
		commands.Go(func() {
			network.waitUntilUsed(1)
			receipt, err := openLedger(t, network).SendNewPayment(t.Context(), chain.Payment{From: 0, To: 1, Amount: 1000})
			if err != nil || receipt.Status != client.StatusAccepted {
				t.Errorf("transfer returned %+v, %v", receipt, err)
			}
		})
	}
	commands.Wait()
}

func TestStalledRunIsPendingAndDoesNotAffectTheNext(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 100, 1e6)
	network.setStalled(true)
	options := Options{Rate: 1000, Duration: 100 * time.Millisecond, DrainTimeout: time.Second, MaxP99: time.Hour}
	summary, rows := network.runLoad(t.Context(), options)
	requireErrorContains(t, summary.Check(), "100 of 100 transfers are still pending")
	requireErrorContains(t, summary.Check(), "p99 of conflict-free transfers is pending")
	requireEqual(t, "p50", summary.LatencyMs.P50, nil)
	requireEqual(t, "pending ID", rows[0].ID, rows[0].FormatID(network.genesis.Hash))

	// The second run reads next nonces that ignore the first run's pending transfers.
	options.DrainTimeout, options.ReportStart = 0, func(time.Time) { network.setStalled(false) }
	summary, _ = network.runLoad(t.Context(), options)
	require.NoError(t, summary.Check())
}

func TestMaxUnansweredDelaysRowsAndDropsNone(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 100, 1e6)
	summary, rows := network.runLoad(t.Context(), Options{Rate: 1000, Duration: 50 * time.Millisecond, MaxUnanswered: 10})
	require.NoError(t, summary.Check())
	requireEqual(t, "row count", len(rows), 50)
	requireEqual(t, "warning about the bound", strings.Contains(strings.Join(summary.Warnings, "\n"), "fell 10 transfers behind"), true)
	requireErrorContains(t, Options{MaxUnanswered: unansweredLimit + 1}.Validate(), "--max-unanswered")
}

func TestLoadFailsOverAndUsesAddedNodes(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 100, 1e6)
	stop := make(chan struct{})
	network.runUntilCleanup(func(context.Context) {
		network.waitUntilUsed(50)
		network.nodes[0].stop()
		network.addNode()
		network.waitUntil(func() bool { return network.nodes[2].server.GetCounters()["api_submitted_transfers"] > 0 })
		close(stop)
	})
	summary, rows := network.runLoad(t.Context(), Options{Rate: 500, Duration: time.Minute, DoubleSpend: 0.03, Stop: stop})
	require.NoError(t, summary.Check())
	if countRows(rows, func(row results.Row) bool { return row.Node == "n2" }) == 0 {
		t.Error("the added node answered nothing")
	}
}

func TestInterruptedRunCompletesItsResults(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 100, 1e6)
	ctx, cancel := context.WithCancel(t.Context())
	network.runUntilCleanup(func(context.Context) {
		network.waitUntilUsed(20)
		cancel()
	})
	summary, rows := network.runLoad(ctx, Options{Rate: 200, Duration: time.Hour})
	requireErrorContains(t, summary.Check(), "interrupted")
	if len(rows) < len(network.uses) || len(rows) < 20 {
		t.Errorf("the results have %d rows, but the ledger used %d nonces", len(rows), len(network.uses))
	}
}

func TestRunRecordsItsAnsweredHeightBeforeItEnds(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 100, 1e6)
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	stop := make(chan struct{})
	network.runUntilCleanup(func(context.Context) {
		network.waitUntil(func() bool { answered, _ := ledger.ReadAnsweredBlock(); return answered.Height > 1 })
		close(stop)
	})
	summary, _ := network.runLoad(t.Context(), Options{Rate: 10, Duration: time.Minute, Stop: stop})
	require.Less(t, summary.Submitted, uint64(600), "the recorded height stops the run")
}

// deletableNetwork returns replacement and replacementErr as its genesis once isDeleted is set.
type deletableNetwork struct {
	*fakeNetwork
	isDeleted      atomic.Bool
	replacement    *chain.Genesis
	replacementErr error
}

func (n *deletableNetwork) GetGenesis() (*chain.Genesis, error) {
	if n.isDeleted.Load() {
		return n.replacement, n.replacementErr
	}
	return n.genesis, nil
}

func TestRunEndsWhenItsNetworkIsDeleted(t *testing.T) {
	t.Parallel()
	for name, network := range map[string]*deletableNetwork{"deleted": {replacementErr: fs.ErrNotExist}, "replaced": {replacement: &chain.Genesis{}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network.fakeNetwork = startFakeNetwork(t, 1, 100, 1e6)
			ledger, err := ledgerclient.New(network)
			require.NoError(t, err)
			network.runUntilCleanup(func(context.Context) {
				network.waitUntilUsed(5)
				network.isDeleted.Store(true)
			})
			summary, err := Run(t.Context(), network, Options{Rate: 10, Duration: time.Minute})
			require.ErrorIs(t, err, ledgerclient.ErrNetworkDeleted)
			require.Less(t, summary.Submitted, uint64(600))

			leaseDirectory := filepath.Join(network.directory, "leases")
			require.NoError(t, os.RemoveAll(leaseDirectory))
			require.ErrorIs(t, ledger.SavePosition(t.Context()), ledgerclient.ErrNetworkDeleted)
			require.NoDirExists(t, leaseDirectory)
		})
	}
}

func TestOverloadAndItsStageAreReported(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 100, 1e6)
	network.waitUntil(func() bool { network.bottleneck = "block size"; return true })
	stop := make(chan struct{})
	stopOnce := sync.OnceFunc(func() { close(stop) })
	summary, _ := network.runLoad(t.Context(), Options{Rate: 10, Duration: time.Minute, Stop: stop, ReportProgress: func(format string, arguments ...any) {
		if strings.HasSuffix(fmt.Sprintf(format, arguments...), "overloaded, and the bottleneck is block size") {
			stopOnce()
		}
	}})
	require.Less(t, summary.Submitted, uint64(600), "a progress line names the overload")
	require.Contains(t, summary.Format(), "the bottleneck was block size")
}

func TestTwoWinnersAreAViolation(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 100, 1e6)
	network.waitUntil(func() bool { network.acceptsRivals = true; return true })
	// The planted bug shows only if both sides are in one block. The load is one group of each kind.
	const rowCount = 4
	network.setStalled(true)
	network.runUntilCleanup(func(context.Context) {
		network.waitUntil(func() bool {
			distinct := map[chain.Payment]bool{}
			for _, transfer := range network.pool {
				distinct[transfer.Payment] = true
			}
			return len(distinct) == rowCount
		})
		network.setStalled(false)
	})
	summary, _ := network.runLoad(t.Context(), Options{Rate: 10 * rowCount, Duration: time.Second / 10, DoubleSpend: 0.5, Seed: 1})
	requireErrorContains(t, summary.Check(), "2 answers are wrong")
	for _, expected := range []string{"and so did its rival", "and so was the other side of its overdraft"} {
		require.Contains(t, strings.Join(summary.Violations, "\n"), expected)
	}
}

func TestLateStartIsBlamedOnTheGenerator(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 100, 1e6)
	summary, rows := network.runLoad(t.Context(), Options{Rate: 100, Duration: 100 * time.Millisecond, StartAt: time.Now().Add(-10 * time.Second)})
	requireEqual(t, "generator bottleneck", summary.GeneratorBottleneck, true)
	if rows[0].Latency < 10*time.Second {
		t.Errorf("latency %s does not run from the scheduled time, 10 s before the start", rows[0].Latency)
	}
}

const conflictingTrace = `time_ms,from,to,amount,nonce
0,0,1,10,0
0,0,2,10,0
5,1,2,7,4
6,1,2,7,4
7,1,3,1,
7,1,3,1,
9,3,2,1000,0
`

func TestTraceKeepsConflictsAndRetriesAcrossReplays(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 3, 4, 100)
	options := Options{TracePath: writeTrace(t, conflictingTrace)}
	expectedKinds := "[nonce_conflict nonce_conflict free retry free free overdraft]"
	var manifestPath string
	for _, expectedNonces := range []string{"[0 0 0 0 1 2 0]", "[1 1 3 3 4 5 1]"} {
		summary, rows := network.runLoad(t.Context(), options)
		require.NoError(t, summary.Check())
		requireEqual(t, "counts", summary.Counts, Counts{Submitted: 7, Accepted: 5, Rejected: 2})
		requireEqual(t, "retries and earlier decisions", [2]uint64{summary.Retries, summary.AlreadyDecided}, [2]uint64{1, 0})
		var kinds, nonces []any
		for _, row := range rows {
			kinds, nonces = append(kinds, row.Kind), append(nonces, row.Nonce)
		}
		requireEqual(t, "kinds", fmt.Sprint(kinds), expectedKinds)
		requireEqual(t, "nonces", fmt.Sprint(nonces), expectedNonces)
		manifestPath = summary.ManifestPath
	}
	options.KeepNonces = true
	_, err := Run(t.Context(), network, options)
	require.ErrorContains(t, err, "has executed a payment equal to row")
	summary, _ := network.runLoad(t.Context(), Options{ResumePath: manifestPath})
	require.NoError(t, summary.Check())
	requireEqual(t, "already decided", summary.AlreadyDecided, 7)
	account, err := openLedger(t, network).ReadAccount(t.Context(), 3)
	require.NoError(t, err)
	requireEqual(t, "balance after two replays and a resume", account.Balance, 104)
}

func TestBadTraceSendsNothing(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	_, err := Run(t.Context(), network, Options{TracePath: writeTrace(t, conflictingTrace+"10,1,4,1,\n")})
	requireErrorContains(t, err, "line 9, column 3 (to)")
	requireEqual(t, "submitted", network.nodes[0].server.GetCounters()["api_submitted_transfers"], 0)
}

func TestFromSitesSurvivesDeadHostsAndLostResponses(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 4, 1000, 1e6)
	network.addAgent(inventory.HostRecord{Address: "dead", Site: "site0"}, func(*fakeAgent) error { return errors.New("connection refused") })
	network.addAgent(inventory.HostRecord{Address: "lossy", Site: "site0"}, func(agent *fakeAgent) error {
		if agent.callCount == 2 || agent.callCount == 7 {
			return errors.New("response lost")
		}
		return nil
	})
	network.addAgent(inventory.HostRecord{Address: "validators", Site: "site1"}, nil)
	network.addAgent(inventory.HostRecord{Address: "load", Site: "site1", LoadOnly: true}, nil)
	options := referenceShape
	options.FromSites = true
	summary, rows := network.runLoad(t.Context(), options)
	require.NoError(t, summary.Check())
	requireEqual(t, "counts", summary.Counts, Counts{Submitted: 1000, Accepted: 970, Rejected: 30})
	requireEqual(t, "generators", fmt.Sprint(summary.Generators), "[site0/lossy site1/load]")
	requireEqual(t, "rows answered before they were sent", countRows(rows, func(row results.Row) bool { return row.AnsweredUnixMilli < row.SentUnixMilli }), 0)
}

func TestBacklogOfOutcomesIsReturnedInGrowingBatches(t *testing.T) {
	t.Parallel()
	const rowCount = 8 * minBatchLimit
	for name, endsStall := range map[string]bool{"answered": true, "pending at close": false} {
		t.Run(name, func(t *testing.T) {
			network := startFakeNetwork(t, 2, 100, 1e9)
			network.setStalled(true)
			network.addAgent(inventory.HostRecord{Address: "agent", Site: "site0"}, nil)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			network.runUntilCleanup(func(context.Context) {
				network.waitUntil(func() bool { return network.agents["agent"].outstandingCount.Load() == rowCount })
				if network.setStalled(!endsStall); !endsStall {
					cancel()
				}
			})
			summary, _ := network.runLoad(ctx, Options{Rate: 2 * rowCount, Duration: time.Second / 2, FromSites: true})
			requireEqual(t, "all rows accepted", summary.Accepted == rowCount, endsStall)
			previousCount, totalCount := 0, 0
			for _, count := range network.agents["agent"].outcomeCounts {
				require.LessOrEqual(t, count, max(minBatchLimit, 2*previousCount))
				previousCount, totalCount = count, totalCount+count
			}
			requireEqual(t, "outcomes returned", totalCount, rowCount)
		})
	}
}

func TestCommandsReportAStoppedNetwork(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 3, 100)
	network.nodes[0].stop()
	clocktest.WaitUntil(t, time.Minute, "the node has stopped", network.nodes[0].hasExited.Load)
	_, err := Run(t.Context(), network, referenceShape)
	require.ErrorIs(t, err, ledgerclient.ErrNetworkStopped)
	_, err = openLedger(t, network).ReadAccount(t.Context(), 1)
	require.ErrorIs(t, err, ledgerclient.ErrNetworkStopped)
	_, err = openLedger(t, network).SendNewPayment(t.Context(), chain.Payment{From: 1, To: 2, Amount: 1})
	require.ErrorIs(t, err, ledgerclient.ErrNetworkStopped)
}

// restartAgent makes the agent forget the first jobs that it gets.
func restartAgent(agent *fakeAgent) error {
	if agent.jobCallCount == 1 {
		agent.task = NewGeneratorTask()
	}
	return nil
}

func TestOtherAgentsTakeOverFromARestartedOne(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 100, 1e6)
	network.addAgent(inventory.HostRecord{Address: "restarted", Site: "site0"}, restartAgent)
	network.addAgent(inventory.HostRecord{Address: "healthy", Site: "site1"}, nil)
	summary, _ := network.runLoad(t.Context(), Options{Rate: 100, Duration: time.Second, FromSites: true})
	requireEqual(t, "counts", summary.Counts, Counts{Submitted: 100, Accepted: 100})
	requireErrorContains(t, errors.New(summary.Format()), "were moved away")
}

func TestRunEndsWhenItsOnlyAgentRestarts(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 100, 1e6)
	network.setStalled(true)
	network.addAgent(inventory.HostRecord{Address: "restarted", Site: "site0"}, restartAgent)
	summary, _ := network.runLoad(t.Context(), Options{Rate: 100, Duration: 2 * time.Second, DrainTimeout: 5 * time.Second, FromSites: true})
	requireEqual(t, "counts", summary.Counts, Counts{Submitted: 200, Pending: 200})
	requireErrorContains(t, errors.New(summary.Format()), "the agent has restarted")
}

func TestSendTransfer(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 2, 3, 100)
	for _, test := range []struct {
		payment  chain.Payment
		hasNonce bool
		expected string
	}{
		{chain.Payment{From: 1, To: 2, Amount: 60}, false, "accepted  0"},
		{chain.Payment{From: 1, To: 2, Amount: 60}, false, "rejected insufficient_funds 1"},
		{chain.Payment{From: 1, To: 2, Amount: 60}, true, "accepted  0"},
		{chain.Payment{From: 1, To: 0, Amount: 1}, true, "rejected nonce_conflict 0"},
	} {
		send := openLedger(t, network).SendNewPayment
		if test.hasNonce {
			send = openLedger(t, network).RepeatPayment
		}
		receipt, err := send(t.Context(), test.payment)
		require.NoError(t, err)
		requireEqual(t, "receipt", fmt.Sprint(receipt.Status, " ", receipt.Reason, " ", receipt.Nonce), test.expected)
	}
	account, err := openLedger(t, network).ReadAccount(t.Context(), 2)
	require.NoError(t, err)
	requireEqual(t, "balance", account.Balance, 160)
}

// BenchmarkRun reports the send lag at a high rate. The servers share the process.
func BenchmarkRun(b *testing.B) {
	network := startFakeNetwork(b, 4, 1_000_000, 1e9)
	for b.Loop() {
		summary, err := Run(b.Context(), network, Options{Rate: 100_000, Duration: 10 * time.Second, DoubleSpend: DefaultDoubleSpend})
		require.NoError(b, err)
		require.NoError(b, summary.Check())
		b.ReportMetric(*summary.SendLagMs.P99, "lag-p99-ms")
		b.ReportMetric(*summary.LatencyMs.P99, "latency-p99-ms")
	}
}
