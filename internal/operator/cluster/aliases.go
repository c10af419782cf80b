package cluster

import (
	"rowena.example/snownet/internal/operator/events"
	"rowena.example/snownet/internal/operator/inventory"
)

// These names have moved to packages inventory and events.
type (
	Node        = inventory.Node
	NodeState   = inventory.NodeState
	NodeStatus  = inventory.NodeStatus
	HostRecord  = inventory.HostRecord
	Event       = events.Event
	EventAction = events.Action
)

// These names have moved to packages inventory and events.
const (
	LocalHost         = inventory.LocalHost
	Creating          = inventory.Creating
	Active            = inventory.Active
	Draining          = inventory.Draining
	Drained           = inventory.Drained
	HealthUnreachable = inventory.HealthUnreachable
	HealthStopped     = inventory.HealthStopped
	EventCreate       = events.Create
	EventStart        = events.Start
	EventReady        = events.Ready
	EventStop         = events.Stop
	EventKill         = events.Kill
	EventWipe         = events.Wipe
	EventPause        = events.Pause
	EventResume       = events.Resume
	EventDrain        = events.Drain
	EventLeave        = events.Leave
	EventPartition    = events.Partition
	EventHeal         = events.Heal
	EventRecover      = events.Recover
)

// These names have moved to package inventory.
var (
	ErrQuorum   = inventory.ErrQuorum
	FormatNames = inventory.FormatNames
	listNames   = inventory.ListNames
)
