package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

const batchSize = 1000

// isRetryableRefusal reports whether err is a 429 with a Retry-After header.
func isRetryableRefusal(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.StatusCode == http.StatusTooManyRequests && refusal.RetryAfter > 0
}

// countTaken returns the number of members of a batch that a node did not refuse.
func countTaken(results []client.Result, err error) uint64 {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		results = refusal.Results
	}
	return uint64(len(slices.DeleteFunc(results, func(result client.Result) bool { return result.Status == client.StatusRefused })))
}

func (n *testNetwork) waitForEmptyPools(names string) client.Status {
	n.t.Helper()
	return n.waitForStatus(names, "hold no transfer", func(status client.Status) bool { return status.PendingTransfers == 0 && status.PooledTransfers == 0 })
}

// TestOverloadDoesNotStopTheChain submits as fast as one node answers, without waiting for
// decisions. Slow links and a low depth and query rate limit what the network can sustain.
func TestOverloadDoesNotStopTheChain(t *testing.T) {
	// The test is not parallel, because it takes every core that it can get.
	n := newNetwork(t)
	n.runCommand("up --nodes 3 --accounts %d --sites 3 --site-rtt 200ms --depth 4 --query-rate 40", accountCount)
	wallet := n.openWallet()
	var nextNonce, takenCount, refusalCount atomic.Uint64
	var isDone atomic.Bool
	var group sync.WaitGroup
	stopSenders := func() {
		isDone.Store(true)
		group.Wait()
	}
	defer stopSenders()
	api := n.getClient("n1")
	for range 6 {
		group.Go(func() {
			for !isDone.Load() {
				results, err := api.SubmitBatch(n.ctx, wallet.signBatch(1, nextNonce.Add(batchSize), batchSize), 0)
				if takenCount.Add(countTaken(results, err)); isRetryableRefusal(err) {
					refusalCount.Add(1)
				} else if err != nil {
					t.Errorf("expected a 429 with Retry-After, got %v", err)
					return
				}
			}
		})
	}
	n.waitForStatus("n0", "refuse transfers", func(client.Status) bool { return refusalCount.Load() > 0 })
	n.waitForBlocks("n0", 8)
	stopSenders()
	n.expectBalance("n2", 1, n.waitForEmptyPools("n0 n1 n2").AcceptedHeight+1, openingBalance+takenCount.Load())
}

func TestShuffledNoncesDoNotWait(t *testing.T) {
	n := startNetwork(t, 4)
	transfers := n.openWallet().signBatch(1, 0, 100)
	withheld, others := transfers[0], transfers[1:]
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	ids := make([]string, len(others))
	for index, transfer := range others {
		result, err := n.getClient(fmt.Sprint("n", index%4)).Submit(n.ctx, transfer, 0)
		require.NoError(t, err)
		ids[index] = result.ID
	}
	for index, id := range ids {
		if result := n.waitForResult(fmt.Sprint("n", index%4), id); result.Status != client.StatusAccepted {
			t.Errorf("expected nonce %d to be accepted, got %+v", others[index].Nonce, result)
		}
	}
	n.expectBalance("n3", 1, n.submitUntilFinal("n0", withheld)[0].Height, openingBalance+100)
}

func TestFullPoolRefusesAndFreesLosers(t *testing.T) {
	const maxMemoryBytes, maxBatchCount = 512 << 20, 1000
	n := startNetwork(t, 2)
	wallet := n.openWallet()
	n.runCommand("fault partition n1")
	n.waitForHealth("n0 n1", client.HealthStalled)
	rivals := wallet.signBatch(2, 0, batchSize)
	_, err := n.getClient("n1").SubmitBatch(n.ctx, rivals, 0)
	require.NoError(t, err)
	var takenCount uint64
	for batch := uint64(0); err == nil && batch < maxBatchCount; batch++ {
		var results []client.Result
		results, err = n.getClient("n0").SubmitBatch(n.ctx, wallet.signBatch(1, batch*batchSize, batchSize), 0)
		takenCount += countTaken(results, err)
	}
	if !isRetryableRefusal(err) {
		t.Fatalf("expected a 429 with Retry-After after %d pending transfers, got %v", takenCount, err)
	}
	if memoryBytes := n.getStatus("n0").MemoryBytes; memoryBytes > maxMemoryBytes {
		t.Errorf("a node with a full pool uses %d bytes, expected at most %d", memoryBytes, maxMemoryBytes)
	}

	n.runCommand("fault heal")
	height := n.waitForEmptyPools("n0 n1").AcceptedHeight + 1
	originals := n.submitUntilFinal("n1", wallet.signBatch(1, 0, batchSize)...)
	for index, rival := range n.submitUntilFinal("n0", rivals...) {
		if original := originals[index]; original.Status == rival.Status || original.Reason+rival.Reason != client.ReasonNonceConflict {
			t.Fatalf("expected one winner of nonce %d, got %+v and %+v", index, original, rival)
		}
	}
	n.expectBalance("n0", 0, height, openingBalance-takenCount)
}

func TestResubmissionKeepsItsOutcome(t *testing.T) {
	n := startNetwork(t, 3)
	wallet := n.openWallet()
	transfers := []client.Transfer{wallet.signTransfer(0, 1, 5, 0), wallet.signTransfer(0, 2, 5, 0), wallet.signTransfer(1, 0, 2*openingBalance, 0)}
	var expected []client.Result
	for index, reason := range []string{"", client.ReasonNonceConflict, client.ReasonInsufficientFunds} {
		if expected = append(expected, n.submitUntilFinal("n0", transfers[index])...); expected[index].Reason != reason {
			t.Fatalf("expected transfer %d to have the reason %q, got %+v", index, reason, expected[index])
		}
	}
	// With these funds, executing the overdraft again would accept it.
	n.runCommand("transfer --from 3 --to 1 --amount %d", openingBalance)
	for _, commands := range [][]string{nil, {"restart --all --force"}, {"fault kill --all", "up"}} {
		for _, line := range commands {
			n.runCommand("%s", line)
		}
		for name := range strings.FieldsSeq(formatNames(0, 3)) {
			// Each is first sent alone, so that no retry of another transfer repeats the loser.
			var results []client.Result
			for _, transfer := range transfers {
				results = append(results, n.submitUntilFinal(name, transfer)...)
			}
			for index, result := range append(results, n.submitUntilFinal(name, transfers...)...) {
				expectedResult := expected[index%len(transfers)]
				// No block records a conflict's loser, so a process knows it exactly if it has answered it before.
				expectedResult.AlreadyKnown = expectedResult.WinnerID == "" || index >= len(transfers) || name == "n0" && commands == nil
				if result.AcceptedHeight, result.Position = expectedResult.AcceptedHeight, expectedResult.Position; result != expectedResult {
					t.Errorf("after %q, answer %d of %s is %+v, expected %+v", commands, index, name, result, expectedResult)
				}
			}
		}
	}
	// Here the batch is the first request that each restarted node gets.
	for _, commands := range [][]string{{"restart --all --force"}, {"fault kill --all", "up"}} {
		for _, line := range commands {
			n.runCommand("%s", line)
		}
		for name := range strings.FieldsSeq(formatNames(0, 3)) {
			results, err := n.getClient(name).SubmitBatch(n.ctx, transfers, 2*time.Second)
			isRetried := err != nil || slices.ContainsFunc(results, func(result client.Result) bool { return !result.IsFinal() })
			if isRetried {
				t.Logf("after %q, the first batch at %s is retried: %+v, %v", commands, name, results, err)
				results = n.submitUntilFinal(name, transfers...)
			}
			for index, result := range results {
				expectedResult := expected[index]
				expectedResult.AlreadyKnown = expectedResult.WinnerID == "" || isRetried && result.AlreadyKnown // A retry of the batch repeats the loser.
				if result.AcceptedHeight, result.Position = expectedResult.AcceptedHeight, expectedResult.Position; result != expectedResult {
					t.Errorf("after %q, %s answers %+v, expected %+v", commands, name, result, expectedResult)
				}
			}
		}
	}
	n.expectBalance("n2", 0, n.waitForBlocks("n2", 1).AcceptedHeight, openingBalance-5)
}

func TestRepeatedTransferIsPendingUntilAStallEnds(t *testing.T) {
	const transferCommand = "transfer --from 1 --to 2 --amount 1 --nonce 0"
	n := startNetwork(t, 5)
	n.runCommand(transferCommand)
	for name := range strings.FieldsSeq("n2 n3 n4") {
		n.submitUntilFinal(name, n.openWallet().signTransfer(1, 2, 1, 0))
	}
	n.runCommand("fault pause n0 n1")
	n.waitForHealth("n2 n3 n4", client.HealthStalled)
	n.startCommand(transferCommand+" --timeout 5s").expectExit(1, "--nonce 0")
	require.True(t, bool(decodeOutput[client.Account](n.runCommand("balance 2")).Unconfirmed))
	n.runCommand("fault resume n0 n1")
	require.True(t, decodeOutput[client.Result](n.runCommand(transferCommand)).IsFinal())
	require.EqualValues(t, openingBalance+1, decodeOutput[client.Account](n.runCommand("balance 2")).Balance)
}
