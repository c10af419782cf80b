package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestLinkFaultsDegradeANodeUntilHealed(t *testing.T) {
	n := startNetwork(t, 4, "--sites 2")
	wallet := n.openWallet()
	for command, expected := range map[string]string{
		"fault slow n3": "needs a delay", "fault slow n3 --loss 10": "from 0 to 1",
		"fault partition n3 --from n9": "no node or site n9", "fault partition n3 --one-way up": "inbound or outbound",
	} {
		n.startCommand("%s", command).expectExit(2, expected)
	}

	n.runCommand("fault partition n3 --one-way inbound")
	n.waitForHealth("n3", client.HealthStalled)
	require.Contains(t, n.runCommand("status").stdout.String(), "receives nothing from the other nodes")
	n.submitUntilFinal("n0", wallet.signTransfer(1, 2, 10, 0))
	n.runCommand("fault heal")
	n.waitForVoters("n3")

	// The fault outlasts a restart, and the node works through it.
	n.runCommand("fault slow n3 --delay 20ms --loss 0.05 --rate 20")
	n.runCommand("fault kill n3 --for 1ms")
	n.waitForStatus("n3", "lose datagrams and serve", func(status client.Status) bool {
		return status.Counters["p2p_link_fault_drops"] > 0 && status.Health == client.HealthServing
	})
	n.submitUntilFinal("n3", wallet.signTransfer(1, 2, 10, 1))
	n.runCommand("fault heal n3")
	checkAudit(n.startCommand("audit"), "P2")
}
