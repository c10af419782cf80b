package cluster

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/host/hosttest"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

func listRuleRequestHolders(t *testing.T, network *apply.Executor) []string {
	return findNames(t, network, func(status inventory.NodeStatus) bool {
		control, err := statefile.ReadJSON[nodeconfig.Control](network.GetPath("nodes", status.Name, "control.json"))
		require.NoError(t, err)
		return control.RuleRequest.Version != 0
	})
}

// leaveRuleRequest does what a command does that is killed while it waits.
func leaveRuleRequest(t *testing.T, network *apply.Executor, name string) {
	_, err := network.ApplyAction(t.Context(), host.ActionRequest{Action: host.RequestRules, Names: []string{name}, RuleRequest: nodeconfig.RuleRequest{Version: 3}})
	requireNames(t, listRuleRequestHolders(t, network), err, name)
}

func TestRuleRequestEndsWithItsCommandOrItsProcess(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	require.ErrorIs(t, ActivateRules(cancelOnWait(t, network), network, 3), context.Canceled)
	require.Empty(t, listRuleRequestHolders(t, network))
	leaveRuleRequest(t, network, "n1")
	applyShortFault(t, network, host.Kill, "n1")
	require.Empty(t, listRuleRequestHolders(t, network))
}

func TestRuleWithdrawalWaitsForTheChainAndClearsEveryNode(t *testing.T) {
	t.Parallel()
	network := startHaltingNetwork(t, false)
	_, err := Restart(t.Context(), network, plan.RestartOptions{Selector: selectNames("n1"), Release: "candidate", Force: true})
	require.NoError(t, err)
	leaveRuleRequest(t, network, "n3")
	requireErrorText(t, ActivateRules(cancelOnWait(t, network), network, 2), "an earlier request may still reach the chain")
	require.Empty(t, listRuleRequestHolders(t, network))
	require.NoError(t, os.Remove(network.GetPath("nodes", hosttest.HaltFileName)))
	require.NoError(t, ActivateRules(t.Context(), network, 2))
}

func TestRuleWithdrawalFailsIfAnUndecidedBlockActivatesTheVersion(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, UpOptions{NodeCount: 2})
	network.ReportProgress = func(format string, arguments ...any) {
		if strings.Contains(fmt.Sprintf(format, arguments...), "decide the blocks that may hold a request") {
			require.NoError(t, statefile.WriteJSON(vfs.OS{}, network.GetPath("nodes", hosttest.RulesFileName), client.RuleStatus{InForce: 3, Highest: 3}))
		}
	}
	requireErrorText(t, ActivateRules(t.Context(), network, 2), "rule version 3 is in force")
}
