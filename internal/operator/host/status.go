package host

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/storage/label"
)

const (
	maxReasonLength = 400
	// otherNodeTimeout bounds the request before a start. A free port refuses it at once.
	otherNodeTimeout = 2 * time.Second
	// exitRecheckTimeout bounds the wait of a status for an action on a node whose process has exited.
	exitRecheckTimeout = 300 * time.Millisecond
)

var errCopy = errors.New("a node of another directory, such as a copy of this one")

// GetStatus implements Host.
func (l *Local) GetStatus(ctx context.Context, request StatusRequest) ([]NodeStatus, error) {
	names, err := l.resolveNames(request.Names)
	if err != nil {
		return nil, err
	}
	// Announcements are read first, so that a report which misses a withdrawn one shows its effect.
	statuses, announcedNames := make([]NodeStatus, len(names)), l.listAnnouncedNames()
	var workers sync.WaitGroup
	for index, name := range names {
		workers.Go(func() {
			directory, err := l.getNodeDirectory(name)
			isAnnounced := err == nil && len(l.listNodeAnnouncements(directory, AnnouncementLifetime)) > 0
			current, err := l.readRecord(name)
			if err == nil {
				l.recordMigratedInstance(ctx, current)
				statuses[index] = l.inspectNode(ctx, current, time.Duration(request.ProbeTimeoutMs)*time.Millisecond)
				statuses[index].DeletionAnnounced, statuses[index].AnnouncedNames = isAnnounced, announcedNames
				if status := &statuses[index]; current.ShouldRun && status.PID == 0 && !status.Drained {
					l.recheckExit(ctx, status)
				}
			} else if !errors.Is(err, fs.ErrNotExist) {
				statuses[index] = NodeStatus{NodeInfo: NodeInfo{Name: name}, Reason: err.Error()}
				statuses[index].Disk = label.Classification{Reason: label.Unreadable, Description: err.Error()}
				if unavailable, ok := errors.AsType[*label.UnavailableError](err); ok {
					statuses[index].Disk = unavailable.Classification
				}
			}
		})
	}
	workers.Wait()
	// It is read last, so that a report of a stopped node also shows the stop.
	lastStop, registryDigest := l.readLastStop(), ComputeRegistryDigest(l.readEncodedRegistry())
	for index := range statuses {
		statuses[index].LastStop, statuses[index].RegistryDigest = lastStop, registryDigest
	}
	return slices.DeleteFunc(statuses, func(status NodeStatus) bool { return status.Name == "" }), nil
}

// recheckExit corrects the status of a process that seems to have exited by itself, after any action in progress.
// A stop is recorded only after the exit, and a deletion may remove the evidence of a drain before the record.
func (l *Local) recheckExit(ctx context.Context, status *NodeStatus) {
	ctx, cancel := context.WithTimeout(ctx, exitRecheckTimeout)
	defer cancel()
	err := l.runNodeLocked(ctx, status.Name, func(latest *record) error {
		if !latest.ShouldRun || !latest.isAlive() && latest.applyStopMarker() {
			status.Drained = latest.hasDrained()
			status.StopCause, status.Reason = latest.explainExit()
		}
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		*status = NodeStatus{}
	}
}

func (l *Local) inspectNode(ctx context.Context, current *record, probeTimeout time.Duration) NodeStatus {
	status := NodeStatus{NodeInfo: current.NodeInfo, WasStarted: current.wasStarted(), Draining: current.Draining, Cuts: current.Cuts}
	status.ReleaseStartedAtUnixMs, status.ReplacedInstances, status.LastCrash = current.ReleaseStartedAtUnixMs, current.ReplacedInstances, current.LastCrash
	for _, fault := range current.LinkFaults {
		status.LinkFaults = append(status.LinkFaults, fault.String())
	}
	switch state, err := l.Environment.Inspect(current.Process); state {
	case process.Unknown:
		status.PID, status.Reason = current.Process.PID, err.Error()
	case process.Exited:
		status.Drained = current.hasDrained()
		status.StopCause, status.Reason = current.explainExit()
		found := l.inspectLabels(current)
		status.Disk, status.DataLost = found.Classification, status.WasStarted && found.IsEmpty
		if err := found.checkUsable(); err != nil && !status.Drained {
			status.Reason = err.Error()
		}
		if probeTimeout > 0 && !status.Drained {
			// The record is read again, since a process that has just been started is not another node.
			_, err := l.requestStatus(ctx, current, probeTimeout)
			if latest, _ := l.readRecord(current.Name); errors.Is(err, inventory.ErrOtherNode) && latest != nil && latest.Process == current.Process {
				status.Reason, status.isReplacedByCopy = err.Error(), errors.Is(err, errCopy)
			}
		}
	case process.Paused:
		status.PID, status.Paused, status.Reason = current.Process.PID, true, "paused"
	case process.Running:
		status.PID = current.Process.PID
		if probeTimeout > 0 {
			status.Detail, status.Reason = l.probeNode(ctx, current, probeTimeout)
		}
	}
	return status
}

func (r *record) explainExit() (_ inventory.StopCause, reason string) {
	switch {
	case r.hasDrained():
		return inventory.LeftRoster, "drained"
	case r.StartFailure != "":
		return inventory.StartFailed, fmt.Sprintf("could not start: %.*s", maxReasonLength, r.StartFailure)
	case r.Process.PID == 0:
		return inventory.NeverStarted, "never started"
	case !r.ShouldRun:
		return inventory.StoppedByOperator, "stopped by an operator"
	}
	// A fatal error is the last line of the output, and a Go crash report begins with its cause.
	output, _ := readFileRange(r.getPath(outputFileName), 0, 1<<16)
	cause := ""
	for line := range strings.Lines(string(output)) {
		cause = line
		if strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") {
			break
		}
	}
	if cause = strings.TrimSpace(cause); cause == "" {
		return inventory.ProcessGone, "the process is gone"
	}
	return inventory.ExitedWithError, fmt.Sprintf("exited: %.*s", maxReasonLength, cause)
}

// requestStatus asks the process on the node's API port. The error matches inventory.ErrOtherNode
// unless that is the recorded process.
func (l *Local) requestStatus(ctx context.Context, current *record, timeout time.Duration) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	config, err := statefile.ReadJSON[nodeconfig.Config](current.getPath(configFileName))
	if err != nil {
		return client.Status{}, err
	}
	probeHost := l.options.BindHost
	if isWildcardHost(probeHost) {
		probeHost = loopbackHost
	}
	scheme, _, _ := strings.Cut(current.APIURL, "://")
	api := client.New(scheme + "://" + formatAddress(probeHost, current.PeerPort+1)).WithHTTPClient(l.probeClient)
	detail, err := inventory.Probe(ctx, api, current.Name, config.GenesisHash)
	// The first release reports no PID.
	if err == nil && (detail.PID != 0 && detail.PID != current.Process.PID || !current.isAlive()) {
		err = fmt.Errorf("%w: %w, uses port %d; run 'snownet down' there first", inventory.ErrOtherNode, errCopy, current.PeerPort+1)
	}
	return detail, err
}

// probeNode returns the node's own report, or the reason why there is none.
func (l *Local) probeNode(ctx context.Context, current *record, timeout time.Duration) (*client.Status, string) {
	detail, err := l.requestStatus(ctx, current, timeout)
	switch {
	case errors.Is(err, inventory.ErrOtherNode) && detail.PID == current.Process.PID:
		return nil, "the process has just exited"
	case errors.Is(err, syscall.ECONNREFUSED):
		return nil, "the API does not listen yet"
	case errors.Is(err, context.DeadlineExceeded):
		return nil, fmt.Sprintf("the API did not answer within %s", timeout)
	case err != nil:
		return nil, err.Error()
	}
	return &detail, ""
}
