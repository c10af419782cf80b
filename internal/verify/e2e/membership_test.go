package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// waitForCommittedSnapshot waits, with shortSchedule, until a block carries the hash of a snapshot.
func (n *testNetwork) waitForCommittedSnapshot() {
	n.t.Helper()
	n.waitForStatus("n0", "commit a snapshot", func(status client.Status) bool { return status.AcceptedHeight > 24+2*8 })
}

// expectSameSnapshot waits until two nodes have a snapshot of one height, and compares its hashes.
func (n *testNetwork) expectSameSnapshot(first, second string) {
	n.t.Helper()
	n.waitForStatus(first, "have the snapshot of "+second, func(status client.Status) bool {
		other := n.getStatus(second)
		if status.SnapshotHeight == other.SnapshotHeight && status.SnapshotHash != other.SnapshotHash {
			n.t.Fatalf("%s and %s have different snapshots of height %d", first, second, status.SnapshotHeight)
		}
		return status.SnapshotHeight > 0 && status.SnapshotHeight == other.SnapshotHeight
	})
}

// listFiles returns the files of a node's data directory that match pattern, in order of name.
func (n *testNetwork) listFiles(name, pattern string) []string {
	n.t.Helper()
	paths, err := filepath.Glob(filepath.Join(n.findNode(name).DataDirectory, pattern))
	if err != nil || len(paths) == 0 {
		n.t.Fatalf("expected files %s of %s, got %v", pattern, name, err)
	}
	return paths
}

// damageFile inverts one byte in the first quarter of a file.
func damageFile(t *testing.T, path string) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(strings.TrimRight(string(data), "\x00"))/4] ^= 0xff
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestNewNodeCatchesUpAfterKill(t *testing.T) {
	n := startNetwork(t, 4, shortSchedule)
	audit, load := n.startFollowing(), n.startLoad()
	n.waitForCommittedSnapshot()
	// Beside a node that is cut off, the new node cannot finish before it is killed.
	n.runCommand("fault partition n3")
	n.runCommand("add --partition-of n3 --no-wait")
	if status := n.waitForHealth("n4", client.HealthCatchingUp); status.Sync.Phase == "" || status.Voting {
		t.Errorf("expected a phase and no votes while catching up, got %+v", status)
	}
	n.runCommand("fault heal")
	n.runCommand("fault kill n4")
	n.runCommand("fault start n4")
	n.waitForVoters("n4")
	n.expectSameSnapshot("n4", "n0")
	load.finishLoad()
	checkAudit(audit.sendSignal(syscall.SIGINT), "P1 P2 P5")
}

func TestSyncMovesPastDamagedAndDeadPeers(t *testing.T) {
	n := startNetwork(t, 5, shortSchedule)
	load := n.startLoad()
	n.waitForCommittedSnapshot()
	load.finishLoad()
	for _, name := range []string{"n1", "n2", "n3"} {
		for _, path := range n.listFiles(name, "snapshots/*.snapshot") {
			damageFile(t, path)
		}
	}
	n.runCommand("fault pause n4")
	n.runCommand("add")
	n.runCommand("fault resume n4")
	n.expectSameSnapshot("n5", "n0")
	n.auditResults()
}

func TestGrowAndDrainUnderLoad(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	audit, load := n.startFollowing(), n.startLoad()
	for _, step := range []struct {
		command, survivor string
		rosterSize        int
	}{{"add", "n3", 4}, {"add --count 4", "n7", 8}, {"drain " + formatNames(0, 5), "n7", 3}} {
		n.runCommand("%s", step.command)
		n.waitForStatus(step.survivor, fmt.Sprint("have a roster of ", step.rosterSize), func(status client.Status) bool { return status.RosterSize == step.rosterSize })
	}
	load.finishLoad()
	checkAudit(audit.sendSignal(syscall.SIGINT), "P1 P2 P5")
	n.auditResults() // Only the archive that a drained node handed over has the early blocks.
}

func TestChurnUnderLoad(t *testing.T) {
	n := startNetwork(t, 8, shortSchedule)
	audit, load := n.startFollowing(), n.startLoad()
	n.runCommand("churn --rate 1 --max-down 0.2 --duration 10s --seed 1")
	load.finishLoad()
	checkAudit(audit.sendSignal(syscall.SIGINT), "P1 P2 P5")
}

func TestHistoryStaysWithinRetention(t *testing.T) {
	const retentionBytes, transferBytes = 4 << 20, 88
	n := startNetwork(t, 2, "--archive 1 --retention 4MiB", shortSchedule)
	wallet := n.openWallet()
	early := wallet.signTransfer(1, 0, 1, 0)
	expected := n.submitUntilFinal("n1", early)[0]
	for nonce := uint64(0); nonce < 2*retentionBytes/transferBytes; nonce += batchSize {
		batch := wallet.signBatch(1, nonce, batchSize)
		if _, err := n.getClient("n0").SubmitBatch(n.ctx, batch, 0); err != nil {
			n.submitUntilFinal("n0", batch...)
		}
	}
	n.waitForEmptyPools("n0")
	n.waitForStatus("n1", "prune its history", func(status client.Status) bool {
		var historyBytes int64
		for _, path := range n.listFiles("n1", "history/*") {
			if info, err := os.Stat(path); err == nil {
				historyBytes += info.Size()
			}
		}
		return status.HistoryFromHeight > expected.Height && historyBytes <= retentionBytes
	})
	if result := n.submitUntilFinal("n1", early)[0]; result.Status != expected.Status || result.Height != expected.Height {
		t.Errorf("after pruning, a retry is answered %+v, expected %+v", result, expected)
	}
	checkAudit(n.startCommand("audit"), "P2")
}

func TestTornAndDamagedLogs(t *testing.T) {
	n := startNetwork(t, 4)
	audit, load := n.startFollowing(), n.startLoad()
	validatorID := n.waitForBlocks("n3", 10).ValidatorID

	// A torn record: the beginning of a frame, after everything that was acknowledged.
	n.runCommand("fault kill n3")
	segment := slices.Max(n.listFiles("n3", "log/*.log"))
	data, err := os.ReadFile(segment)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(segment, append(data, data[:11]...), 0o600))
	n.runCommand("fault start n3")
	if status := n.waitForVoters("n3"); status.ValidatorID != validatorID {
		t.Errorf("expected n3 to trim the torn record and keep its key, got %+v", status)
	}

	n.runCommand("fault kill n3")
	damageFile(t, segment)
	n.runCommand("fault start n3")
	status := n.waitForVoters("n3")
	if warnings := strings.Join(status.Warnings, "\n"); !strings.Contains(warnings, filepath.Base(segment)) || !strings.Contains(warnings, "offset") {
		t.Errorf("expected a warning with the damaged file and the offset, got %q", warnings)
	}
	if status.ValidatorID == validatorID {
		t.Error("n3 kept its key although it lost its votes")
	}
	load.finishLoad()
	checkAudit(audit.sendSignal(syscall.SIGINT), "P1 P2 P5")
}
