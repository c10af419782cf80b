package dashboard

import (
	"context"
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/apply"
)

var validatorCount = flag.Int("validators", 6, "real validators in TestPageFollowsRealValidators; 160 need 3 cores and 6 GiB")

func TestPageFollowsRealValidators(t *testing.T) {
	b, binaryPath, directory := startBrowser(t), filepath.Join(t.TempDir(), "snownet"), t.TempDir()
	output, err := exec.Command("go", "build", "-o", binaryPath, "../../../cmd/snownet").CombinedOutput()
	require.NoError(t, err, "%s", output)
	runCommand := func(format string, arguments ...any) {
		t.Helper()
		ctx, cancel := context.WithTimeout(context.Background(), browserTimeout)
		defer cancel()
		output, err := exec.CommandContext(ctx, binaryPath, append(strings.Fields(fmt.Sprintf(format, arguments...)), "--dir", directory)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	t.Cleanup(func() { runCommand("down --delete") })
	runCommand("up --nodes %d --sites 3 --accounts 10 --min-ready 1 --receive-interval 20ms", *validatorCount)
	runCommand("transfer --from 1 --to 2 --amount 5")
	network, err := apply.OpenExecutor(directory)
	require.NoError(t, err)
	b.runActions(chromedp.Navigate(startDashboard(t, New(network, Options{PollInterval: time.Second})) + "#transfer=1:0"))
	b.waitForCount("#grid .cell", *validatorCount)
	b.waitForText("#transfer-report", "Proposed by n")
	b.waitUntilVisible("#transfer")

	proposer := evaluateScript[string](b, `document.querySelector('#transfer-report p > a[data-panel="node"]').textContent`)
	runCommand("fault pause %s", proposer)
	b.runActions(chromedp.Reload())
	b.waitForText("#transfer-report", "Proposed by "+proposer)
	b.runActions(chromedp.Click(chromedp.CSS(`#transfer-report p > a[data-panel="node"]`)))
	b.waitForText("#node-detail", "paused")
	b.waitForText("#events", "pause 1 node")
	b.saveScreenshot()
	runCommand("fault resume %s", proposer)

	runCommand("fault wipe --fraction 0.5")
	b.waitForText("#advice", "snownet recover")
	runCommand("down")
	b.waitForCount(`#grid [data-state="stopped"]`, *validatorCount)
	b.waitForScript("the last height stays", `/height[1-9][\d,]* no node reports it now/.test(document.querySelector("#statistics").textContent)`)
	b.waitForText("#transfer-report .badge", "accepted")
}
