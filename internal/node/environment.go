package node

import (
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/cpuload"
	"rowena.example/snownet/internal/platform/transport"
	"rowena.example/snownet/internal/platform/vfs"
)

// Environment is the machine on which a Node runs. The zero value is the operating system.
type Environment struct {
	Files        vfs.FileSystem
	Transport    transport.Host
	BootClock    clock.BootClock
	ReadCPUTimes func() (cpuload.Times, error)
	// IsAutomaticStart says that a supervisor, and no operator, started the node.
	IsAutomaticStart bool
}
