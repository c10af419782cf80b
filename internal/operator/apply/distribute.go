package apply

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/observe"
)

const (
	// UploadCount is the number of copies that this machine sends at a time, while no host can serve the file.
	UploadCount = 2
	// CopiesPerSource is the number of copies that one host serves at a time.
	CopiesPerSource = 2
	// maxCopyAttempts lets a host outlast the two slots of one faulty source.
	maxCopyAttempts = CopiesPerSource + 1
	copyTimeout     = 20 * time.Second
	// minCopyBytesPerSecond extends copyTimeout for a large file.
	minCopyBytesPerSecond = 4 << 20
)

// fileCopy is one attempt to give a host a file. An empty source stands for this machine.
type fileCopy struct {
	source, target string
	err            error
}

// DistributeFile copies the file at path, which the host holder has already, to the hosts at
// addresses. It returns the error of each host that failed.
func (e *Executor) DistributeFile(ctx context.Context, addresses []string, holder string, file host.File, path string) (map[string]error, error) {
	current, err := e.ReadState()
	if err != nil {
		return nil, err
	}
	return DistributeFile(ctx, e.NewHostGroup(current, addresses), []string{holder}, file, path), nil
}

// DistributeFile puts the file at path on the hosts of group, and returns the hosts that failed.
// holders have it already. Every host that receives the file serves it to others, so the time
// grows with the logarithm of the host count.
func DistributeFile(ctx context.Context, group observe.HostGroup, holders []string, file host.File, path string) map[string]error {
	return ScheduleCopies(holders, group.Addresses, func(source, target string) error {
		if err := copyFile(ctx, group, source, target, file, path); err != nil {
			return fmt.Errorf("copy the %s file: %w", file.Kind, err)
		}
		return nil
	})
}

// ScheduleCopies calls runCopy in parallel until each target has succeeded or has failed
// maxCopyAttempts times. The source of a failed copy loses that slot, since the fault may be its own.
func ScheduleCopies(holders, targets []string, runCopy func(source, target string) error) map[string]error {
	idleSources, waiting := slices.Repeat(holders, CopiesPerSource), slices.Clone(targets)
	failures, failureCounts, activeCount := map[string]error{}, map[string]int{}, 0
	finished := make(chan fileCopy)
	for len(waiting) > 0 || activeCount > 0 {
		if len(idleSources) == 0 && activeCount < UploadCount {
			idleSources = make([]string, UploadCount-activeCount)
		}
		for ; len(waiting) > 0 && len(idleSources) > 0; activeCount++ {
			source, target := idleSources[0], waiting[0]
			idleSources, waiting = idleSources[1:], waiting[1:]
			go func() { finished <- fileCopy{source, target, runCopy(source, target)} }()
		}
		attempt := <-finished
		activeCount--
		if attempt.err == nil {
			idleSources = append(idleSources, slices.Repeat([]string{attempt.target}, CopiesPerSource)...)
			if attempt.source != "" {
				idleSources = append(idleSources, attempt.source)
			}
		} else if failureCounts[attempt.target]++; failureCounts[attempt.target] < maxCopyAttempts {
			waiting = append(waiting, attempt.target)
		} else {
			failures[attempt.target] = attempt.err
		}
	}
	return failures
}

func copyFile(ctx context.Context, group observe.HostGroup, source, target string, file host.File, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, copyTimeout+group.ExtraTimeout+time.Duration(info.Size()/minCopyBytesPerSecond)*time.Second)
	defer cancel()
	if source != "" {
		targetAgent, err := group.ConnectAgent(target)
		if err != nil {
			return err
		}
		return targetAgent.CopyFile(ctx, file, source)
	}
	targetHost, err := group.ConnectHost(target)
	if err != nil {
		return err
	}
	contents, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(targetHost.WriteFile(ctx, file, contents), contents.Close())
}
