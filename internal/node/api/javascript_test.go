package api_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestJavaScriptExample(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("Node.js is not installed")
	}
	network, node, _ := startNode(t)
	network.AcceptBlocksEvery(20 * time.Millisecond)
	for _, test := range []struct {
		amount, expected string
		exitCode         int
	}{{"10", "including this one", 0}, {"18446744073709551615", "rejected: insufficient_funds", 1}} {
		command := exec.CommandContext(t.Context(), "node", "../../../examples/javascript/pay.mjs", node.URL, "1", "2", test.amount)
		command.Env = append(os.Environ(), fmt.Sprintf("SNOWNET_SEED=%x", network.GetKey(1).Seed()))
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != test.exitCode || !strings.Contains(string(output), test.expected) {
			t.Errorf("amount %s: %v, output %q; expected exit code %d and %q", test.amount, err, output, test.exitCode, test.expected)
		}
	}
}
