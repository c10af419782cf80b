package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestRollbackEndsADisagreementUnderLoad(t *testing.T) {
	n := startNetwork(t, 5, shortSchedule, "--client-accounts 0-1")
	const fundsCheck = "if accounts.GetBalance(payment.From) < payment.Amount"
	n.runCommand("release add faulty %s", n.buildLedgerRelease("package ledger", fundsCheck, fundsCheck+" || payment.From == 1"))
	load := n.startLoad()
	n.runCommand("restart n1 n2 --to-release faulty")
	disputed := n.expectPending("n0", n.openWallet().signTransfer(1, 0, 10, 0), 0)
	n.waitForHealth(formatNames(0, 5), client.HealthStalled)

	n.startCommand("restart --all --to-release faulty").expectExit(1, "the releases disagree")
	n.runCommand("restart --release faulty --to-release default")
	require.Equal(t, client.StatusAccepted, n.waitForResult("n0", disputed.ID).Status)
	n.waitForVoters(formatNames(0, 5))
	load.finishLoad()
	n.auditResults()
}

func TestOnlyArchiveIsReplacedUnderLoadAfterACrash(t *testing.T) {
	n := startNetwork(t, 5, shortSchedule)
	load := n.startLoad()
	n.runCommand("fault kill n0")
	n.runCommand("drain n0")
	n.runCommand("add --archive")
	n.runCommand("drain n1")
	load.finishLoad()
	status := n.getStatus("n5")
	require.True(t, status.Archive)
	require.EqualValues(t, 1, status.HistoryFromHeight)
	n.auditResults()
}
