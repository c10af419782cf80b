package e2e

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	reasonColumn    = 9
	storedNodeNames = "n0 n1 n2 n3"
)

// assignedPorts holds the results of findFreePortPair, since a stopped node or agent does not bind its ports.
var assignedPorts sync.Map

// findFreePortPair returns an even port that is free, like the next one. Its range lies between the
// launcher's and the ephemeral one, so only another run of this package can compete for it.
func findFreePortPair(t *testing.T) int {
	canBind := func(port int) bool {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		return err == nil && listener.Close() == nil
	}
	for _, pair := range rand.Perm(380) {
		port := 32000 + 2*pair
		if _, isAssigned := assignedPorts.LoadOrStore(port, true); isAssigned {
			continue
		}
		if t.Cleanup(func() { assignedPorts.Delete(port) }); canBind(port) && canBind(port+1) {
			return port
		}
	}
	t.Fatal("no pair of ports is free from 32000 on")
	return 0
}

// extractStoredNetwork unpacks what scripts/store-network.sh stored, and returns the rows
// that its clients recorded. Only the ports change, since the stored ones may be in use.
func (n *testNetwork) extractStoredNetwork(release uint8) (rows [][]string) {
	root := filepath.Dir(n.directory)
	output, err := exec.CommandContext(n.ctx, "tar", "-xzf", fmt.Sprintf("testdata/release%d.tar.gz", release), "-C", root).CombinedOutput()
	require.NoError(n.t, err, "%s", output)
	portPattern, newPorts := regexp.MustCompile(`(127\.0\.0\.1:|"peer_port": )(\d+)`), map[int]int{}
	replacePort := func(text []byte) []byte {
		match := portPattern.FindSubmatch(text)
		port, _ := strconv.Atoi(string(match[2]))
		if newPorts[port/2] == 0 {
			newPorts[port/2] = findFreePortPair(n.t)
		}
		return fmt.Appendf(nil, "%s%d", match[1], newPorts[port/2]+port%2)
	}
	require.NoError(n.t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if extension := filepath.Ext(path); err != nil || extension != ".json" && extension != ".csv" && filepath.Base(path) != "peers" {
			return err
		}
		data, err := os.ReadFile(path)
		require.NoError(n.t, err)
		if filepath.Ext(path) != ".csv" {
			return os.WriteFile(path, portPattern.ReplaceAllFunc(data, replacePort), 0o600)
		}
		records, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
		require.NoError(n.t, err)
		rows = append(rows, records[1:]...)
		return nil
	}))
	return rows
}

// expectStoredAnswers checks that a node repeats every final answer of rows.
func (n *testNetwork) expectStoredAnswers(name string, rows [][]string) {
	n.t.Helper()
	finalCount := 0
	for _, row := range rows {
		if row[statusColumn] != client.StatusPending {
			result := n.waitForResult(name, row[idColumn])
			require.Equal(n.t, []string{row[statusColumn], row[heightColumn], row[reasonColumn]}, []string{result.Status, fmt.Sprint(result.Height), result.Reason}, "%s, transfer %s", name, row[idColumn])
			finalCount++
		}
	}
	require.Greater(n.t, finalCount, 300)
}

// upgradeStoredNetwork is extractStoredNetwork, and starts the nodes on this build as the release "next".
func (n *testNetwork) upgradeStoredNetwork(release uint8) (rows [][]string) {
	rows = n.extractStoredNetwork(release)
	n.runCommand("release add next %s", binaryPath)
	n.runCommand("up --to-release next")
	n.waitForVoters(storedNodeNames)
	return rows
}

// expectStoredNetworkWhole checks that each stored node repeats the final answers of rows, and has quarantined no file.
func (n *testNetwork) expectStoredNetworkWhole(rows [][]string) {
	n.t.Helper()
	for name := range strings.FieldsSeq(storedNodeNames) {
		n.expectStoredAnswers(name, rows)
		quarantined, _ := filepath.Glob(filepath.Join(n.findNode(name).DataDirectory, "quarantine", "*"))
		require.Empty(n.t, quarantined)
	}
}

func TestNetworkThatRelease1StoredOpensWholeAndGoesOn(t *testing.T) { checkStoredNetwork(t, 1) }

func TestNetworkThatRelease2StoredOpensWholeAndGoesOn(t *testing.T) { checkStoredNetwork(t, 2) }

func TestNetworkThatRelease3StoredOpensWholeAndGoesOn(t *testing.T) { checkStoredNetwork(t, 3) }

func TestHandStartedNodesMigrateTheirOwnData(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	rows := n.extractStoredNetwork(2)
	for name := range strings.FieldsSeq(storedNodeNames) {
		process := n.startStoredNode(binaryPath, name, n.directory)
		defer func() { process.sendSignal(syscall.SIGTERM).expectExit(0) }()
	}
	config, err := statefile.ReadJSON[nodeconfig.Config](filepath.Join(n.directory, "nodes/n0/node.json"))
	require.NoError(t, err)
	for _, row := range slices.DeleteFunc(rows, func(row []string) bool { return row[statusColumn] == client.StatusPending }) {
		var result client.Result
		n.waitUntil(func() (err error) {
			if result, err = client.New("http://"+config.APIAddress).GetTransfer(n.ctx, row[idColumn]); result.Unconfirmed {
				return errors.New("the node is still stalled")
			}
			return err
		})
		require.Equal(t, []string{row[statusColumn], row[heightColumn]}, []string{result.Status, fmt.Sprint(result.Height)})
	}
}

// startStoredNode runs a stored node without a host. Its configuration may have the paths of the machine that stored it.
func (n *testNetwork) startStoredNode(programPath, name, credentialDirectory string) *command {
	nodeDirectory := filepath.Join(n.directory, "nodes", name)
	return startProgram(n.ctx, n.t, programPath, "node", "--config", filepath.Join(nodeDirectory, "node.json"), "--control-file=", "--log-file=",
		"--data-directory", filepath.Join(nodeDirectory, "data"), "--genesis-directory", filepath.Join(n.directory, "genesis"),
		"--credential-file", filepath.Join(credentialDirectory, "credential.pem"))
}

func checkStoredNetwork(t *testing.T, release uint8) {
	t.Parallel()
	n := newNetwork(t)
	rows := n.upgradeStoredNetwork(release)
	n.expectStoredNetworkWhole(rows)
	migrated, err := credential.Read(filepath.Join(n.directory, "credential.pem"))
	require.NoError(t, err)
	require.False(t, migrated.IsRotating() || migrated.GetHolder().HasRole(credential.Operator), "the hosts' credential is still an operator's")

	// The chain passes snapshots, and a new archive node syncs from one and backfills release 1's blocks.
	n.runReplay(100, "2s")
	n.auditResults()
	n.runCommand("add --archive")
	status := n.waitForStatus("n4", "hold the whole chain", func(status client.Status) bool { return status.Voting && status.HistoryFromHeight == 1 })
	n.expectStoredAnswers("n4", rows)
	require.Equal(t, n.scanStatement("n4", 0, status.AcceptedHeight), n.readStatement("n4 n1", 0, 20, status.AcceptedHeight))
	for height, expected := range map[uint64]uint8{1: min(release, 2), status.AcceptedHeight: 2} {
		block, err := n.getClient("n4").GetBlock(n.ctx, height)
		require.NoError(t, err)
		require.Equal(t, expected, block.RuleVersion, "height %d", height)
	}
}

func TestUpgradedNetworkSwitchesItsVerificationBothWays(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	expectMode := func(names, mode string) {
		n.waitForStatus(names, "verify "+mode, func(status client.Status) bool { return status.Voting && status.Verify == mode })
	}
	rows := n.extractStoredNetwork(3)
	n.runCommand("release add next %s", binaryPath)
	n.runCommand("up --to-release next --verify budgeted")
	n.runCommand("add")
	expectMode(storedNodeNames+" n4", "budgeted")
	n.startCommand("up --verify all").expectExit(2, "restart --all --verify all")
	n.startCommand("restart n0 --verify all").expectExit(2, "--verify needs --all")
	n.runCommand("restart --all --verify all")
	expectMode(storedNodeNames+" n4", "all")
	n.runCommand("down")
	n.runCommand("up --verify shared")
	expectMode(storedNodeNames+" n4", "shared")
	n.expectStoredNetworkWhole(rows)
}

// A start does not restore the blocks below its oldest snapshot, but the copy from a drained node does.
func TestBlocksThatOnlyTheLogsOfActiveNodesHoldReturnAfterADrain(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	rows := n.extractStoredNetwork(3)
	for name := range strings.FieldsSeq(storedNodeNames) {
		require.NoError(t, os.Truncate(filepath.Join(n.directory, "nodes", name, "data/history/0000000000000001.ascending.open"), 0))
	}
	n.runCommand("release add next %s", binaryPath)
	n.runCommand("up --to-release next")
	n.waitForVoters(storedNodeNames)
	require.NotEmpty(t, n.getReport().MissingHeights)
	n.waitForFirstBlock("n1", client.CodeUnavailable)
	n.startCommand("discard 1").expectExit(1, "the log of n0 has heights 1")
	n.runCommand("drain n3")
	n.runCommand("add")
	n.runCommand("up")
	require.Empty(t, n.getReport().MissingHeights)
	n.expectStoredAnswers("n1", rows)
}

// Only n0 has the oldest blocks, and every node lost those above them before the upgrade.
func TestBlocksBelowAGapAreAdoptedFromADrainedNodeAndBackedUp(t *testing.T) {
	t.Parallel()
	n, location := newNetwork(t), t.TempDir()
	n.extractStoredNetwork(3)
	const segmentPath, adoptedHeight = "data/history/0000000000000001.ascending.open", 14
	segment, err := os.ReadFile(filepath.Join(n.directory, "nodes/n0", segmentPath))
	require.NoError(t, err)
	for name := range strings.FieldsSeq(storedNodeNames) {
		require.NoError(t, os.Truncate(filepath.Join(n.directory, "nodes", name, segmentPath), 0))
	}
	n.runCommand("release add next %s", binaryPath)
	n.runCommand("up --to-release next")
	n.waitForVoters(storedNodeNames)
	n.runCommand("drain n0")
	require.NoError(t, os.WriteFile(filepath.Join(n.directory, "nodes/n0", segmentPath), segment[:8<<10], 0o600)) // It ends at adoptedHeight.
	logPaths, err := filepath.Glob(filepath.Join(n.directory, "nodes/n0/data/log/*.log"))
	require.NoError(t, err)
	for _, path := range logPaths { // A short chain's log still has the blocks of the gap.
		require.NoError(t, os.Remove(path))
	}
	n.runCommand("adopt-history n0 1-%d", adoptedHeight)
	expected := n.readBlockRange("n3", 1, adoptedHeight)
	gap := n.waitForStatus("n1", "report the gap", func(status client.Status) bool {
		return len(status.LostRanges) == 1 && status.LostRanges[0].First > adoptedHeight
	}).LostRanges[0]
	n.startCommand("discard %d-%d", gap.First, gap.Last).expectExit(1, "the log of n1 has heights")
	n.runCommand("discard --force %d-%d", gap.First, gap.Last)
	n.runCommand("backup %s", location)

	restored := newNetwork(t)
	restored.runCommand("restore %s --nodes 1", location)
	require.Equal(t, expected, restored.readBlockRange("n4", 1, adoptedHeight))
}

func TestBudgetedModeLastsUntilARestore(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.startCommand("up --nodes 3 --accounts 100 --signature-budget 50").expectExit(2, "--signature-budget 50 has no effect without --verify budgeted")
	n.runCommand("up --nodes 3 --accounts 100 --signature-budget 50 --verify budgeted")
	n.runCommand("down")
	n.runCommand("up")
	n.waitForStatus("n0 n1 n2", "verify budgeted", func(status client.Status) bool { return status.Verify == "budgeted" })
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	n.runCommand("backup %s", backupDirectory)
	n.runCommand("down --delete --force")
	n.runCommand("restore %s --nodes 1", backupDirectory)
	n.waitForStatus("n3", "verify shared", func(status client.Status) bool { return status.Verify == "shared" })
}
