package client

import (
	"fmt"
	"slices"
)

// This file decides when a Pool reports ErrChainReplaced.

// refutation is a node's refusal of a stream with CodeChainReplaced.
type refutation struct {
	position Position
	err      error
}

// recordRefutation does not wrap cause, since an *Error from a Pool means that a transfer cannot take effect.
func (p *Pool) recordRefutation(s *stream, cause *Error) {
	p.refutation = refutation{s.request.proven, fmt.Errorf("%w: node %s: %s", ErrChainReplaced, s.node.Name, cause.Message)}
	p.requestCheck(p.getTime())
}

// checkChain returns ErrChainReplaced if a node has refuted the tracker's position, and no node that has it serves.
// One faulty node, or one endpoint of another network, therefore stops nothing.
func (p *Pool) checkChain() error {
	if p.refutation.err == nil || p.refutation.position != p.options.Tracker.GetPosition() || slices.ContainsFunc(p.streams, (*stream).isHealthy) {
		return nil
	}
	for _, target := range p.nodes {
		if target.stream == nil && target.lastError == nil && !target.isLearned {
			return nil // Its first connection has neither succeeded nor failed.
		}
	}
	return p.refutation.err
}

// endOutstanding removes every outstanding submission. The caller must run the result without the mutex,
// which answers them with err.
func (p *Pool) endOutstanding(err error) (runCallbacks func()) {
	outstanding := slices.Concat(p.backlog.takeAll(), p.urgent, p.timers)
	p.urgent, p.timers, p.stats.Outstanding = nil, nil, 0
	clear(p.refusals)
	callbacks := make([]func(Answer), len(outstanding))
	for index, item := range outstanding {
		item.entry.releaseHolder()
		callbacks[index], item.entry.callback, item.entry.heap = item.entry.callback, nil, nil
	}
	return func() {
		for index, item := range outstanding {
			callbacks[index](Answer{Attempts: item.entry.attempts, Err: err})
		}
	}
}
