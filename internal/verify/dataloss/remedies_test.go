package dataloss

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/platform/interval"
)

// commandTimeout ends a command that may be waiting for a fault to end. Running it again must finish its work.
const commandTimeout = 10 * time.Second

// stallTimeout is how long the operator watches a network without a quorum, if `status` gives no advice.
const stallTimeout = 20 * time.Second

// repairAndVerify ends the temporary faults, and applies the remedies until the network answers every query.
func (r *run) repairAndVerify() {
	r.endFaults()
	r.repairNetwork()
	r.verifyAnswers()
}

func (r *run) endFaults() {
	r.mountDisks()
	r.startAgents()
}

// repairNetwork acts as an operator who sees only the commands' output. It returns when every node votes
// and serves, no height is missing, and a client has had a new answer.
func (r *run) repairNetwork() {
	answerCount, servedAt := len(r.clients.listAnswers()), time.Now()
	r.waitUntil(func() error {
		r.checkInvariants()
		status := r.getStatus()
		nodes := filterNodes(status.Nodes, nodeStatus.isPresent)
		healthy := filterNodes(nodes, nodeStatus.isHealthy)
		unavailable := filterNodes(nodes, nodeStatus.isUnavailable)
		stopped := filterNodes(nodes, func(node nodeStatus) bool { return node.PID == 0 && node.State == "active" })
		diverged := filterNodes(nodes, func(node nodeStatus) bool { return node.Health == client.HealthDiverged && node.State == "active" })
		draining := filterNodes(nodes, func(node nodeStatus) bool { return node.State == "draining" })
		if len(healthy) > 0 {
			servedAt = time.Now()
		}
		switch {
		case len(unavailable) > 0:
			r.tryCommand("up --adopt %s --timeout %s", joinNames(unavailable, ","), commandTimeout)
		case strings.Contains(status.Advice, "'snownet recover") || time.Since(servedAt) > stallTimeout:
			r.logf("status: %s", status)
			r.recoverChain()
			servedAt = time.Now()
		case len(stopped) > 0:
			r.tryCommand("up --timeout %s", commandTimeout)
		case len(draining) > 0:
			r.tryCommand("drain %s --timeout %s", joinNames(draining, " "), 3*commandTimeout)
		case len(diverged) > 0 && len(healthy) > 0:
			r.logf("status: %s", status)
			r.resyncDiverged(diverged)
		case len(healthy) < len(nodes):
		case len(status.MissingHeights) > 0:
			r.discardMissingHeights()
		case len(r.clients.listAnswers()) > answerCount && r.clients.getHead().epoch == healthy[0].Detail.Position.Epoch:
			return nil
		}
		return fmt.Errorf("status: %s", status)
	})
}

func (r *run) resyncDiverged(nodes []nodeStatus) {
	r.counts["diverged nodes"] += len(nodes)
	if !r.tryCommand("restart --resync %s --timeout %s", joinNames(nodes, " "), commandTimeout).isSuccess {
		r.destroyData(func() {
			r.tryCommand("restart --resync --force %s --timeout %s", joinNames(nodes, " "), commandTimeout)
		})
	}
}

// discardMissingHeights follows "Lost blocks" in docs/archives.md. It discards no height while a history has its
// block, or the log of a drained node above its snapshot, so that repairNetwork fails unless the network serves that block again.
func (r *run) discardMissingHeights() {
	if !r.tryCommand("up --timeout %s", 3*commandTimeout).isSuccess {
		return
	}
	status, head := r.getStatus(), r.getHeadBlock()
	readableNodes := listNames(filterNodes(status.Nodes, nodeStatus.isReadable))
	drainedNodes := listNames(filterNodes(status.Nodes, func(node nodeStatus) bool { return node.isReadable() && !node.isPresent() }))
	for _, missing := range status.MissingHeights {
		for height := missing.First; height <= missing.Last; height++ {
			for _, held := range r.baseline[r.checker.findAncestor(head, height)] {
				if held.location == inHistory && slices.Contains(readableNodes, held.node) || held.location == inLog && held.isAccepted && slices.Contains(drainedNodes, held.node) {
					r.logf("heights %v are called missing, but the %s of %s has block %d", missing, held.location, held.node, height)
					r.sleep(evidenceLifetime)
					return
				}
			}
		}
		r.checker.discarded = interval.Merge(r.checker.discarded, []interval.Range{interval.Range(missing)})
		result := r.tryCommand("discard %d-%d --timeout %s", missing.First, missing.Last, commandTimeout)
		if !result.isSuccess && (unservableBlocksPattern.Match(result.stderr) || r.isRefusedForAbandonedBranch(result.stderr, interval.Range(missing), head, readableNodes)) {
			r.counts["discard --force"]++
			result = r.tryCommand("discard --force %d-%d --timeout %s", missing.First, missing.Last, commandTimeout)
		}
		if result.isSuccess {
			r.counts["discards"]++
		}
	}
}

// unservableBlocksPattern matches the refusals of `discard` for blocks that a log has and `up` has not restored, or that a replaced disk may have.
var unservableBlocksPattern = regexp.MustCompile(`the log of \S+ has heights|no snapshot leads to the logged block|was replaced without being erased`)

// quarantinePattern captures the node for whose quarantine `discard` refuses.
var quarantinePattern = regexp.MustCompile(`the quarantine of (\S+) has heights`)

// isRefusedForAbandonedBranch reports whether stderr names a quarantine that does have a block within missing,
// and no quarantine of readableNodes has one that leads to head.
func (r *run) isRefusedForAbandonedBranch(stderr []byte, missing interval.Range, head *block, readableNodes []string) (isAbandoned bool) {
	match := quarantinePattern.FindSubmatch(stderr)
	if match == nil {
		return false
	}
	for stored, copies := range r.readDisks() {
		for _, held := range copies {
			if held.location != inQuarantine || stored.height < missing.First || stored.height > missing.Last || !slices.Contains(readableNodes, held.node) {
				continue
			} else if r.checker.isAncestor(stored, head) {
				r.logf("heights %v are called missing, but the quarantine of %s has block %d", missing, held.node, stored.height)
				return false
			}
			isAbandoned = isAbandoned || held.node == string(match[1])
		}
	}
	return isAbandoned
}

// branchPattern matches a branch that a refusal of `recover` offers for --keep.
var branchPattern = regexp.MustCompile(`(?m)^  ([0-9a-f]{64})  height [^(\n]*$`)

// unreadDisksPattern matches the flag with which a refused recovery gives up the disks that it has not read.
var unreadDisksPattern = regexp.MustCompile(`(?m)with:( --destroyed \S+)$`)

// recoverChain runs `recover`, and adds a flag only if a refusal asks for it.
func (r *run) recoverChain() {
	const maxAttempts = 6
	var flags, keepFlag string
	for range maxAttempts {
		nodes, oldHead := r.getStatus().Nodes, r.getHeadBlock()
		before := r.baseline
		result := r.tryCommand("recover --yes%s%s --timeout %s", flags, keepFlag, 6*commandTimeout)
		r.checkInvariants()
		asksFor := func(flag string) bool { return bytes.Contains(result.stderr, []byte(flag)) }
		switch branches := branchPattern.FindAllSubmatch(result.stderr, -1); {
		case result.isSuccess:
			report := decodeOutput[struct {
				StartsEpoch bool `json:"starts_epoch"`
				Epoch       uint32
				Height      uint64
			}](r, result)
			for first := range r.baseline {
				if report.StartsEpoch && first.epoch == report.Epoch && first.height == report.Height {
					r.counts["recoveries"]++
					if err := r.checker.checkRecovery(before, listNames(filterNodes(nodes, nodeStatus.isReadable)), oldHead, first); err != nil && keepFlag == "" {
						r.t.Fatal(err)
					}
				}
			}
			return
		case len(branches) > 0:
			r.counts["--keep"]++
			keepFlag = fmt.Sprintf(" --keep %s", drawOne(r, branches...)[1])
		case len(r.network.unmounted) > 0 || slices.ContainsFunc(r.network.agents, func(host *agent) bool { return host.process == nil }):
			r.endFaults() // What can return is not destroyed.
		case asksFor("--trust-snapshot"):
			flags += " --trust-snapshot"
		case asksFor("--force to start from the genesis"):
			flags += " --force"
		case unreadDisksPattern.Match(result.stderr):
			r.counts["--destroyed"]++
			flags += string(unreadDisksPattern.FindSubmatch(result.stderr)[1])
		case asksFor("--destroyed"):
			lost := filterNodes(r.getStatus().Nodes, func(node nodeStatus) bool { return !node.isReadable() || len(node.ReplacedInstances) > 0 })
			if len(lost) > 0 {
				r.counts["--destroyed"]++
				flags += " --destroyed " + joinNames(lost, ",")
			}
		case asksFor("run 'snownet restore'") && !slices.ContainsFunc(nodes, nodeStatus.isUnavailable) && len(r.backups) > 0:
			r.restoreAfterTotalLoss()
			return
		default:
			return // repairNetwork goes on from the status.
		}
	}
}

// restoreAfterTotalLoss follows the advice of a `recover` that has found no block, unless a data directory has one.
func (r *run) restoreAfterTotalLoss() {
	for stored, copies := range r.readDisks() {
		r.t.Fatalf("%v: recover has found no block, but the copies of %s are %v", errLastCopy, stored, copies)
	}
	r.counts["total losses"]++
	r.restoreBackup()
}
