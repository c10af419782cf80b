package client

import (
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkExpireTimer renews the earliest timer of a backlog of 300,000.
func BenchmarkExpireTimer(b *testing.B) {
	var timers submissionHeap
	for _, index := range rand.Perm(300_000) {
		timers.insert(new(submission), time.Duration(index))
	}
	for now := time.Duration(len(timers)); b.Loop(); now++ {
		timers.insert(timers.peekUpTo(now), now)
	}
}
