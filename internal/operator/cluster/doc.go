// Package cluster has the operations on a network of validator processes, on this machine or on hosts that run
// an agent. The command line, the scenario runner and the tests use it.
//
// An operation observes (package observe), decides in pure functions (package plan), and carries the decision out
// (package apply), until the goal holds. It keeps nothing between calls but the directory (package spec).
//
// Operations may run at the same time, in one process or several. One that was interrupted finishes its work
// when it is called again.
package cluster
