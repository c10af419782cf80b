package e2e

import (
	"bytes"
	"crypto/ed25519"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// The indexes of some columns of a results file, and the number of its required columns.
const (
	statusColumn        = 1
	heightColumn        = 2
	idColumn            = 4
	amountColumn        = 7
	requiredColumnCount = 11
)

// replaySummary is the output of `replay --json`.
type replaySummary struct {
	Submitted, Accepted, Rejected, Pending uint64
	ViolationCount                         uint64 `json:"violation_count"`
}

func (n *testNetwork) getResultsPath() string {
	return filepath.Join(filepath.Dir(n.directory), "results.csv")
}

// runReplay replays generated load, with double-spends, and checks that every transfer is answered.
func (n *testNetwork) runReplay(rate int, duration string) replaySummary {
	n.t.Helper()
	summary := decodeOutput[replaySummary](n.runCommand("replay --rate %d --duration %s --seed 1 --drain-timeout 2m --results %s", rate, duration, n.getResultsPath()))
	if summary.Accepted == 0 || summary.Rejected == 0 || summary.Accepted+summary.Rejected != summary.Submitted {
		n.t.Fatalf("expected every transfer to be answered, and some to be rejected, got %+v", summary)
	}
	return summary
}

// backgroundLoad is a replay that runs until finishLoad.
type backgroundLoad struct {
	network *testNetwork
	replay  *command
}

// startLoad starts a light replay, and returns once n0 has accepted one of its transfers.
func (n *testNetwork) startLoad() backgroundLoad {
	n.t.Helper()
	height := n.getStatus("n0").AcceptedHeight
	load := backgroundLoad{n, n.startCommand("replay --rate 100 --duration %s --seed 1 --drain-timeout 1m --results %s", commandTimeout, n.getResultsPath())}
	n.waitUntil(func() error {
		for {
			block, err := n.getClient("n0").GetBlock(n.ctx, height+1)
			if err != nil {
				return fmt.Errorf("no transfer was accepted: %w: %s", err, load.replay.formatOutput())
			}
			if height++; slices.ContainsFunc(block.Transfers, func(transfer client.BlockTransfer) bool { return transfer.Amount > 0 }) {
				return nil
			}
		}
	})
	return load
}

// finishLoad interrupts the replay, and checks that no answer was wrong and that every transfer is decided.
func (l backgroundLoad) finishLoad() {
	l.network.t.Helper()
	n := l.network
	if summary := decodeOutput[replaySummary](l.replay.sendSignal(syscall.SIGINT)); summary.Accepted == 0 || summary.ViolationCount > 0 {
		n.t.Fatalf("expected accepted transfers and no wrong answer: %s", l.replay.formatOutput())
	}
	// An interrupted replay waits only briefly, so its last transfers may be decided after it exits.
	nodes := slices.DeleteFunc(n.listNodes(), func(node nodeStatus) bool { return node.PID == 0 || node.Detail.Name == "" })
	for _, record := range n.readResults() {
		if record[statusColumn] == client.StatusPending {
			n.waitForResult(nodes[0].Name, record[idColumn])
		}
	}
}

// readResults returns the header and the rows of the last replay's results.
func (n *testNetwork) readResults() [][]string {
	n.t.Helper()
	data, err := os.ReadFile(n.getResultsPath())
	require.NoError(n.t, err)
	records, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
	require.NoError(n.t, err)
	return records
}

// wallet signs transfers with exported keys, as a user's own client does.
type wallet struct {
	*client.Signer
	keys []ed25519.PrivateKey
}

// openWallet exports the keys of accounts 0 and 1.
func (n *testNetwork) openWallet() wallet {
	n.t.Helper()
	signer, err := client.NewSigner(n.getStatus("n0").GenesisHash)
	require.NoError(n.t, err)
	opened := wallet{Signer: signer}
	for _, exported := range decodeOutput[struct{ Keys []struct{ Seed string } }](n.runCommand("keys export 0 1")).Keys {
		key, err := client.ParseKey(exported.Seed)
		require.NoError(n.t, err)
		opened.keys = append(opened.keys, key)
	}
	return opened
}

func (w wallet) signTransfer(from, to uint32, amount, nonce uint64) client.Transfer {
	return w.Sign(w.keys[from], client.Payment{From: from, To: to, Amount: amount, Nonce: nonce})
}

// signBatch returns transfers of amount 1 from account 0 to account to, with consecutive nonces.
func (w wallet) signBatch(to uint32, firstNonce uint64, count int) []client.Transfer {
	transfers := make([]client.Transfer, count)
	for index := range transfers {
		transfers[index] = w.signTransfer(0, to, 1, firstNonce+uint64(index))
	}
	return transfers
}

// submitUntilFinal submits transfers to one node until each has a final answer.
func (n *testNetwork) submitUntilFinal(name string, transfers ...client.Transfer) (results []client.Result) {
	n.t.Helper()
	n.waitUntil(func() (err error) {
		results, err = n.getClient(name).SubmitBatch(n.ctx, transfers, 2*time.Second)
		if index := slices.IndexFunc(results, func(result client.Result) bool { return !result.IsFinal() }); index >= 0 {
			err = fmt.Errorf("%s answers %+v", name, results[index])
		}
		return err
	})
	return results
}

// waitForResult polls one node, without resubmitting, until a transfer has a final answer.
func (n *testNetwork) waitForResult(name, id string) (result client.Result) {
	n.t.Helper()
	n.waitUntil(func() (err error) {
		if result, err = n.getClient(name).GetTransfer(n.ctx, id); err == nil && !result.IsFinal() {
			err = fmt.Errorf("%s answers %+v", name, result)
		}
		return err
	})
	return result
}

// expectPending submits a transfer to a node without a quorum, and checks that it is not decided within wait.
func (n *testNetwork) expectPending(name string, transfer client.Transfer, wait time.Duration) client.Result {
	n.t.Helper()
	result, err := n.getClient(name).Submit(n.ctx, transfer, wait)
	if err != nil || result.Status != client.StatusPending {
		n.t.Fatalf("expected %s to answer pending, got %+v, %v", name, result, err)
	}
	return result
}

// expectBalance checks an account's balance at minHeight or later.
func (n *testNetwork) expectBalance(name string, index uint32, minHeight, expected uint64) {
	n.t.Helper()
	var account client.Account
	n.waitUntil(func() (err error) {
		account, err = n.getClient(name).WithMinHeight(minHeight).GetAccount(n.ctx, index)
		return err
	})
	if account.Balance != expected {
		n.t.Errorf("%s reports a balance of %d for account %d, expected %d", name, account.Balance, index, expected)
	}
}
