package client

import (
	"errors"
	"fmt"
	"sync"
)

// ErrChainReplaced means that the chain no longer has a block of which the caller got an answer: a recovery or a
// restore has dropped it. Calls fail with it until [PositionTracker.Acknowledge].
var ErrChainReplaced = errors.New(CodeChainReplaced)

// PositionTracker holds the latest Position of which a program got a confirmed answer. Each request carries it, so
// every later answer comes from a chain that contains all earlier ones. It is safe for concurrent use.
//
// Each Client and Pool has one of its own. A service shares one between them, stores GetPosition together with
// the answers, and passes the stored value to NewPositionTracker when it starts again.
type PositionTracker struct {
	mutex    sync.Mutex
	position Position
	// acknowledgementCount tells the requests from before an Acknowledge from later ones.
	acknowledgementCount int
}

// NewPositionTracker returns a PositionTracker that continues from position, which may be zero.
func NewPositionTracker(position Position) *PositionTracker {
	return &PositionTracker{position: position}
}

// GetPosition returns a Position whose chain contains every confirmed answer so far.
func (t *PositionTracker) GetPosition() Position { return t.beginRequest().proven }

// Acknowledge forgets the position, so that calls continue on the chain that the nodes have now. The
// caller must then look up, or send again, the transfers whose earlier answers it relies on.
func (t *PositionTracker) Acknowledge() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.position = Position{}
	t.acknowledgementCount++
}

// trackedRequest links the answers to one request to a PositionTracker.
type trackedRequest struct {
	// tracker is nil for a request without chain checks.
	tracker              *PositionTracker
	acknowledgementCount int
	// proven is the highest block that the answering node is known to have. The request carries its first value.
	proven Position
}

func (t *PositionTracker) beginRequest() trackedRequest {
	if t == nil {
		return trackedRequest{}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return trackedRequest{t, t.acknowledgementCount, t.position}
}

// addAnswer advances the tracker to the position of a confirmed answer. If another request has moved the tracker since
// this one began, the node has not checked that position. The two are then on one chain only if they share an epoch.
func (r *trackedRequest) addAnswer(view ChainView) error {
	t, answered := r.tracker, view.Position
	if t == nil || bool(view.Unconfirmed) || answered.Height <= r.proven.Height {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.position
	isOneChain := current == r.proven || current.Epoch == answered.Epoch && (current.Height != answered.Height || current == answered)
	if !isOneChain || t.acknowledgementCount != r.acknowledgementCount {
		return fmt.Errorf("the answer at position %s is not known to be on the chain of position %q, which changed during the request; repeat the request", answered, current)
	}
	if r.proven = answered; answered.Height > current.Height {
		t.position = answered
	}
	return nil
}
