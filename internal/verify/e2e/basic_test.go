package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/verify/finding"
)

func TestSmallNetworks(t *testing.T) {
	t.Parallel()
	for nodeCount := 1; nodeCount <= 4; nodeCount++ {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			n := startNetwork(t, nodeCount)
			n.runReplay(300, "1s")
			n.auditResults()
		})
	}
}

func TestRivalProposersAcrossSites(t *testing.T) {
	n := startNetwork(t, 6, "--sites 3 --site-rtt 30ms,50ms,70ms --proposers 3")
	n.runReplay(300, "2s")
	n.auditResults()
}

func TestKillAllUnderLoad(t *testing.T) {
	n := startNetwork(t, 4)
	load := n.startLoad()
	for range 2 {
		n.waitForBlocks("n0", 5)
		n.killProcesses()
		n.runCommand("up")
	}
	load.finishLoad()
	n.auditResults()
}

func TestAuditFailsOnAlteredResults(t *testing.T) {
	n := startNetwork(t, 3)
	n.runReplay(300, "1s")
	records := n.readResults()
	// writeResults keeps only the required columns, and changes one field of the first row with status.
	writeResults := func(status string, column int, value string) {
		changedIndex := slices.IndexFunc(records, func(record []string) bool { return record[statusColumn] == status })
		var text strings.Builder
		for index, record := range records {
			if record = slices.Clone(record[:requiredColumnCount]); index == changedIndex {
				record[column] = value
			}
			text.WriteString(strings.Join(record, ",") + "\n")
		}
		require.NoError(t, os.WriteFile(n.getResultsPath(), []byte(text.String()), 0o600))
	}
	writeResults("accepted", statusColumn, "accepted")
	n.auditResults()
	for _, change := range []struct {
		status string
		column int
		value  string
	}{
		{"rejected", statusColumn, "accepted"}, {"accepted", statusColumn, "rejected"},
		{"accepted", heightColumn, "999999"}, {"accepted", amountColumn, "123456789"},
	} {
		writeResults(change.status, change.column, change.value)
		expectViolation(n.startCommand("audit --results %s", n.getResultsPath()), 0)
	}
	writeResults("accepted", heightColumn, "not a number")
	if audit := n.startCommand("audit --results %s", n.getResultsPath()); getVerdict(audit, 0) != finding.Unchecked || audit.waitForExit() == 0 {
		t.Errorf("expected a malformed file to leave P1 unchecked: %s", audit.formatOutput())
	}
}

func copyDirectory(t *testing.T, source, destination string) {
	t.Helper()
	require.NoError(t, os.RemoveAll(destination))
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
}

// TestAuditFailsOnForkedDataDirectory runs two histories from one backup, and gives n2 the first one.
func TestAuditFailsOnForkedDataDirectory(t *testing.T) {
	n := startNetwork(t, 3)
	nodes, backup, fork := n.listNodes(), t.TempDir(), t.TempDir()
	n.runCommand("down")
	// Like a machine's image, a copy has the node's high-water mark, so that the node cannot detect the restore.
	listDirectories := func(index int) []string {
		return []string{nodes[index].DataDirectory, nodeconfig.FormatMarkDirectory(filepath.Join(n.directory, host.GenesisDirectoryName), nodes[index].Name)}
	}
	saveImage := func(index int, image string) {
		for part, directory := range listDirectories(index) {
			copyDirectory(t, directory, filepath.Join(image, fmt.Sprint(index, part)))
		}
	}
	restoreImage := func(index int, image string) {
		for part, directory := range listDirectories(index) {
			copyDirectory(t, filepath.Join(image, fmt.Sprint(index, part)), directory)
		}
	}
	for index := range nodes {
		saveImage(index, backup)
	}
	n.runCommand("up")
	n.runCommand("transfer --from 0 --to 1 --amount 1 --nonce 0")
	forkHeight := n.waitForBlocks("n2", 1).AcceptedHeight
	n.runCommand("down")
	saveImage(2, fork)
	for index := range nodes {
		restoreImage(index, backup)
	}
	n.runCommand("up")
	n.startCommand("transfer --from 0 --to 2 --amount 1 --nonce 0").expectExit(1, client.CodeChainReplaced, "snownet acknowledge")
	n.runCommand("acknowledge")
	n.runCommand("transfer --from 0 --to 2 --amount 1 --nonce 0")
	n.waitForStatus("n0", "pass the fork", func(status client.Status) bool { return status.AcceptedHeight > forkHeight })
	checkAudit(n.startCommand("audit"), "P2")

	n.runCommand("fault kill n2")
	restoreImage(2, fork)
	expectViolation(n.startCommand("audit"), 1)
	n.runCommand("fault start n2")
	n.waitForHealth("n2", client.HealthDiverged)
	expectViolation(n.startCommand("audit"), 1)

	n.runCommand("restart n2 --resync --force")
	n.waitForVoters("n2")
	checkAudit(n.startCommand("audit"), "P2")
}

func TestBadCommandsChangeNothing(t *testing.T) {
	n := startNetwork(t, 1)
	trace := filepath.Join(t.TempDir(), "trace.csv")
	require.NoError(t, os.WriteFile(trace, []byte("from,to,amount\n0,1,5\n0,1,-5\n"), 0o600))
	for _, line := range []string{
		"up --nodes 2", "up --nodes -1", "up --unknown", "status n7", "fault kill", "drain n0", "audit --duration 1s",
		"transfer --from 0 --to 1000 --amount 1", "transfer --from 0 --to 1 --amount 18446744073709551616", "transfer --from 0 --to 1 --amount -1",
		"balance 1000", "replay --rate -1", "replay " + trace, "replay " + trace + ".missing",
	} {
		refused := n.startCommand("%s", line)
		if status := refused.waitForExit(); status != 1 && status != 2 || decodeOutput[struct{ Error string }](refused).Error == "" {
			t.Errorf("expected an error, got exit status %d: %s", status, refused.formatOutput())
		}
	}
	n.expectBalance("n0", 0, n.waitForBlocks("n0", 1).AcceptedHeight, openingBalance)
	newNetwork(t).startCommand("audit").expectExit(3, "snownet up")
}

func TestBadRequestsChangeNothing(t *testing.T) {
	n := startNetwork(t, 1)
	wallet, url := n.openWallet(), n.findNode("n0").APIURL
	encodeJSON := func(value any) string {
		data, err := json.Marshal(value)
		require.NoError(t, err)
		return string(data)
	}
	valid, altered := wallet.signTransfer(0, 1, 7, 0), wallet.signTransfer(0, 1, 7, 1)
	altered.Amount++
	for name, body := range map[string]string{
		"empty body":           "",
		"truncated JSON":       encodeJSON(valid)[:30],
		"no signature":         encodeJSON(valid.Payment),
		"negative amount":      strings.Replace(encodeJSON(valid), `"7"`, `"-7"`, 1),
		"overflowing amount":   strings.Replace(encodeJSON(valid), `"7"`, `"18446744073709551616"`, 1),
		"unknown account":      encodeJSON(wallet.signTransfer(0, accountCount, 7, 0)),
		"bad signature":        encodeJSON(altered),
		"one bad in a batch":   encodeJSON([]client.Transfer{valid, altered}),
		"batch over the limit": encodeJSON(wallet.signBatch(1, 0, 1001)),
	} {
		response, err := http.Post(url+"/v1/transfers", "application/json", strings.NewReader(body))
		require.NoError(t, err)
		var answer map[string]any
		require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
		require.NoError(t, response.Body.Close())
		if response.StatusCode/100 != 4 || answer["message"] == nil || answer["accepted_height"] == nil {
			t.Errorf("%s: expected a 4xx error with a message and a height, got %d %v", name, response.StatusCode, answer)
		}
	}
	result := n.submitUntilFinal("n0", wallet.signTransfer(0, 2, 3, 0))[0]
	n.expectBalance("n0", 0, result.Height, openingBalance-3)
}
