package process

import (
	"fmt"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

// Values of p_stat, from sys/proc.h.
const (
	statusStopped = 4
	statusZombie  = 5
)

func inspectProcess(pid int) (startTime string, state State, err error) {
	information, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	if err != nil {
		return "", Unknown, err
	}
	startTime = fmt.Sprintf("%d.%06d", information.Proc.P_starttime.Sec, information.Proc.P_starttime.Usec)
	switch information.Proc.P_stat {
	case statusZombie:
		return startTime, Exited, nil
	case statusStopped:
		return startTime, Paused, nil
	}
	return startTime, Running, nil
}

// startWithTimerSlack ignores the slack, which only Linux has.
func startWithTimerSlack(child *exec.Cmd, _ time.Duration) error { return child.Start() }
