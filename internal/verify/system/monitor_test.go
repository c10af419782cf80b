package system

import (
	"errors"
	"path/filepath"
	"syscall"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
)

const (
	monitorInterval = 250 * time.Millisecond
	// Reading every disk is the monitor's largest cost.
	ticksPerDiskCheck = 12
)

// monitorNodes reads the status of each node from its memory, whatever its links.
func (w *world) monitorNodes() {
	var rosterSize int // While every node is catching up, it is the last one that a node has reported.
	for tick := 1; w.sleep(monitorInterval); tick++ {
		w.tickCount.Add(1)
		var upCount int
		var head client.Position
		for _, running := range w.listRunningNodes() {
			status, isUp := w.visitNode(running)
			if position, isValid := getHeadPosition(status); isValid {
				w.addClaim(claim{promise: "P2", description: status.Name + " has accepted a block", position: position})
				if position.Epoch > head.Epoch || position.Epoch == head.Epoch && position.Height >= head.Height {
					head, rosterSize = position, status.RosterSize
				}
			}
			if isUp {
				upCount++
			}
		}
		w.runLocked(func() {
			if 5*upCount < 4*rosterSize || upCount == 0 || w.episode.latencyExemptionCount > 0 {
				w.clients.disturbedAt = time.Now().Add(monitorInterval)
			}
			for _, sent := range w.clients.outstanding {
				w.checkLatency(sent)
			}
		})
		if tick%ticksPerDiskCheck == 0 {
			w.checkLastCopies()
		}
	}
}

// visitNode updates the status of running, and reports whether it counts among the 80% of P3. A node that has
// voted counts until a fault or a command hits it, so a stall without a cause is a violation.
func (w *world) visitNode(running *nodeProcess) (status client.Status, isUp bool) {
	isDisturbed := running.GetState() != process.Running || isFaulty(running.release) || w.links.isDisturbed(running.Machine.GetIP()) || running.hasLinkFault()
	if running.GetState() == process.Running {
		status = running.node.GetStatus()
	}
	w.runLocked(func() {
		previous := running.status
		if status.Health != previous.Health || status.Voting != previous.Voting {
			w.writeLine("test", "%s is %q at height %d, voting: %t, roster size %d: %s", running.config.Name, status.Health, status.AcceptedHeight, status.Voting, status.RosterSize, status.Reason)
		}
		faultCount := w.episode.disturbanceCounts[nodeScope{machine: running.Machine}] + w.episode.disturbanceCounts[nodeScope{running.Machine, running.config.Name}]
		isDisturbed = isDisturbed || faultCount > 0 || !status.Member || status.Health == client.HealthDraining || status.Health == client.HealthDiverged
		running.status, running.isUp = status, !isDisturbed && (running.isUp || status.Voting && status.Health == client.HealthServing)
		isUp, running.wasArchive = running.isUp, running.wasArchive || status.Archive
		if status.Health == client.HealthDiverged && !w.hasRunFaultyRelease && w.episode.destroyedDiskCount == 0 && len(w.chain.epochStarts) == 0 {
			w.failLocked("P2", "%s has diverged without a faulty release or a lost disk: %s", status.Name, status.Reason)
		}
	})
	return status, isUp
}

// hasLinkFault reports whether 'fault partition' or 'fault slow' applies to the node. Its record has the fault for as long as the process may.
func (n *nodeProcess) hasLinkFault() bool {
	stored, _ := statefile.ReadJSON[struct { // A hand-started node has no record.
		Cuts       []uint64
		LinkFaults []struct{} `json:"link_faults"`
	}](filepath.Join(filepath.Dir(n.config.ControlFile), "record.json"))
	return len(stored.Cuts)+len(stored.LinkFaults) > 0
}

// checkExitIsJustified fails if a node has exited with err in an episode without a fault of a disk, or for lack of space after it has loaded its state.
func (w *world) checkExitIsJustified(config nodeconfig.Config, hasStarted bool, err error) {
	if errors.Is(err, node.ErrAPISchemeChanged) && w.isSwitchingTLS.Load() {
		return
	}
	w.runLocked(func() {
		if _, isDamaged := w.blocks.damaged[config.DataDirectory]; !isDamaged && !w.episode.hasDiskFault && w.episode.destroyedDiskCount == 0 {
			w.failLocked("resume", "%s has exited on a working disk: %v", config.Name, err)
		} else if errors.Is(err, syscall.ENOSPC) && hasStarted {
			w.failLocked("resume", "%s has exited instead of waiting for free space: %v", config.Name, err)
		}
	})
}
