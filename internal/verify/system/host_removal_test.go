package system

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHostRemovalThatSucceedsReachesAnotherDirectory(t *testing.T) {
	for answeringCount := range 2 {
		t.Run(fmt.Sprint(answeringCount, " other hosts answer"), func(t *testing.T) {
			t.Parallel()
			require.Nil(t, runWorld(t, agentSeed, func(w *world) {
				w.resetEpisode(2)
				defer w.exemptFromLatency()()
				answering := []*computer{w.listNodeDirectories()[0].machine}[:answeringCount]
				silent := filterSlice(w.listHosts(false), func(host *computer) bool { return len(answering) == 0 || host != answering[0] })
				removed := w.addHost(w.random)
				w.sleep(time.Second)
				for _, operator := range w.operators {
					w.requireCommand(operator, "up", "--hosts", w.writeHostsFile(operator))
				}
				for _, host := range silent {
					host.heldOffCount.Add(1)
					host.CutPower()
				}
				hasSucceeded := w.startCommand(w.operators[1], "host", "remove", removed.getAgentAddress()).wait()
				removed.isListed.Store(false)
				w.retireHost(removed)
				for _, host := range silent {
					host.heldOffCount.Add(-1)
				}
				w.waitForAgents(silent)
				w.sleep(stopCheckDelay)
				if !hasSucceeded && answeringCount > 0 {
					w.fail("command", "the removal has failed although a host with a node answered")
				} else if !hasSucceeded {
					w.requireCommand(w.operators[1], "host", "remove", removed.getAgentAddress())
				}
				w.startCommand(w.operators[0], "status").wait()
				if w.isHostRecorded(w.operators[0], removed) {
					w.fail("command", "the other directory still lists the removed host %s", removed.getAgentAddress())
				}
			}))
		})
	}
}
