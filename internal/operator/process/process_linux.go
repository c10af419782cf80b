package process

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Indexes of the fields of /proc/PID/stat that follow the command name. See proc_pid_stat(5).
const (
	stateField       = 0
	threadCountField = 17
	startTimeField   = 19
)

// getBootID distinguishes start times, which count from the boot, across reboots.
var getBootID = sync.OnceValue(func() string {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(bytes.TrimSpace(bootID))
})

func inspectProcess(pid int) (startTime string, state State) {
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err != nil {
		return "", Exited
	}
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= startTimeField {
		return "", Exited
	}
	startTime = getBootID() + "/" + fields[startTimeField]
	switch code := fields[stateField]; {
	case code == "X", code == "Z" && fields[threadCountField] == "1":
		return startTime, Exited
	case code == "T":
		return startTime, Paused
	}
	return startTime, Running
}

// startWithTimerSlack starts child from a thread with this timer slack, which every thread of the
// child inherits. A running Go program cannot set it for the runtime's own threads.
func startWithTimerSlack(child *exec.Cmd, slack time.Duration) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A refusal only leaves the default slack, which the value 0 also selects.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack.Nanoseconds()), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return child.Start()
}
