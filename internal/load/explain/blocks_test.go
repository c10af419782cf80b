package explain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

func TestSlowRelayIsChargedForEveryValidatorBehindIt(t *testing.T) {
	newNode := func(name, site string, verifiedMs float64, arrivals ...client.BlockArrival) NodeTraces {
		return NodeTraces{name, site, "host-" + name, []client.BlockTrace{{Height: 7, Proposer: "n0", Arrivals: arrivals, VerifiedMs: verifiedMs, LockedMs: verifiedMs + 1}}}
	}
	report := summarizeTraces([]NodeTraces{
		newNode("n0", "a", 2),
		newNode("n1", "b", 60, client.BlockArrival{From: "n0", ForwardedMs: 2, ReceivedMs: 57}, client.BlockArrival{Tree: 1, From: "n0", ForwardedMs: 3, ReceivedMs: 28}),
		newNode("n2", "b", 135, client.BlockArrival{From: "n1", ForwardedMs: 58, ReceivedMs: 59}, client.BlockArrival{Tree: 1, From: "n1", ForwardedMs: 128, ReceivedMs: 130}),
		newNode("n3", "b", 140, client.BlockArrival{Tree: 1, From: "n2", ForwardedMs: 131, ReceivedMs: 134}),
	})
	require.Equal(t, []PathStep{
		{Forwarding, "n0", "host-n0", 3}, {Distance, "n1", "host-n1", 25}, {Receiving, "n1", "host-n1", 0}, {Forwarding, "n1", "host-n1", 100},
		{Receiving, "n2", "host-n2", 2}, {Forwarding, "n2", "host-n2", 1}, {Receiving, "n3", "host-n3", 3}, {Verifying, "n3", "host-n3", 6}, {Syncing, "n3", "host-n3", 1},
	}, report.Blocks[0].Path)
	require.Equal(t, Spread{130, 134, 134}, report.Blocks[0].ReceivedMs)
	require.Equal(t, "host-n1", report.Hosts[0].Host)
	require.InDelta(t, 50, report.Hosts[0].MsByActivity[Forwarding], 0)
	require.Contains(t, report.Format(), "100 ms forward, n1 on host-n1")
}
