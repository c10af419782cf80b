package plan

import (
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/platform/collections"
)

// Reason says why a plan acts on a node, or leaves it alone.
type Reason int

// The reasons for an action.
const (
	IsStopped Reason = iota + 1
	IsPaused
	// MissedItsDrain is a node that may be a member again, which the quorum may need until it has left.
	MissedItsDrain
	HearsNoPeer
	RunsOtherRelease
	NetworkStops
	HasNetworkFault
	DiskIsUnavailable
	// MayHoldSoleCopy is a stopped leaver, which neither says which blocks it has nor serves them.
	MayHoldSoleCopy
)

// The reasons for no action.
const (
	NeedsNoChange Reason = -iota - 1
	IsNotPresent
	IsReservedByOther
	HasNoControllingHost
	HasNoAttemptLeft
)

// Step is the decision on one node. Action is empty if the node is left alone.
type Step struct {
	Name   string
	Action host.Action
	Reason Reason
}

// Steps is a plan, in the order of the nodes.
type Steps []Step

// ListNames returns the nodes that get action.
func (s Steps) ListNames(action host.Action) []string {
	return collections.Map(collections.Filter(s, func(step Step) bool { return step.Action == action }), func(step Step) string { return step.Name })
}

// IsEmpty reports whether no node gets an action.
func (s Steps) IsEmpty() bool { return len(s.ListNames("")) == len(s) }

func decideEach(observed []inventory.NodeStatus, decide func(inventory.NodeStatus) (host.Action, Reason)) Steps {
	return collections.Map(observed, func(status inventory.NodeStatus) Step {
		action, reason := decide(status)
		return Step{status.Name, action, reason}
	})
}
