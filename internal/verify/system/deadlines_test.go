package system

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/verify/system/machine"
)

// These tests hold the time limits of those with the same subject in package e2e, whose processes may be short of CPU.

// The leaver holds pending transfers, which its clients have sent to other nodes too.
func TestDrainOfALeaverWithAFullDiskEndsInTenSeconds(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		w.resetEpisode(1)
		defer w.exemptFromLatency()()
		w.requireCommand(w.operators[0], "drain", "n1", "n4")
		directories, leaver, remaining := w.listNodeDirectories(), w.findProcess("n3"), w.findProcess("n0")
		target := directories[slices.IndexFunc(directories, func(directory nodeDirectory) bool { return directory.name == "n3" })]
		defer w.disturbMachine(target.machine)()
		defer target.machine.SetDiskFault(target.path, machine.DiskFault{Errno: syscall.ENOSPC, BlockBytes: 4096})()
		if !w.waitUntil(resumeTimeout, func() bool {
			return remaining.node.GetStatus().AcceptedHeight >= leaver.node.GetStatus().AcceptedHeight+8*w.depth
		}) {
			w.fail("the test's own setup", "n3 has not fallen behind")
		}
		w.requireCommand(w.operators[0], "drain", "n2", "n3", "--timeout=10s")
		if !w.waitUntil(settleTimeout, func() bool {
			status := remaining.node.GetStatus()
			return status.RosterSize == 1 && status.Health == client.HealthServing
		}) {
			w.fail("command", "n0 does not serve alone")
		}
	}))
}

func TestNodeServesWithoutInterruptionThroughSnapshotsAndIdleness(t *testing.T) {
	t.Parallel()
	require.Nil(t, runWorld(t, agentSeed, func(w *world) {
		target := w.findProcess("n1")
		requireServingUntil := func(isDone func(client.Status) bool) {
			if !w.waitUntil(resumeTimeout, func() bool {
				if err := w.checkServing(target); err != nil {
					w.fail("command", "%v", err)
				}
				return isDone(target.node.GetStatus())
			}) {
				w.fail("resume", "n1 makes no progress")
			}
		}
		endHeight := target.node.GetStatus().AcceptedHeight + 2*w.snapshotInterval
		requireServingUntil(func(status client.Status) bool { return status.SnapshotHeight >= endHeight })
		w.clients.isIdle.Store(true)
		defer w.clients.isIdle.Store(false)
		endHeight = target.node.GetStatus().AcceptedHeight + 10
		requireServingUntil(func(status client.Status) bool { return status.AcceptedHeight >= endHeight })
	}))
}

// checkServing requires that the command, the API, /readyz and the metrics all report target as serving.
func (w *world) checkServing(target *nodeProcess) error {
	ctx, cancel := context.WithTimeout(w.ctx, readTimeout)
	defer cancel()
	var listed networkStatus
	w.requireCommand(w.operators[0], "status").decodeOutput(&listed)
	isListed := slices.ContainsFunc(listed.Nodes, func(node nodeStatus) bool {
		return node.Name == target.config.Name && node.Health == client.HealthServing
	})
	api := w.clients.connectNode(target)
	status, statusErr := api.GetStatus(ctx)
	_, readyErr := api.CheckReady(ctx)
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, target.getAPIURL()+"/metrics", nil)
	response, err := w.clients.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	metrics, err := io.ReadAll(response.Body)
	hasMetric := err == nil && strings.Contains(string(metrics), `snownet_health{health="serving"} 1`)
	if !isListed || statusErr != nil || status.Health != client.HealthServing || readyErr != nil || !hasMetric {
		return fmt.Errorf("expected %s to serve: the command says %t, the API %q (%s), /readyz %s and the metric %t", target.config.Name, isListed, status.Health, fmt.Sprint(statusErr), fmt.Sprint(readyErr), hasMetric)
	}
	return nil
}
