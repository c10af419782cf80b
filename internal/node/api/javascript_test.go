package api_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
)

func TestJavaScriptExample(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("Node.js is not installed")
	}
	network, node, _ := startNode(t)
	equal := chain.Transfer{Payment: chain.Payment{From: 1, To: 2, Amount: 7}}
	node.Submit([]api.Submission{{Transfer: equal}})
	// Blocks begin once the first run has chosen that transfer's nonce, and its wait has ended.
	node.SetHook(apitest.AfterDescribePending, func() { network.AcceptBlocksEvery(20 * time.Millisecond) })
	for _, test := range []struct {
		amount, expected string
		exitCode         int
	}{{"7", "nothing was paid", 1}, {"10", "including this one", 0}, {"18446744073709551615", "rejected: insufficient_funds", 1}} {
		command := exec.CommandContext(t.Context(), "node", "../../../examples/javascript/pay.mjs", node.URL, "1", "2", test.amount)
		command.Env = append(os.Environ(), fmt.Sprintf("SNOWNET_SEED=%x", network.GetKey(1).Seed()))
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != test.exitCode || !strings.Contains(string(output), test.expected) {
			t.Errorf("amount %s: %v, output %q; expected exit code %d and %q", test.amount, err, output, test.exitCode, test.expected)
		}
	}
}
