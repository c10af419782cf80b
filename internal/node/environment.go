package node

import (
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/payments/ledger"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/cpuload"
	"rowena.example/snownet/internal/platform/process"
	"rowena.example/snownet/internal/platform/transport"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/store"
)

// Environment is the machine on which a Node runs. The zero value is the operating system.
type Environment struct {
	Files        vfs.FileSystem
	Transport    transport.Host
	BootClock    clock.BootClock
	ReadCPUTimes func() (cpuload.Times, error)
	// StateFiles takes the writes of the small files that package statefile reads from the operating system.
	StateFiles vfs.FileSystem
	// PID is the process ID in the status.
	PID int
	// AdjustStore, unless nil, changes the store's options, so that a test gets small files.
	AdjustStore func(*store.Options)
	// RuleTable, unless nil, replaces the ledger's rules, so that a test can run another release.
	RuleTable ledger.RuleTable
	// IsAutomaticStart says that a supervisor, and no operator, started the node.
	IsAutomaticStart bool
}

// NewEnvironment returns the Environment of a node that is the only one of its process.
func NewEnvironment(own process.Environment) Environment {
	return Environment{
		Files: own.Files, StateFiles: own.Files, Transport: own.Transport, BootClock: own.BootClock,
		PID: own.IdentifySelf().PID, IsAutomaticStart: own.GetVariable(nodeconfig.AutomaticStartVariable) != "",
	}
}
