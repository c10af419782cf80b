package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/replay"
)

// Day 1 brings the customer dave after the backup, and funds day 2. Account 2 has its holder's key.
func TestRollbackIsFollowedByTheLostDays(t *testing.T) {
	t.Parallel()
	n, backupPath := newNetwork(t), filepath.Join(t.TempDir(), "backup")
	n.runCommand("up --nodes 1 --accounts 10 --balances %s.csv %s", n.writeUserFile("opening", "name,balance\nalice,1000.00\nbob,0.00\n"), shortSchedule)
	_, holderKey := n.generateKeyFile("holder.key")
	n.runCommand("account set-key 2 --public-key %s", holderKey)
	n.runCommand("backup %s", backupPath)
	var manifestPaths []string
	replayDay := func(rows string) (resultsPath string) {
		stem := n.writeUserFile(fmt.Sprint("day", len(manifestPaths)), "from,to,amount\n"+rows)
		n.runCommand("trace import %s.csv", stem)
		summary := decodeOutput[replay.Summary](n.runCommand("replay %s.trace.csv --ordered --results %[1]s.results.csv", stem))
		manifestPaths = append(manifestPaths, summary.ManifestPath)
		return stem + ".results.csv"
	}
	firstPath, secondPath := replayDay("alice,dave,700.00\n"), replayDay("dave,bob,300.00\n")

	n.runCommand("down --delete")
	n.runCommand("restore %s --nodes 1", backupPath)
	require.Contains(t, n.runCommand("explain --results %s", firstPath).stdout.String(), "has dropped this answer")
	n.startCommand("replay --resume %s", manifestPaths[1]).expectExit(1, "first resume the earlier replays")
	for _, path := range manifestPaths {
		n.runCommand("replay --resume %s", path)
	}
	n.runCommand("reconcile --results %s --results %s --results %s --balances %s.csv", firstPath, secondPath, replayDay("alice,eve,1.00\n"),
		n.writeUserFile("closing", "name,balance\nalice,299.00\nbob,300.00\ndave,400.00\neve,1.00\n"))
	require.EqualValues(t, 3, decodeOutput[client.Account](n.runCommand("balance dave")).Index)
}

// The row without a nonce puts alice's next nonce above all that she keeps.
func TestLostDayWithKeptNoncesPrecedesTheNextOne(t *testing.T) {
	t.Parallel()
	n, backupPath := newNetwork(t), filepath.Join(t.TempDir(), "backup")
	n.runCommand("up --nodes 1 --accounts 10 --balances %s.csv %s", n.writeUserFile("opening", "name,balance\nalice,10.00\nbob,0.00\n"), shortSchedule)
	replayDay := func(name, nonce string) (manifestPath string) {
		stem := n.writeUserFile(name, "from,to,amount,nonce\nalice,bob,1.00,"+nonce+"\n")
		n.runCommand("trace import %s.csv", stem)
		return decodeOutput[replay.Summary](n.runCommand("replay %s.trace.csv --keep-nonces", stem)).ManifestPath
	}
	replayDay("day1", "")
	n.runCommand("backup %s", backupPath)
	secondPath, thirdPath := replayDay("day2", "1"), replayDay("day3", "2")
	n.runCommand("down --delete")
	n.runCommand("restore %s --nodes 1", backupPath)
	n.startCommand("replay --resume %s", thirdPath).expectExit(1, "nonce 1 of account 0 is unused")
	n.runCommand("replay --resume %s", secondPath)
	n.runCommand("replay --resume %s", thirdPath)
	require.EqualValues(t, 300, n.getBalance(1))
}

func TestInterruptedKeyReplacementSucceedsOnlyWithItsKeyInForce(t *testing.T) {
	n := startNetwork(t, 1)
	_, key := n.generateKeyFile("new.key")
	readAccount := func() client.Account { return decodeOutput[client.Account](n.runCommand("balance 1")) }
	interrupted := n.startCommand("account set-key 1 --public-key %s", key)
	n.waitUntil(func() error {
		if account := readAccount(); account.NextPublicKey != key && account.PublicKey != key {
			return errors.New("the replacement is not accepted yet")
		}
		return nil
	})
	if interrupted.sendSignal(syscall.SIGINT).waitForExit() != 0 {
		n.runCommand("account set-key 1 --public-key %s", key)
	}
	require.Equal(t, key, readAccount().PublicKey)
}
