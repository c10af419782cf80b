package e2e

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/operator/ledgerclient"
)

// generateKeyFile returns the path of a new secret key, and its public key.
func (n *testNetwork) generateKeyFile(name string) (path, publicKey string) {
	path = filepath.Join(filepath.Dir(n.directory), name)
	return path, decodeOutput[map[string]string](n.runCommand("keys generate %s", path))["public_key"]
}

// Each opening is sent to every node, while one is killed. A node that then joins from a snapshot must repeat the answers.
func TestOpeningsHappenOnceWhileANodeIsKilled(t *testing.T) {
	const openingCount, amount = 120, 10
	n := startNetwork(t, 4, shortSchedule, fmt.Sprint("--max-opened-accounts ", openingCount-1))
	exported := decodeOutput[map[string][]struct{ Seed string }](n.runCommand("keys export 1"))
	openerKey, err := client.ParseKey(exported["keys"][0].Seed)
	require.NoError(t, err)
	signer, err := client.NewSigner(n.getStatus("n0").GenesisHash)
	require.NoError(t, err)
	var endpoints []client.Endpoint
	for _, node := range n.listNodes() {
		endpoints = append(endpoints, client.Endpoint{Name: node.Name, URL: node.APIURL})
	}
	pool, err := client.NewPool(endpoints, client.PoolOptions{})
	require.NoError(t, err)
	defer pool.Close()

	var clients errgroup.Group
	var kill *command
	openings, results := make([]client.Transfer, openingCount), make([][2]client.Answer, openingCount)
	for index := range openings {
		if time.Sleep(10 * time.Millisecond); index == openingCount/3 {
			kill = n.startCommand("fault kill %s", n.getStatus("n0").Proposer)
		}
		_, key, _ := ed25519.GenerateKey(nil)
		openings[index] = signer.Sign(openerKey, client.NewOpening(1, client.GetPublicKey(key), amount, uint64(index)))
		for attempt := range results[index] {
			clients.Go(func() (err error) {
				answer := &results[index][attempt]
				if *answer, err = pool.SubmitAndWait(n.ctx, openings[index]); err != nil || answer.Account == 0 {
					return err
				}
				spent, err := pool.SubmitAndWait(n.ctx, signer.Sign(key, client.Payment{From: answer.Account, To: 2, Amount: amount}))
				if err == nil && (spent.Status != client.StatusAccepted || spent.Height < answer.KeyHeight) {
					return fmt.Errorf("the first transfer of account %d is %+v, expected it at height %d or above", answer.Account, spent.Result, answer.KeyHeight)
				}
				return err
			})
		}
	}
	require.NoError(t, clients.Wait())
	kill.expectExit(0)
	n.runCommand("up")
	n.runCommand("add")

	var indexes []uint32
	for index, answers := range results {
		repeated := n.submitUntilFinal("n4", openings[index])[0]
		for _, answer := range answers {
			require.Equal(t, []any{repeated.Status, repeated.Height, repeated.Account}, []any{answer.Status, answer.Height, answer.Account})
		}
		if indexes = append(indexes, repeated.Account); repeated.Account == 0 {
			require.Equal(t, client.ReasonAccountLimit, repeated.Reason)
		}
	}
	slices.Sort(indexes)
	require.Equal(t, []uint32{0, accountCount, accountCount + openingCount - 2}, []uint32{indexes[0], indexes[1], indexes[openingCount-1]})
	require.Len(t, slices.Compact(indexes), openingCount)
	n.expectBalance("n4", 2, pool.GetTracker().GetPosition().Height, openingBalance+(openingCount-1)*amount)
	checkAudit(n.startCommand("audit"), "P2")
}

func TestCommandsUseKeysThatTheDirectoryNeverHad(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	bankPath, bankKey := n.generateKeyFile("bank.key")
	firstPath, firstKey := n.generateKeyFile("first.key")
	secondPath, secondKey := n.generateKeyFile("second.key")
	balancesPath := filepath.Join(t.TempDir(), "balances.csv")
	require.NoError(t, os.WriteFile(balancesPath, []byte("balance,public_key\n900,"+bankKey+"\n"+strings.Repeat("1000,\n", 9)), 0o600))
	n.runCommand("up --nodes 3 --balances %s %s", balancesPath, shortSchedule)

	n.startCommand("account open --from 0 --public-key %s", firstKey).expectExit(2, "--key-file")
	for range 2 {
		opened := decodeOutput[ledgerclient.Receipt](n.runCommand("account open --from 0 --public-key %s --amount 500 --key-file %s", firstKey, bankPath))
		require.EqualValues(t, 10, opened.Account)
		n.runCommand("account set-key 10 --public-key %s --key-file %s", secondKey, firstPath)
	}
	n.startCommand("transfer --from 10 --to 0 --amount 1 --key-file %s", firstPath).expectExit(1, client.CodeKeyReplaced)
	n.runCommand("account set-key 1 --public-key %s", secondKey)
	n.startCommand("keys export 1").expectExit(1, "does not hold its key")
	n.runCommand("replay --rate 200 --duration 1s")

	n.runCommand("fault wipe n0 n2")
	n.runCommand("recover --yes")
	backupPath, restored := filepath.Join(t.TempDir(), "backup"), newNetwork(t)
	n.runCommand("backup %s", backupPath)
	restored.runCommand("restore %s --nodes 1", backupPath)
	restored.runCommand("transfer --from 10 --to 0 --amount 1 --key-file %s", secondPath)
	statement := decodeOutput[client.StatementPage](restored.runCommand("statement 10"))
	require.Len(t, statement.Transfers, 3)
	require.Equal(t, []string{client.KindOpenAccount, client.KindSetKey, ""}, []string{statement.Transfers[0].Kind, statement.Transfers[1].Kind, statement.Transfers[2].Kind})
	restored.runCommand("ledger export %s", balancesPath)
	exported, err := os.ReadFile(balancesPath)
	require.NoError(t, err)
	for _, row := range []string{"0,401,,," + bankKey, "1,1000,,," + secondKey, "10,499,,," + secondKey} {
		require.Contains(t, string(exported), "\n"+row+"\n")
	}
	checkAudit(restored.startCommand("audit"), "P2")
}

// One index has a different owner on the original chain and on each of two restores of one backup.
func TestTransferDoesNotPayTheNextOwnerOfADroppedIndex(t *testing.T) {
	t.Parallel()
	const index, amount = 10, 5
	networks, backupPath := []*testNetwork{newNetwork(t), newNetwork(t), newNetwork(t)}, filepath.Join(t.TempDir(), "backup")
	networks[0].runCommand("up --nodes 1 --accounts %d %s", index, shortSchedule)
	networks[0].runCommand("backup %s", backupPath)
	var keys []string
	for _, n := range networks {
		if n != networks[0] {
			n.runCommand("restore %s --nodes 1", backupPath)
		}
		_, key := n.generateKeyFile("customer.key")
		require.EqualValues(t, index, decodeOutput[ledgerclient.Receipt](n.runCommand("account open --from 0 --public-key %s", key)).Account)
		keys = append(keys, key)
	}
	senderKey, err := client.ParseKey(decodeOutput[map[string][]struct{ Seed string }](networks[0].runCommand("keys export 3"))["keys"][0].Seed)
	require.NoError(t, err)
	signer, err := client.NewSigner(networks[0].getStatus("n0").GenesisHash)
	require.NoError(t, err)
	tracePath, resultsPath := filepath.Join(t.TempDir(), "trace.csv"), filepath.Join(t.TempDir(), "results.csv")
	writeTrace := func(key string) {
		require.NoError(t, os.WriteFile(tracePath, fmt.Appendf(nil, "from,to,amount,to_key\n2,4,1,\n2,%d,%d,%s\n", index, amount, key), 0o600))
	}

	for ownerIndex, n := range networks {
		node := client.New(n.listNodes()[0].APIURL)
		for _, key := range append(slices.Delete(slices.Clone(keys), ownerIndex, ownerIndex+1), "") {
			payment := client.Payment{From: 3, To: index, Amount: amount}
			if key == "" && ownerIndex == 0 {
				continue // No recovery or restore preceded this opening, so its bare index is valid.
			} else if key == "" {
				n.startCommand("transfer --from 1 --to %d --amount %d", index, amount).expectExit(1, "--to-key")
			} else {
				payment.PublicKey, _ = client.ParsePublicKey(key)
				n.startCommand("transfer --from 1 --to %d --to-key %s --amount %d", index, key, amount).expectExit(1, "another owner")
			}
			_, err := node.Submit(n.ctx, signer.Sign(senderKey, payment), time.Second)
			require.True(t, client.HasCode(err, client.CodeUnknownAccount), "a transfer with the receiver key %q has the error %v", key, err)
			writeTrace(key)
			n.startCommand("replay %s", tracePath).expectExit(1, "nothing was sent", "to_key")
		}
		require.Zero(t, decodeOutput[client.Account](n.runCommand("balance %d", index)).Balance)

		n.runCommand("transfer --from 1 --to %d --to-key %s --amount %d", index, keys[ownerIndex], amount)
		writeTrace(keys[ownerIndex])
		n.runCommand("replay %s --results %s", tracePath, resultsPath)
		n.runCommand("reconcile --results %s", resultsPath)
		require.EqualValues(t, 2*amount, decodeOutput[client.Account](n.runCommand("balance %d", index)).Balance)
		checkAudit(n.startCommand("audit --results %s", resultsPath), "P2")
		require.NoError(t, os.Remove(resultsPath))
	}
}
