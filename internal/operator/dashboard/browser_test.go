package dashboard

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

const browserTimeout = 2 * time.Minute

var frequentPollOptions = Options{PollInterval: 100 * time.Millisecond}

// browser is one tab of a headless Chromium.
type browser struct {
	t   testing.TB
	ctx context.Context
}

// startBrowser skips the test if Chromium is not in PATH.
func startBrowser(t testing.TB) *browser {
	t.Helper()
	names := []string{"chromium", "chromium-browser", "google-chrome"}
	index := slices.IndexFunc(names, func(name string) bool { _, err := exec.LookPath(name); return err == nil })
	if index < 0 {
		t.Skipf("none of %v is in PATH", names)
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), browserTimeout)
	ctx, stopProcess := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(names[index]),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))...)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(func() { closeTab(); stopProcess(); cancelTimeout() })
	b := &browser{t, ctx}
	b.runActions(chromedp.EmulateViewport(1440, 900))
	return b
}

func (b *browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

func evaluateScript[T any](b *browser, format string, arguments ...any) T {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, arguments...), chromedp.EvalAwaitPromise))
	require.NoError(b.t, err)
	return value
}

func (b *browser) waitForCount(selector string, count int) {
	b.t.Helper()
	clocktest.WaitUntil(b.t, apitest.WaitTimeout, fmt.Sprintf("%d elements match %s", count, selector), func() bool {
		return evaluateScript[int](b, "document.querySelectorAll(%q).length", selector) == count
	})
}

func (b *browser) waitForText(selector, text string) {
	b.t.Helper()
	clocktest.WaitUntil(b.t, apitest.WaitTimeout, fmt.Sprintf("%s contains %q", selector, text), func() bool {
		return strings.Contains(evaluateScript[string](b, "document.querySelector(%q)?.textContent ?? ''", selector), text)
	})
}

// saveScreenshot writes to the directory that go test -artifacts keeps.
func (b *browser) saveScreenshot() {
	b.t.Helper()
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), "page.png"), image, 0o600))
}

// newFaultySource returns 2,000 nodes with every health: 80 consecutive unreachable ones, and others scattered.
func newFaultySource(nodesPerHost int) *fakeSource {
	source := newFakeSource(2000, nodesPerHost)
	groups := make([]inventory.OutlierGroup, len(plan.HealthValues))
	for index := range source.report.Nodes {
		node, healthIndex := &source.report.Nodes[index], 0
		switch {
		case index >= 400 && index < 480:
			healthIndex = slices.Index(plan.HealthValues, inventory.HealthUnreachable)
		case index%37 == 0:
			healthIndex = index % len(groups)
		case index%53 == 0:
			node.LagMs = 700
		}
		node.Health = plan.HealthValues[healthIndex]
		groups[healthIndex] = inventory.OutlierGroup{
			Health: node.Health, Reason: "set by the test", Nodes: append(groups[healthIndex].Nodes, node.Name), Sites: []string{node.Site}, Hosts: []string{node.Host},
		}
	}
	source.report.Outliers = groups[1:]
	return source
}

func TestPageFollowsTwoThousandNodes(t *testing.T) {
	b, source := startBrowser(t), newFaultySource(8)
	b.runActions(chromedp.Navigate(startDashboard(t, New(source, frequentPollOptions))))
	b.waitForCount("#grid .cell", 2000)
	b.waitForCount("#grid .site", 3)
	b.waitForCount("#grid .host", 250)
	b.saveScreenshot()
	if count := evaluateScript[int](b, `new Set([...document.querySelectorAll("#grid .cell")].map(c => getComputedStyle(c, "::before").content)).size`); count != len(plan.HealthValues)+1 {
		t.Errorf("the cells have %d distinct symbols, expected one for each health and one for lag", count)
	}

	source.update(func() {
		source.report.Nodes[1].Health, source.report.Nodes[1].Release, source.report.Nodes[1].Cuts = client.HealthDiverged, "v2", []uint64{1}
	})
	b.waitForCount(`.partitioned[data-value="n1"][data-state="diverged"]`, 1)
	b.runActions(chromedp.Click(chromedp.CSS(`[data-tag="release:v2"]`)))
	b.waitForCount("#grid .cell:not(.dimmed)", 1)
	b.runActions(chromedp.Click(chromedp.CSS(`[data-tag="release:v2"]`)), chromedp.SendKeys(chromedp.CSS("#filter"), "host3:"))
	b.waitForText("#match-count", "8 of 2,000 match")
	b.runActions(chromedp.Click(chromedp.CSS(`.cell[data-value="n24"]`)), chromedp.KeyEvent(kb.ArrowRight+kb.Enter))
	b.waitForText("#node-name", "n25")
	b.waitForText("#node-detail", "host3:7000")

	source.update(func() { source.err = errors.New("the directory is gone") })
	b.waitForText(".stale #error", "the directory is gone")
	source.update(func() { source.err, source.report.Nodes = nil, source.report.Nodes[:10] })
	b.waitForCount("body:not(.stale) #grid .cell", 10)
}

func TestPageExplainsAConflict(t *testing.T) {
	b := startBrowser(t)
	source, network, winnerID, loserID := newAPISource(t, 3)
	source.report.Nodes[0].Detail.Traffic.LastConflictID = loserID
	b.runActions(chromedp.Navigate(startDashboard(t, New(source, frequentPollOptions))))
	b.waitForText("#conflicts", "account 1, nonce 7")
	b.runActions(chromedp.Click(chromedp.CSS("#conflicts a")))
	for _, text := range []string{"rejected: nonce_conflict", "9,223,372,036,854,775,809 to account 3", "1,500 to account 2", winnerID, "Decided by block 1", "Answers of 3 nodes"} {
		b.waitForText("#transfer-report", text)
	}

	b.runActions(chromedp.SendKeys(chromedp.CSS("#transfer-query"), submitTransfer(t, network, network.Sign(4, 5, 1, 0))+kb.Enter))
	b.waitForText("#transfer-report .badge", "pending")
	network.AcceptBlock()
	b.waitForText("#transfer-report", "Decided by block 2")
}

func TestHostileNamesStayText(t *testing.T) {
	formatHostile := func(field string) string {
		return field + `"'></script><injected onclick=alert(1)>&amp;<img src=x onerror=alert(1)>` + strings.Repeat("W", 300)
	}
	b := startBrowser(t)
	source, _, winnerID, _ := newAPISource(t, 2)
	node := &source.report.Nodes[0]
	source.directory, node.Name, node.Site, node.Host = formatHostile("directory"), formatHostile("name"), formatHostile("site"), formatHostile("host")
	node.Release, node.Reason, node.Detail.Proposer, node.Detail.Warnings = formatHostile("release"), formatHostile("reason"), node.Name, []string{formatHostile("warning")}
	source.report.Nodes[1].Name, source.report.Nodes[1].Site, source.report.Nodes[1].Health = "__proto__", "constructor", "toString"
	source.report.Outliers = []inventory.OutlierGroup{{Health: node.Health, Reason: node.Reason, Nodes: []string{node.Name}, Sites: []string{node.Site}, Hosts: []string{node.Host}}}
	pageURL := startDashboard(t, New(source, frequentPollOptions))
	b.runActions(chromedp.Navigate(pageURL + "#" + url.Values{"node": {node.Name}, "transfer": {winnerID}}.Encode()))
	for selector, fields := range map[string]string{
		"#directory": "directory", "#statistics": "name", "#grid": "name site host", "#legend": "release", "#outliers": "name site host reason",
		"#node": "name site host release reason warning", "#transfer-report": "name site",
	} {
		for field := range strings.FieldsSeq(fields) {
			b.waitForText(selector, formatHostile(field))
		}
	}
	b.waitForCount("#grid .cell", 2)
	b.saveScreenshot()
	for expectation, script := range map[string]string{
		"no element or handler is injected": `document.querySelector("injected, img, [onclick], [onerror]") === null`,
		"long names do not widen the page":  `document.documentElement.scrollWidth <= innerWidth`,
		"all requests go to the dashboard":  `performance.getEntriesByType("resource").every(entry => entry.name.startsWith(location.origin + "/"))`,
		"the policy refuses innerHTML":      `(() => { try { document.body.innerHTML = "<b>"; return false } catch { return true } })()`,
	} {
		if !evaluateScript[bool](b, "%s", script) {
			t.Errorf("expected that %s", expectation)
		}
	}
}

// BenchmarkDrawTwoThousandNodes measures, by the page's clock, the time from the start of navigation
// until a frame with every cell has been rendered. The charts hold a full history.
func BenchmarkDrawTwoThousandNodes(benchmark *testing.B) {
	for _, nodesPerHost := range []int{1, 8, 40} {
		benchmark.Run(fmt.Sprint("nodes_per_host=", nodesPerHost), func(benchmark *testing.B) {
			b, source := startBrowser(benchmark), newFaultySource(nodesPerHost)
			dashboard := New(source, pollOnceOptions)
			for index := range maxSamples {
				value := new(float64(300 + index*index%97))
				dashboard.poller.overview.Samples = append(dashboard.poller.overview.Samples,
					sample{UnixMs: time.Now().UnixMilli() - int64(maxSamples-index)*1000, AcceptedPerSecond: value, RejectedPerSecond: value, P50Ms: value, P99Ms: value})
			}
			dashboard.poller.genesisHash = source.genesis.Hash
			pageURL := startDashboard(benchmark, dashboard)
			var durationsMs []float64
			for benchmark.Loop() {
				b.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(pageURL))
				durationsMs = append(durationsMs, evaluateScript[float64](b, `(async () => {
					while (document.querySelectorAll("#grid .cell[data-state]").length < 2000) await new Promise(requestAnimationFrame);
					for (let frame = 0; frame < 2; frame++) await new Promise(requestAnimationFrame);
					return performance.now();
				})()`))
			}
			b.saveScreenshot()
			slices.Sort(durationsMs)
			benchmark.ReportMetric(durationsMs[len(durationsMs)/2], "median-ms")
			benchmark.ReportMetric(slices.Max(durationsMs), "max-ms")
		})
	}
}
