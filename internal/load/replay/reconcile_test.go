package replay

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/load/customers"
	"rowena.example/snownet/internal/load/reconcile"
)

const resultsSuffix = ".results.csv"

// replayTrace returns the path of the results file, which is the trace's plus resultsSuffix.
func (n *fakeNetwork) replayTrace(ctx context.Context, contents string, options Options) string {
	n.tb.Helper()
	options.TracePath = writeTrace(n.tb, contents)
	options.ResultsPath = options.TracePath + resultsSuffix
	_, err := Run(ctx, n, options)
	require.NoError(n.tb, err)
	return options.ResultsPath
}

func (n *fakeNetwork) reconcileResults(paths ...string) *reconcile.Report {
	n.tb.Helper()
	return n.runReconcile(reconcile.Options{ResultsPaths: paths})
}

func (n *fakeNetwork) runReconcile(options reconcile.Options) *reconcile.Report {
	n.tb.Helper()
	report, err := reconcile.Run(n.tb.Context(), openLedger(n.tb, n), &customers.Mapping{}, options)
	require.NoError(n.tb, err)
	return report
}

// convertToRelease2 returns the path of a copy of a results file, without the columns that release 2 lacks.
func (n *fakeNetwork) convertToRelease2(path string) string {
	n.tb.Helper()
	contents, err := os.ReadFile(path)
	require.NoError(n.tb, err)
	return writeTrace(n.tb, regexp.MustCompile(`(?m)(,[^,\n]*){6}$`).ReplaceAllString(string(contents), ""))
}

// interruptedTrace has two immediate rows, and a third after an hour.
const interruptedTrace = "time_ms,from,to,amount\n0,0,1,5\n1,2,1,5\n3600000,0,1,5\n"

// replayInterruptedTrace cancels the replay of interruptedTrace after two rows, and returns the path of the results file.
func (n *fakeNetwork) replayInterruptedTrace() string {
	n.tb.Helper()
	ctx, cancel := context.WithCancel(n.tb.Context())
	n.runUntilCleanup(func(context.Context) {
		n.waitUntilUsed(2)
		cancel()
	})
	return n.replayTrace(ctx, interruptedTrace, Options{})
}

// requireReconciled checks the files as they are, and then without the columns that release 2 lacks.
func (n *fakeNetwork) requireReconciled(paths ...string) {
	n.tb.Helper()
	require.Regexp(n.tb, "^reconcile: 0 differences", n.reconcileResults(paths...).Format())
	var options reconcile.Options
	for _, path := range paths {
		options.ResultsPaths = append(options.ResultsPaths, n.convertToRelease2(path))
		options.TracePaths = append(options.TracePaths, strings.TrimSuffix(path, resultsSuffix))
	}
	require.Regexp(n.tb, "^reconcile: 0 differences", n.runReconcile(options).Format())
}

func TestReconcileNamesTheRowsThatAnInterruptionLeftOut(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	report := network.reconcileResults(network.replayInterruptedTrace())
	require.Contains(t, report.Format(), "has only 2 of its trace's 3 rows")

	shortened := network.replayTrace(t.Context(), interruptedTrace, Options{Duration: time.Second})
	require.Regexp(t, "^reconcile: 0 differences", network.reconcileResults(shortened).Format())
	require.Regexp(t, "^reconcile: 0 differences", network.reconcileWithTrace(network.convertToRelease2(shortened), "from,to,amount\n0,1,5\n2,1,5\n"))
	_, rows := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, interruptedTrace), Rate: 1000, DoubleSpend: 0.5})
	require.Len(t, rows, int(rows[0].ScheduledRowCount))
}

func TestReconcileOrdersAReplayWithoutAnswers(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	network.setStalled(true)
	ctx, cancel := context.WithCancel(t.Context())
	network.runUntilCleanup(func(context.Context) {
		network.waitUntil(func() bool { return len(network.pool) > 0 })
		cancel()
	})
	first := network.replayTrace(ctx, "from,to,amount\n0,1,20\n", Options{})
	network.setStalled(false)
	network.waitUntilUsed(1)
	second := network.replayTrace(t.Context(), "from,to,amount\n0,1,3\n", Options{})
	network.requireReconciled(second, first)

	network.replayTrace(t.Context(), "from,to,amount\n0,1,1\n", Options{})
	require.EqualValues(t, 2, network.reconcileResults(first, second).DifferenceCount)
}

func TestKeptNonceInAGapIsExpectedToBeAccepted(t *testing.T) {
	t.Parallel()
	network, options := startFakeNetwork(t, 2, 4, 100), Options{KeepNonces: true, Ordered: true}
	first := network.replayTrace(t.Context(), "from,to,amount,nonce\n0,3,1,0\n0,3,1,2\n", options)
	second := network.replayTrace(t.Context(), "from,to,amount,nonce\n0,1,50,1\n0,2,50,1\n0,3,1,2\n0,1,7,2\n1,2,150,0\n", options)
	network.requireReconciled(first, second)

	third := network.replayTrace(t.Context(), "from,to,amount,nonce\n0,1,7,0\n", options)
	require.Contains(t, network.reconcileResults(first, second, third).Format(), "row 0: expected accepted, but on the chain it is absent", "no row of this trace has used the nonce")
}

func TestReconcileAcceptsARepeatedTrace(t *testing.T) {
	t.Parallel()
	const contents = "from,to,amount,nonce\n0,1,5,0\n0,1,6,1\n"
	network, options := startFakeNetwork(t, 1, 4, 100), Options{KeepNonces: true}
	unrelated := network.replayTrace(t.Context(), "from,to,amount\n2,3,1\n", Options{})
	first, second := network.replayTrace(t.Context(), contents, options), network.replayTrace(t.Context(), contents, options)
	network.requireReconciled(second)
	network.requireReconciled(second, first)
	network.requireReconciled(unrelated, second)
}

func TestUnfundedCountsRowsWithARival(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	summary, _ := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "time_ms,from,to,amount,nonce\n0,0,1,500,0\n0,0,2,500,0\n0,1,2,500,0\n0,2,3,5,0\n")})
	require.EqualValues(t, 2, summary.Unfunded)
}

func TestPendingRowRecordsTheEndOfItsWait(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	network.setStalled(true)
	summary, rows := network.runLoad(t.Context(), Options{TracePath: writeTrace(t, "from,to,amount\n0,1,5\n"), DrainTimeout: 2 * time.Second})
	require.Greater(t, rows[0].AbandonedUnixMilli, summary.StartUnixMs+1000)
	require.LessOrEqual(t, rows[0].AbandonedUnixMilli, time.Now().UnixMilli()+1)
}

// The first replay never sends its second row, and the second replay has an equal payment.
func TestReconcileTellsARetryFromAnEqualPaymentOfALaterReplay(t *testing.T) {
	t.Parallel()
	for _, keepsNonces := range []bool{false, true} {
		network, options := startFakeNetwork(t, 1, 4, 100), Options{Ordered: true, KeepNonces: keepsNonces}
		const contents = "from,to,amount,nonce\n0,1,50,0\n1,2,120,0\n"
		network.setStalled(true)
		ctx, cancel := context.WithCancel(t.Context())
		network.runUntilCleanup(func(context.Context) {
			network.waitUntil(func() bool { return len(network.pool) > 0 })
			cancel()
		})
		first := network.replayTrace(ctx, contents, options)
		network.setStalled(false)
		network.waitUntilUsed(1)
		second := network.replayTrace(t.Context(), contents, options)
		for _, paths := range [][]string{{first, second}, {second, first}, {second, first, second, first}} {
			if report := network.reconcileResults(paths...); keepsNonces {
				require.Regexp(t, "^reconcile: 0 differences", report.Format())
			} else {
				require.Contains(t, report.Format(), first+" row 1: expected accepted, but on the chain it is absent")
				require.EqualValues(t, 3, report.DifferenceCount, report.Format())
			}
		}
		if report := network.reconcileResults(network.convertToRelease2(first), network.convertToRelease2(second)); keepsNonces {
			require.Contains(t, report.Format(), "not checked: 1 rows have the ID of an earlier replay's unexecuted row")
		} else {
			require.Contains(t, report.Format(), "row 1: expected accepted, but on the chain it is absent", "the references distinguish the rows")
		}
		network.requireReconciled(second)
	}
}

// The second row is held until the first is answered, so only a resumed run sends it.
func TestReconcileCallsNoRowAbsentThatAResumeCanPay(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	network.setStalled(true)
	options := Options{Ordered: true, DrainTimeout: time.Second, ManifestPath: filepath.Join(t.TempDir(), "manifest")}
	path := network.replayTrace(t.Context(), "from,to,amount\n0,1,50\n1,2,120\n", options)
	report := network.reconcileResults(path)
	require.Regexp(t, "not checked: 2 rows are pending, .* row 0\n", report.Format())
	require.Zero(t, report.DifferenceCount, report.Format())

	network.setStalled(false)
	network.runLoad(t.Context(), Options{ResumePath: options.ManifestPath})
	require.Regexp(t, "^reconcile: 0 differences", network.reconcileResults(path).Format())
}

func TestReconcileCallsNoRowAbsentThatAnotherDirectorySendsAgain(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	network.setStalled(true)
	path := network.replayTrace(t.Context(), "from,to,amount\n0,1,50\n", Options{DrainTimeout: time.Second})
	for _, height := range []uint64{0, network.nodes[0].GetStatus().AcceptedHeight} {
		report, err := reconcile.Run(t.Context(), openLedger(t, otherDirectory{network, t.TempDir()}), &customers.Mapping{}, reconcile.Options{ResultsPaths: []string{path}, Height: height})
		require.NoError(t, err)
		require.Regexp(t, "not checked: 1 rows are pending, .* row 0\n", report.Format())
		require.Zero(t, report.DifferenceCount, report.Format())
	}
}

func TestReconcileCallsALeasedRowAbsentOnceItsNonceIsUsed(t *testing.T) {
	t.Parallel()
	network := startFakeNetwork(t, 1, 4, 100)
	network.setStalled(true)
	path := network.replayTrace(t.Context(), "from,to,amount\n0,1,50\n", Options{DrainTimeout: time.Second})
	network.waitUntil(func() bool { return len(network.pool) > 0 })
	network.mutex.Lock()
	network.pool = network.pool[:1]
	network.pool[0].Amount = 0 // Another client cancels the payment.
	network.mutex.Unlock()
	network.setStalled(false)
	network.waitUntilUsed(1)
	network.replayTrace(t.Context(), "from,to,amount\n2,3,1\n", Options{}) // It records a height above the cancellation.
	report := network.reconcileResults(path)
	require.Contains(t, report.Format(), "row 0: expected accepted, but on the chain it is absent")
	require.Empty(t, report.MissingEvidence)

	network.replayTrace(t.Context(), "from,to,amount\n0,3,1\n", Options{})
	require.NotContains(t, network.reconcileResults(path).Format(), "--height 0")
}

// The first replay pays three rows but records one. Only the second file names account 2.
func TestReconcileCountsUnrecordedPaymentsThatALaterFileLists(t *testing.T) {
	t.Parallel()
	const paidRows = "from,to,amount,nonce\n0,1,5,0\n0,1,6,1\n0,2,7,2\n"
	network, options := startFakeNetwork(t, 1, 4, 100), Options{KeepNonces: true}
	contents, err := os.ReadFile(network.replayTrace(t.Context(), paidRows, options))
	require.NoError(t, err)
	first := writeTrace(t, regexp.MustCompile(`(?m)^[12],.*\n`).ReplaceAllString(string(contents), ""))
	second := network.replayTrace(t.Context(), paidRows+"0,1,8,3\n", options)
	for _, paths := range [][]string{{first, second}, {second, first}, {first, second, first, second}} {
		report := network.reconcileResults(paths...)
		require.Contains(t, report.Format(), "has only 1 of its trace's 3 rows")
		require.Zero(t, report.DifferenceCount, report.Format())
	}
	report := network.reconcileResults(network.convertToRelease2(first), second)
	require.Contains(t, report.Format(), "has no column scheduled_rows")
	require.Zero(t, report.DifferenceCount, report.Format())

	network.replayTrace(t.Context(), "from,to,amount\n0,1,1\n", Options{})
	report = network.reconcileResults(first, second)
	require.EqualValues(t, 2, report.DifferenceCount, report.Format())
	require.Contains(t, report.Format(), "transfers that are in no results file: 1,")
}
