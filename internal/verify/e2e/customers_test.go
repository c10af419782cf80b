package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/explain"
	"rowena.example/snownet/internal/load/reconcile"
)

// writeUserFile writes a file beside the network's directory, and returns its path without ".csv".
func (n *testNetwork) writeUserFile(name, contents string) string {
	stem := filepath.Join(filepath.Dir(n.directory), name)
	require.NoError(n.t, os.WriteFile(stem+".csv", []byte(contents), 0o600))
	return stem
}

func TestDailyExportsReplayInOrderAndReconcile(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.runCommand("up --nodes 3 --accounts 10 --balances %s.csv", n.writeUserFile("opening", "name,balance\nMüller,100.50\n=Bob,0\n"))
	var resultsFlags string
	for day, rows := range []string{
		"P1,Müller,=Bob,100.00\nP2,=Bob,Müller,60.00\nP3,Müller,=Bob,60.50\n",
		"P4,Carol,Müller,1.00\nP5,=Bob,Carol,30.00\nP6,Carol,Dave,29.99\n", // P4 has no funds in the export's order either.
	} {
		stem := n.writeUserFile(fmt.Sprint("day", day), "ID,Payer,Payee,Amount\n"+rows)
		n.runCommand("trace import %s.csv", stem)
		n.runCommand("replay %s.trace.csv --ordered --results %[1]s.results.csv", stem)
		resultsFlags += fmt.Sprintf(" --results %s.results.csv", stem)
	}
	require.Contains(t, n.runCommand("balance Dave").stdout.String(), `"decimal_balance": "29.99"`)
	closing := n.writeUserFile("closing", "name,balance\nMüller,0\n=Bob,70.50\nCarol,0.01\n")
	report := decodeOutput[reconcile.Report](n.runCommand("reconcile %s --balances %s.csv", resultsFlags, closing))
	require.Equal(t, "6 rows, 4 accounts", fmt.Sprintf("%d rows, %d accounts", report.RowCount, report.AccountCount))

	n.runCommand("transfer --from Dave --to Carol --amount 1")
	planted := decodeOutput[reconcile.Report](n.startCommand("reconcile %s", resultsFlags).expectExit(1))
	require.Len(t, planted.Differences, 2)
	require.Contains(t, planted.Differences[1].String(), `("Dave"): expected the balance 2999, but the chain has 2998; transfers that are in no results file: 1`)
	n.runCommand("reconcile %s --height %d", resultsFlags, report.Height)

	lastResults := strings.Fields(resultsFlags)[3]
	contents, err := os.ReadFile(lastResults)
	require.NoError(t, err)
	edited := n.writeUserFile("edited", strings.Replace(string(contents), ",2999,", ",2998,", 1))
	planted = decodeOutput[reconcile.Report](n.startCommand("reconcile --results %s.csv --height %d", edited, report.Height).expectExit(1))
	require.Contains(t, planted.Differences[0].String(), `row 2 (payment "P6", "Carol" to "Dave"): expected accepted, but on the chain it is absent`)

	for flags, expected := range map[string]string{
		fmt.Sprint("--height ", report.Height): "1,7050,'=Bob,70.50\n2,1,Carol,0.01\n",
		"--transfers":                          ",rejected,insufficient_funds,Carol,Müller,1.00,9",
	} {
		n.runCommand("ledger export %s.csv %s", closing, flags)
		exported, err := os.ReadFile(closing + ".csv")
		require.NoError(t, err)
		require.Contains(t, string(exported), expected)
	}
	explanation := decodeOutput[explain.Explanation](n.runCommand("explain P6 --results %s", lastResults))
	require.Equal(t, explain.StageHeld, explanation.Stages[0].Name)
	byID := decodeOutput[explain.Explanation](n.runCommand("explain %s", explanation.ID))
	require.Equal(t, explanation.Block, byID.Block)
	require.Contains(t, []string{"n0", "n1", "n2"}, byID.Block.Proposer)
	require.InDelta(t, explanation.AnsweredUnixMs, byID.Block.TimeUnixMs, float64(waitTimeout.Milliseconds()))
	require.Equal(t, client.StatusAccepted, string(byID.Status))
}

func TestNewCustomerGetsNoAccountThatATransferHasFunded(t *testing.T) {
	t.Parallel()
	n, directory := newNetwork(t), t.TempDir()
	balancesPath, exportPath := filepath.Join(directory, "opening.csv"), filepath.Join(directory, "day.csv")
	require.NoError(t, os.WriteFile(balancesPath, []byte("name,balance\nAlice,100.00\nBob,50.00\n"), 0o600))
	require.NoError(t, os.WriteFile(exportPath, []byte("from,to,amount\nAlice,Carol,2.00\n"), 0o600))
	n.runCommand("up --nodes 1 --accounts 10 --balances %s", balancesPath)
	n.runCommand("transfer --from 1 --to 2 --amount 250")
	n.runCommand("trace import %s", exportPath)
	n.runCommand("transfer --from Alice --to Carol --amount 7")
	require.EqualValues(t, []uint64{250, 7}, []uint64{n.getBalance(2), n.getBalance(3)})
}
