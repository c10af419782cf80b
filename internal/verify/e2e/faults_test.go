package e2e

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rowena.example/snownet/client"
)

func TestPausedFifthLeavesRestServing(t *testing.T) {
	n := startNetwork(t, 5)
	load := n.startLoad()
	paused := n.waitForStatus("n0", "name a proposer", func(status client.Status) bool { return status.Proposer != "" }).Proposer
	n.runCommand("fault pause %s", paused)
	others := strings.Fields(strings.Replace(formatNames(0, 5), paused, "", 1))
	n.waitForBlocks(others[0], 20)
	n.waitUntil(func() error {
		for _, node := range n.listNodes() {
			if (node.Health == client.HealthServing) != slices.Contains(others, node.Name) {
				return fmt.Errorf("with %s paused, %s is %s: %s", paused, node.Name, node.Health, node.Reason)
			}
		}
		return nil
	})
	load.finishLoad()
	n.runCommand("fault resume %s", paused)
	n.waitForVoters(paused)
	n.auditResults()
}

func TestHalvesAcceptNothingAndHeal(t *testing.T) {
	n := startNetwork(t, 6)
	wallet, audit, load := n.openWallet(), n.startFollowing(), n.startLoad()
	n.runCommand("fault partition n3 n4 n5")
	n.waitForHealth(formatNames(0, 6), client.HealthStalled)
	const unusedNonce = 1 << 20
	first := n.expectPending("n0", wallet.signTransfer(0, 1, 0, unusedNonce), time.Second)
	second := n.expectPending("n5", wallet.signTransfer(0, 2, 0, unusedNonce), 2*time.Second)

	n.runCommand("fault heal")
	n.waitForStatus(formatNames(0, 6), "sample all peers", func(status client.Status) bool { return status.LiveCount == 6 })
	first, second = n.waitForResult("n0", first.ID), n.waitForResult("n5", second.ID)
	if first.Status == second.Status || first.Height != second.Height {
		t.Errorf("expected one winner of the nonce, got %+v and %+v", first, second)
	}
	load.finishLoad()
	checkAudit(audit.sendSignal(syscall.SIGTERM), "P1 P2 P4 P5")
}

func TestStallBeyondEveryTimeoutEnds(t *testing.T) {
	const evictionTimeout = 3 * time.Second
	n := startNetwork(t, 4, "--eviction-timeout", evictionTimeout.String())
	wallet, load := n.openWallet(), n.startLoad()
	startedAt := n.getStatus("n3").StartedAtUnixMs
	n.runCommand("fault pause n2 n3")
	n.waitForHealth("n0 n1", client.HealthStalled)
	pending := n.expectPending("n0", wallet.signTransfer(0, 1, 0, 1<<20), 2*evictionTimeout)

	n.runCommand("fault resume n2 n3")
	if result := n.waitForResult("n0", pending.ID); result.Status != client.StatusAccepted {
		t.Errorf("expected the pending transfer to be accepted, got %+v", result)
	}
	if status := n.waitForVoters(formatNames(0, 4)); status.StartedAtUnixMs != startedAt {
		t.Error("n3 resumed only after a restart")
	}
	load.finishLoad()
	n.auditResults()
}

func TestStaleNodeIsNotReady(t *testing.T) {
	n := startNetwork(t, 5)
	wallet, audit, load := n.openWallet(), n.startFollowing(), n.startLoad()
	n.runCommand("fault partition n4")
	if status := n.waitForHealth("n4", client.HealthStalled); status.Reason == "" {
		t.Error("the isolated node gives no reason")
	}
	n.waitUntil(func() error { return n.compareVerdicts("n4", client.HealthStalled) })
	n.runCommand("fault kill n4")
	acknowledged := n.submitUntilFinal("n0", wallet.signTransfer(0, 1, 0, 1<<20))[0]

	n.runCommand("fault start n4")
	for range 20 {
		if account, err := n.getClient("n4").GetAccount(n.ctx, 0); !client.HasCode(err, client.CodeUnavailable) {
			t.Fatalf("expected a restarted node that is cut off to refuse reads, got %+v, %v", account, err)
		}
		time.Sleep(pollInterval)
	}
	n.runCommand("fault heal")
	var first client.Account
	n.waitUntil(func() (err error) {
		first, err = n.getClient("n4").GetAccount(n.ctx, 0)
		return err
	})
	if first.AcceptedHeight < acknowledged.Height {
		t.Errorf("the first read is at height %d, below the acknowledged height %d", first.AcceptedHeight, acknowledged.Height)
	}
	load.finishLoad()
	checkAudit(audit.sendSignal(syscall.SIGINT), "P1 P2 P4 P5")
}

// compareVerdicts checks that the command line, /v1/status, /readyz and /metrics all report health.
func (n *testNetwork) compareVerdicts(name, health string) error {
	node := n.findNode(name)
	_, readyError := n.getClient(name).CheckReady(n.ctx)
	response, err := http.Get(node.APIURL + "/metrics")
	if err != nil {
		return err
	}
	metrics, err := io.ReadAll(response.Body)
	if err = cmp.Or(err, response.Body.Close()); err != nil {
		return err
	}
	hasMetric := strings.Contains(string(metrics), fmt.Sprintf("snownet_health{health=%q} 1", health))
	if status := n.getStatus(name); node.Health != health || status.Health != health || !hasMetric || (readyError == nil) != (health == client.HealthServing) {
		return fmt.Errorf("expected %s to be %s: the command says %s (%s), the API %s (%s), the metric %t and /readyz %q",
			name, health, node.Health, node.Reason, status.Health, status.Reason, hasMetric, fmt.Sprint(readyError))
	}
	return nil
}

// A node whose peers get no processor time for 300 ms correctly reports lagging. So package system requires that it never does.
func TestOneVerdictThroughSnapshotsAndIdleness(t *testing.T) {
	n := startNetwork(t, 3, shortSchedule)
	waitUntilServing := func(isDone func(client.Status) bool) {
		n.waitForStatus("n0", "make progress", isDone)
		n.waitUntil(func() error { return n.compareVerdicts("n1", client.HealthServing) })
	}
	load := n.startLoad()
	waitUntilServing(func(status client.Status) bool { return status.SnapshotHeight >= 48 })
	load.finishLoad()
	idleHeight := n.getStatus("n0").AcceptedHeight + 4
	waitUntilServing(func(status client.Status) bool { return status.AcceptedHeight >= idleHeight })

	n.runCommand("fault kill n0 n2")
	n.waitUntil(func() error { return n.compareVerdicts("n1", client.HealthStalled) })
}
