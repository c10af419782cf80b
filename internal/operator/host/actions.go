package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/cleanup"
	"rowena.example/snownet/internal/platform/diagnostics"
	"rowena.example/snownet/internal/platform/memory"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/label"
)

const (
	// stopTimeout is the wait between SIGTERM and SIGKILL. A graceful stop takes at most about 3 s.
	stopTimeout = 10 * time.Second
	// killTimeout is the wait after SIGKILL, which only a hung disk delays.
	killTimeout = 15 * time.Second
	// maxCutCount bounds one node's partitions and link faults. A further one is refused.
	maxCutCount = 64
)

// ApplyAction implements Host. Once an action has begun on a node it runs to its end, even if ctx
// ends, so that an interrupted Stop does not leave a process that ignores SIGTERM.
func (l *Local) ApplyAction(ctx context.Context, request ActionRequest) ([]Failure, error) {
	names, err := l.resolveNames(request.Names)
	if err != nil {
		return nil, err
	}
	if request.Release != "" {
		if _, err := l.findRelease(request.Release); err != nil {
			return nil, err
		}
	}
	results := make([]error, len(names))
	applyToNodes := func() {
		var workers sync.WaitGroup
		for index, name := range names {
			workers.Go(func() {
				results[index] = l.runNodeLocked(ctx, name, func(current *record) error {
					defer cleanup.Begin(ctx)()
					return l.applyToNode(context.WithoutCancel(ctx), current, request)
				})
				if results[index] != nil && l.isRecordInaccessible(name) {
					results[index] = l.applyWithoutRecord(name, request, results[index])
				}
				if request.Action == Stop {
					results[index] = cmp.Or(l.markAbsentInstances(name, request.Instances[name]), results[index])
				}
			})
		}
		workers.Wait()
	}
	if request.Action != Start && request.Action != Drain {
		applyToNodes()
	} else if err := l.startUnlessCopyRuns(ctx, applyToNodes); err != nil {
		results = slices.Repeat([]error{err}, len(names))
	}
	var failures []Failure
	for index, err := range results {
		if needsRecord := request.Action != Delete && request.Action != Stop; err != nil && (needsRecord || !errors.Is(err, fs.ErrNotExist)) {
			failures = append(failures, Failure{Name: names[index], Reason: err.Error()})
		}
	}
	return failures, nil
}

func (l *Local) applyToNode(ctx context.Context, current *record, request ActionRequest) error {
	if err := l.checkAnnouncement(current, request.Preconditions.AnnouncementID); err != nil {
		return err
	}
	if request.Action == Start || request.Action == Drain {
		// The record and the control file may be the other owner's too.
		if found := l.inspectLabels(current); found.Reason == label.OtherOwner {
			return found.Err()
		}
	}
	switch request.Action {
	case Start:
		unchanged := *current
		if err := l.changeRelease(current, cmp.Or(request.Release, current.Release)); err != nil {
			return err
		}
		err := l.startUnlessCanceled(ctx, current, request)
		if err != nil && !unchanged.isAlive() && !current.isAlive() {
			unchanged.StartFailure, unchanged.ShouldRun = err.Error(), unchanged.ShouldRun && current.ShouldRun
			unchanged.Version = current.Version
			_ = unchanged.write() // The caller gets the cause in any case.
		}
		return err
	case Readdress:
		return l.readdressNode(ctx, current, request.AdvertiseHost)
	case Stop:
		return current.stopNode(ctx, syscall.SIGTERM)
	case Retire:
		if err := current.stopProcess(ctx, syscall.SIGTERM); err != nil {
			return err
		}
		return statefile.Write(l.Environment.Files, current.getPath(nodeconfig.DrainedFileName), nil)
	case Kill:
		return current.stopNode(ctx, syscall.SIGKILL)
	case Wipe:
		if request.Resync != nil {
			return l.resyncNode(ctx, current, request)
		}
		return l.wipeNode(ctx, current, request.Preconditions)
	case Adopt:
		return l.adoptDisk(current)
	case Delete:
		return l.deleteNode(ctx, current, request.Preconditions)
	case Pause:
		return l.Environment.Pause(ctx, current.Process)
	case Resume:
		return l.Environment.SendSignal(current.Process, syscall.SIGCONT)
	case Partition, Degrade, Heal:
		return current.changeCuts(request)
	case RequestRules:
		if current.RuleRequest == request.RuleRequest {
			return nil
		}
		current.RuleRequest = request.RuleRequest
		return current.publishControl()
	case Promote:
		current.Archive = true
		return current.publishControl()
	case Drain:
		if err := l.changeRelease(current, cmp.Or(request.Release, current.Release)); err != nil {
			return err
		}
		current.Draining = true
		if err := current.publishControl(); err != nil {
			return err
		}
		err := l.startUnlessCanceled(ctx, current, request)
		if err == nil || current.isAlive() || errors.Is(err, inventory.ErrOtherNode) || errors.Is(err, ErrNetworkStopped) {
			return err
		}
		current.StartFailure = err.Error() // The network evicts a leaver that cannot be launched.
		return current.write()
	}
	return fmt.Errorf("unknown action %q", request.Action)
}

// startNode starts the node's process, unless it runs or the node has drained.
func (l *Local) startNode(ctx context.Context, current *record, request ActionRequest) error {
	if state, err := l.Environment.Inspect(current.Process); state != process.Exited || current.hasDrained() {
		return err
	}
	// A node whose port some other program holds exits by itself, and names the port.
	if _, err := l.requestStatus(ctx, current, otherNodeTimeout); errors.Is(err, inventory.ErrOtherNode) {
		return err
	}
	if err := l.finishInterruptedWipe(current); err != nil {
		return err
	}
	found := l.inspectLabels(current)
	binaryPath, err := l.findRelease(current.Release)
	if err := cmp.Or(err, found.checkUsable()); err != nil {
		return err
	}
	config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
	if err != nil {
		return err
	}
	if genesisHash, err := l.GetGenesisHash(); err == nil && !genesisHash.IsZero() && genesisHash != config.GenesisHash {
		return fmt.Errorf("%s belongs to another network (genesis %.16s): move it away, and 'snownet up' creates the node again", current.directory, config.GenesisHash)
	}
	if err := cmp.Or(l.checkTLSIsKept(current), l.checkReleaseIsSupported(current.Release), l.bindBinary(current)); err != nil {
		return err
	}
	if err := l.migrateRecord(ctx, current, current.Release); err != nil {
		return err
	}
	// The file is for the first start, and for Supervise's repetitions of it. Later it may be gone or off the chain.
	if current.Process.PID != 0 && request.Action != "" {
		config.SnapshotFile = ""
	}
	// The chain may have been restored to a height before the request. A command that still runs repeats it.
	current.RuleRequest = nodeconfig.RuleRequest{}
	l.assignAddresses(current, &config, request.AdvertiseHost)
	if len(request.BootstrapAddresses) > 0 {
		config.BootstrapAddresses = slices.DeleteFunc(slices.Clone(request.BootstrapAddresses), func(address string) bool { return address == current.PeerAddress })
	}
	if err := errors.Join(l.writeConfig(current, config), current.writeControl()); err != nil {
		return err
	}
	current.logPreviousCrash()
	// The previous run's output is kept, because it may explain a crash.
	_ = l.Environment.Files.Rename(current.getPath(outputFileName), current.getPath(outputFileName+".1"))
	command := process.Command{
		Arguments:   []string{binaryPath, "node", "--config", current.getPath(configFileName)},
		Environment: l.buildEnvironment(), OutputPath: current.getPath(outputFileName), TimerSlack: nodeTimerSlack,
	}
	if request.Action == "" {
		command.Environment = append(command.Environment, nodeconfig.AutomaticStartVariable+"=1")
	} else {
		current.LastCrash = ""
	}
	current.ReleaseStartedAtUnixMs = cmp.Or(current.ReleaseStartedAtUnixMs, time.Now().UnixMilli())
	current.createRunMarker()
	l.claimDisk(current, found)
	current.getStopMarker().remove()
	return l.Environment.StartDetached(command, func(identity process.Identity) error {
		current.Process, current.ProcessDirectory, current.ShouldRun, current.StartFailure = identity, identifyFile(current.directory), true, ""
		return current.write()
	})
}

// nodeTimerSlack slows the Go runtime's monitor thread, which otherwise wakes every 20 µs after each
// system call. The engine's deadlines use a timerfd, which has no slack. See journal/cpu.md.
const nodeTimerSlack = 2 * time.Millisecond

// buildEnvironment limits a node to twice its share of the cores, and at least 2 threads. With the
// Go default, each of a host's nodes would run a scheduler and a collector thread on every core. It also gives the node its share of the memory.
func (l *Local) buildEnvironment() []string {
	entries, _ := os.ReadDir(l.getPath(nodesDirectoryName))
	coreCount := runtime.GOMAXPROCS(0)
	threadCount := min(coreCount, max(2, 2*coreCount/max(1, len(entries))))
	return []string{
		"GOMAXPROCS=" + cmp.Or(l.Environment.GetVariable("GOMAXPROCS"), strconv.Itoa(threadCount)),
		diagnostics.EnabledVariable + "=1",
		fmt.Sprint(nodeconfig.MemoryShareVariable, "=", memory.GetTotalBytes()/uint64(max(1, len(entries)))),
	}
}

// stopProcess ends the process, and records that it must not be started again automatically. The
// signal goes first, so that a full or slow disk does not delay it.
func (r *record) stopProcess(ctx context.Context, signal syscall.Signal) error {
	if err := r.endProcess(ctx, signal); err != nil || !r.ShouldRun {
		return err
	}
	return r.recordStop()
}

// endProcess sends signal, then SIGKILL if necessary, and waits until the process has exited.
func (r *record) endProcess(ctx context.Context, signal syscall.Signal) error {
	if signal != syscall.SIGKILL {
		if err := errors.Join(r.environment.SendSignal(r.Process, signal), r.environment.SendSignal(r.Process, syscall.SIGCONT)); err != nil {
			return err
		}
		r.environment.WaitForExit(ctx, r.Process, stopTimeout)
	}
	if err := r.environment.SendSignal(r.Process, syscall.SIGKILL); err != nil {
		return err
	}
	if !r.environment.WaitForExit(ctx, r.Process, killTimeout) {
		return fmt.Errorf("process %d still exists %s after SIGKILL", r.Process.PID, killTimeout)
	}
	return nil
}

func (r *record) changeCuts(request ActionRequest) error {
	isReplaced := func(id uint64) bool { return id == request.Cut || request.Action == Heal && request.Cut == 0 }
	r.Cuts = slices.DeleteFunc(r.Cuts, isReplaced)
	r.LinkFaults = slices.DeleteFunc(r.LinkFaults, func(fault nodeconfig.LinkFault) bool { return isReplaced(fault.ID) })
	switch {
	case request.Action == Heal:
		// The record changes last, so that the status shows the fault for as long as the process may have it.
		if err := r.writeControl(); err != nil {
			return err
		}
		if err := r.environment.SendSignal(r.Process, syscall.SIGHUP); err != nil {
			return err
		}
		return r.write()
	case len(r.Cuts)+len(r.LinkFaults) >= maxCutCount:
		return fmt.Errorf("the node already has %d partitions and link faults: run 'snownet fault heal'", maxCutCount)
	case request.Action == Partition:
		r.Cuts = append(r.Cuts, request.Cut)
	default:
		if err := request.LinkFault.Validate(); err != nil {
			return err
		}
		request.LinkFault.ID = request.Cut
		r.LinkFaults = append(r.LinkFaults, request.LinkFault)
	}
	return r.publishControl()
}

// publishControl stores the record and makes the process read the control file again.
func (r *record) publishControl() error {
	if err := errors.Join(r.write(), r.writeControl()); err != nil {
		return err
	}
	return r.environment.SendSignal(r.Process, syscall.SIGHUP)
}
