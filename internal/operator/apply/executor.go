// Package apply carries out decisions on a network's hosts. It reserves the nodes against the other commands of
// the directory, announces stops and deletions to other operators, calls the hosts, and records the events.
package apply

import (
	"rowena.example/snownet/internal/operator/observe"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/platform/process"
)

// Executor is an Observer that may also change nodes. It is safe for concurrent use.
type Executor struct{ *observe.Observer }

// NewExecutor returns the Executor of directory, which need not hold a network yet.
func NewExecutor(directory string) (*Executor, error) {
	return NewExecutorInEnvironment(process.Environment{}, directory)
}

// NewExecutorInEnvironment is NewExecutor on another machine than the operating system's.
func NewExecutorInEnvironment(environment process.Environment, directory string) (*Executor, error) {
	opened, err := spec.NewDirectory(environment, directory)
	if err != nil {
		return nil, err
	}
	return &Executor{observe.NewObserver(opened)}, nil
}

// OpenExecutor is NewExecutor for a directory that must hold a network. Without one, the error matches spec.ErrNoNetwork.
func OpenExecutor(directory string) (*Executor, error) {
	executor, err := NewExecutor(directory)
	if err != nil {
		return nil, err
	}
	return executor, executor.CheckExists()
}
