package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"rowena.example/snownet/client"
)

type recoveryReport struct {
	StartsEpoch bool `json:"starts_epoch"`
	Survivors   []string
}

func TestRecoverRestartsAChainThatLostMostDisks(t *testing.T) {
	n := startNetwork(t, 5, shortSchedule)
	wallet := n.openWallet()
	before := n.submitUntilFinal("n1", wallet.signTransfer(1, 2, 10, 0))[0]
	n.waitForResult("n4", before.ID)
	n.runCommand("fault wipe n0 n2 n3")
	n.startCommand("recover").expectExit(1) // Standard input is empty, so nothing is confirmed.

	report := decodeOutput[recoveryReport](n.runCommand("recover --yes"))
	if !report.StartsEpoch || !slices.Equal(report.Survivors, []string{"n1", "n4"}) {
		t.Fatalf("report is %+v, expected a new epoch of n1 and n4", report)
	}
	n.waitForVoters(formatNames(0, 5))
	if after := n.waitForResult("n0", before.ID); after.Status != before.Status || after.Height != before.Height {
		t.Fatalf("result is %+v after the recovery, expected %+v", after, before)
	}
	next := n.submitUntilFinal("n3", wallet.signTransfer(1, 2, 5, 1))[0]
	n.expectBalance("n4", 2, next.Height, openingBalance+15)
	if report := decodeOutput[recoveryReport](n.runCommand("recover --yes")); report.StartsEpoch {
		t.Fatalf("a repeated recovery started another epoch: %+v", report)
	}
	checkAudit(n.startCommand("audit"), "P2")
}

func TestGeneratedChainContinuesAndItsSavedSnapshotStartsANode(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	generated := decodeOutput[struct{ Height uint64 }](n.runCommand("generate --nodes 3 --accounts %d --transfers 3000 --block-transfers 50 %s", accountCount, shortSchedule))
	n.runCommand("up")
	path := filepath.Join(t.TempDir(), "state.snapshot")
	if saved := decodeOutput[struct{ Height uint64 }](n.runCommand("snapshot save %s", path)); saved.Height < 72 {
		t.Fatalf("saved height %d, expected at least the generated snapshot 72", saved.Height)
	}
	n.runCommand("add --snapshot %s", path)
	n.waitForStatus("n0 n3", "extend the whole generated chain", func(status client.Status) bool {
		return status.AcceptedHeight > generated.Height && status.HistoryFromHeight == 1
	})
	checkAudit(n.startCommand("audit"), "P2")
}

func TestSnapshotSavedBeforeTheFirstCommitmentIsTheGenesis(t *testing.T) {
	n := startNetwork(t, 1, "--depth 8")
	path := filepath.Join(t.TempDir(), "state.snapshot")
	if saved := decodeOutput[struct{ Height uint64 }](n.runCommand("snapshot save %s", path)); saved.Height != 0 {
		t.Fatalf("saved height %d, expected 0", saved.Height)
	}
	n.runCommand("add --snapshot %s", path)
	n.waitForVoters("n1")
}
