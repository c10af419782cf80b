// Package cpuload measures the CPU time of a process, and how much of its processors it could not have used in addition.
package cpuload

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// ReadProcessTime returns the user and system time that this process has used.
func ReadProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Times are seconds since the machine's start, summed over the processors on which the process may run.
// Total includes the time that a hypervisor took.
type Times struct{ Idle, Total float64 }

// ReadTimes reads /proc, and so fails on other systems than Linux.
func ReadTimes() (times Times, err error) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return Times{}, err
	}
	self, err := files.Self()
	if err != nil {
		return Times{}, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return Times{}, err
	}
	machine, err := files.Stat()
	for _, index := range status.CpusAllowedList {
		cpu := machine.CPU[int64(index)]
		times.Idle += cpu.Idle + cpu.Iowait
		times.Total += cpu.Idle + cpu.Iowait + cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	}
	return times, err
}

// ComputeBusyShare returns the share of the time since previous in which the processors were not idle, or 0 if none has passed.
func (t Times) ComputeBusyShare(previous Times) float64 {
	if t.Total <= previous.Total {
		return 0
	}
	return min(max(1-(t.Idle-previous.Idle)/(t.Total-previous.Total), 0), 1)
}
