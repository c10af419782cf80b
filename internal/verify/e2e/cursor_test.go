package e2e

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// Each replacement keeps reference 1, drops reference 2, and accepts the next reference at the heights that the cursor has passed.
func TestStatementResumesOnTheChainOfARecoveryAndOfARestore(t *testing.T) {
	n, backupPath := startNetwork(t, 3, shortSchedule, "--archive 3"), filepath.Join(t.TempDir(), "backup")
	pay := func(reference int) client.Result {
		return decodeOutput[client.Result](n.runCommand("transfer --from 1 --to 2 --amount 1 --reference %d", reference))
	}
	checkResumption := func(cursor string, reference int) {
		paid := pay(reference)
		_, err := client.New(n.listNodes()[0].APIURL).GetStatement(n.ctx, 2, cursor, 0)
		require.ErrorIs(t, err, client.ErrChainReplaced)
		advice := regexp.MustCompile(`--after (\S+)`).FindStringSubmatch(n.startCommand("statement 2 --after %s", cursor).expectExit(1, "--after").stderr.String())
		resumed := decodeOutput[client.StatementPage](n.runCommand("statement 2 --after %s", advice[1]))
		require.Len(t, resumed.Transfers, 1)
		require.Equal(t, paid.ID, resumed.Transfers[0].ID)
	}
	readCursor := func() string {
		pay(2)
		return decodeOutput[client.StatementPage](n.runCommand("statement 2")).NextCursor
	}
	n.waitForResult("n2", pay(1).ID)
	n.runCommand("backup %s", backupPath)

	n.runCommand("fault kill n2")
	n.waitForBlocks("n0", 2)
	cursor := readCursor()
	n.runCommand("fault wipe n0 n1")
	n.runCommand("recover --yes")
	n.waitForVoters(formatNames(0, 3))
	checkResumption(cursor, 3)

	n.runCommand("down --delete")
	n.runCommand("restore %s --nodes 3", backupPath)
	checkResumption(cursor, 4)
}
