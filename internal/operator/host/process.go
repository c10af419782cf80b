package host

import (
	"fmt"

	"rowena.example/snownet/internal/platform/process"
)

// FindRunningProcess returns the process ID and the release of the named node, unless it is stopped or paused.
func (l *Local) FindRunningProcess(name string) (pid int, release string, err error) {
	current, err := l.readRecord(name)
	if err != nil {
		return 0, "", err
	}
	if l.Environment.GetState(current.Process) != process.Running {
		return 0, "", fmt.Errorf("the process of %s is stopped or paused", name)
	}
	return current.Process.PID, current.Release, nil
}
