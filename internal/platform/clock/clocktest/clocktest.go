// Package clocktest lets a test wait for a condition instead of sleeping.
//
// A timeout is only a bound on a failing test: choose one that a loaded machine never reaches.
package clocktest

import (
	"testing"
	"time"
)

// maxPollCount makes the poll interval 2 ms for a timeout of 20 s.
const maxPollCount = 10_000

// WaitUntil polls isDone on the calling goroutine, and fails t if it is still false after timeout.
// description completes "timed out waiting until".
func WaitUntil(t testing.TB, timeout time.Duration, description string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(timeout / maxPollCount) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}
