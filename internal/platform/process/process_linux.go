package process

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Indexes of the fields of /proc/PID/stat that follow the command name. See proc_pid_stat(5).
const (
	stateField       = 0
	threadCountField = 17
	startTimeField   = 19
)

// bootID distinguishes start times, which count from the boot, across reboots. It is nil until a read succeeds.
var bootID atomic.Pointer[string]

func getBootID() (string, error) {
	if cached := bootID.Load(); cached != nil {
		return *cached, nil
	}
	data, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	// Some sandboxes have no such file.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	id := string(bytes.TrimSpace(data))
	bootID.Store(&id)
	return id, nil
}

// inspectProcess also fails if no process has the pid.
func inspectProcess(pid int) (startTime string, state State, err error) {
	path := "/proc/" + strconv.Itoa(pid) + "/stat"
	stat, err := os.ReadFile(path)
	if err != nil {
		return "", Unknown, err
	}
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= startTimeField {
		return "", Unknown, fmt.Errorf("%s has %d fields after the command name, expected over %d", path, len(fields), startTimeField)
	}
	boot, err := getBootID()
	if err != nil {
		return "", Unknown, err
	}
	startTime = boot + "/" + fields[startTimeField]
	switch code := fields[stateField]; {
	case code == "X", code == "Z" && fields[threadCountField] == "1":
		return startTime, Exited, nil
	case code == "T":
		return startTime, Paused, nil
	}
	return startTime, Running, nil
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
