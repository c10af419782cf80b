package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// buildFeeRelease builds the project with the two Go snippets of docs/rules.md.
func (n *testNetwork) buildFeeRelease() (releasePath string) {
	page, err := os.ReadFile("../../../docs/rules.md")
	require.NoError(n.t, err)
	snippets := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	require.Len(n.t, snippets, 2)
	return n.buildLedgerRelease(snippets[0][1], "return RuleTable{\n", "return RuleTable{\n"+snippets[1][1])
}

// buildLedgerRelease builds the project with another file in package ledger, and with newText in place of oldText in its rules.
func (n *testNetwork) buildLedgerRelease(addedSource, oldText, newText string) (releasePath string) {
	packageDirectory, err := filepath.Abs("../../payments/ledger")
	require.NoError(n.t, err)
	rules, err := os.ReadFile(filepath.Join(packageDirectory, "rules.go"))
	require.NoError(n.t, err)
	require.Contains(n.t, string(rules), oldText)

	directory, replacements := n.t.TempDir(), map[string]string{}
	for name, source := range map[string]string{
		"added.go": addedSource, "rules.go": strings.Replace(string(rules), oldText, newText, 1),
	} {
		replacements[filepath.Join(packageDirectory, name)] = filepath.Join(directory, name)
		require.NoError(n.t, os.WriteFile(filepath.Join(directory, name), []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(n.t, err)
	overlayPath, releasePath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "snownet")
	require.NoError(n.t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(n.ctx, "go", "build", "-buildvcs=false", "-overlay", overlayPath, "-o", releasePath, "rowena.example/snownet/cmd/snownet").CombinedOutput()
	require.NoError(n.t, err, "%s", output)
	return releasePath
}

// measureFee returns what a transfer costs account 1, beyond its amount.
func (n *testNetwork) measureFee(name string, nonce uint64) uint64 {
	n.t.Helper()
	before, err := n.getClient(name).GetAccount(n.ctx, 1)
	require.NoError(n.t, err)
	result := n.submitUntilFinal(name, n.openWallet().signTransfer(1, 0, 10, nonce))[0]
	require.Equal(n.t, client.StatusAccepted, result.Status)
	after, err := n.getClient(name).WithMinHeight(result.Height).GetAccount(n.ctx, 1)
	require.NoError(n.t, err)
	return before.Balance - after.Balance - 10
}

func TestFeeExampleRollsOutUnderLoad(t *testing.T) {
	n := startNetwork(t, 10, shortSchedule, "--client-accounts 0-1")
	n.runCommand("release add fee %s", n.buildFeeRelease())
	n.startCommand("rules activate 3").expectExit(1, "no node runs rule version 3")
	n.startCommand("rules activate 1").expectExit(2, "cannot return to version 1")
	load := n.startLoad()

	// With a fifth of the roster on the old release, the request waits on the chain.
	n.runCommand("restart %s --to-release fee", formatNames(0, 8))
	activation := n.startCommand("rules activate 3")
	n.waitForStatus("n0", "hold the request and 8 announcements", func(status client.Status) bool {
		return status.Rules.Requested == 3 && status.Rules.Support[len(status.Rules.Support)-1] == client.RuleSupport{Version: 3, ValidatorCount: 8}
	})
	require.Zero(t, n.measureFee("n0", 0))
	require.EqualValues(t, 2, decodeOutput[client.RuleStatus](n.runCommand("rules")).InForce)

	restart := n.startCommand("restart n8 --to-release fee")
	var lastOldHeight uint64
	status := n.getStatus("n0")
	for ; status.Rules.InForce == 2 && n.ctx.Err() == nil; status = n.getStatus("n0") {
		lastOldHeight = status.AcceptedHeight
		time.Sleep(2 * time.Millisecond)
	}
	require.Less(t, lastOldHeight+1, status.Rules.FromHeight, "a status named version 2 for a block of version 3")
	restart.expectExit(0)
	require.EqualValues(t, 3, decodeOutput[client.RuleStatus](activation.expectExit(0)).InForce)
	require.EqualValues(t, 1, n.measureFee("n0", 1))
	n.waitUntil(func() error {
		if node := n.findNode("n9"); node.PID != 0 || !strings.Contains(node.Reason, "this release is too old") {
			return fmt.Errorf("expected n9 to exit because it is too old, got %+v", node)
		}
		return nil
	})
	n.runCommand("restart n9 --to-release fee")
	require.EqualValues(t, 1, n.measureFee("n9", 2))
	n.startCommand("restart n9 --to-release default").expectExit(1, "this release is too old")
	n.runCommand("restart n9 --to-release fee")
	n.waitForVoters("n9")
	load.finishLoad()
}

// The second run expects no fee, so to it the same release overcharges.
func TestFeeExampleIsRehearsed(t *testing.T) {
	n := newNetwork(t)
	page, err := os.ReadFile("../../../docs/rules.md")
	require.NoError(t, err)
	scenario := string(regexp.MustCompile("(?s)```yaml\n(.*?)```").FindSubmatch(page)[1]) + "network: {nodes: 3, accounts: 1000, depth: 4}\n"
	releasePath := n.buildFeeRelease()
	startRun := func(scenario string) *command {
		directory := t.TempDir()
		path := filepath.Join(directory, "fee.yaml")
		require.NoError(t, os.WriteFile(path, []byte(scenario), 0o600))
		return startCommand(n.ctx, t, "run", path, "--release", "fee="+releasePath, "--rate", "50", "--output", directory)
	}
	correct, overcharge := startRun(scenario), startRun(strings.Replace(scenario, "fee: 1", "fee: 0", 1))
	// The report lists the first ten violations. The fee shows in a balance, or earlier in a conformance check's transfer that cannot pay it.
	require.Regexp(t, "but the chain gives|as rejected/insufficient_funds, but the sender has at least", overcharge.expectExit(1, "Violated: P2").formatOutput())
	correct.waitForExit()
	require.Regexp(t, `(?m)^pass +promise +P2 `, correct.formatOutput())
	require.Regexp(t, `(?m)^pass +step +activate`, correct.formatOutput())
	require.NotRegexp(t, `(?m)^fail +release `, correct.formatOutput())
}
