package knownissue

import (
	"errors"
	"testing"
)

// failureRecorder records a failure instead of reporting it.
type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailureFailsOnlyWithoutViolation(t *testing.T) {
	for _, violation := range []error{nil, errors.New("balance is 1, expected 2")} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "example", violation)
		if expected := violation == nil; recorder.hasFailed != expected {
			t.Errorf("violation %v: hasFailed = %t, expected %t", violation, recorder.hasFailed, expected)
		}
	}
}
