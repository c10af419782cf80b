package api

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"rowena.example/snownet/client"
)

// Limits on one request. Input past them gets a 4xx status.
const (
	maxHeaderBytes = 8 << 10
	// maxBodyBytes holds maxBatchSize transfers of at most 245 bytes each, with room for indentation.
	maxBodyBytes = 512 << 10
	maxBatchSize = 1000
	// maxLineBytes bounds one line of a transfer stream, and is the size of its read buffer.
	maxLineBytes   = 16 << 10
	maxWait        = 30 * time.Second
	maxEndpoints   = 32
	smallBodyBytes = 4 << 10
)

// Limits on all requests together. Past maxConnections, a connection waits in the listen backlog.
// Past any other, the answer is client.CodeOverloaded.
const (
	maxConnections = 4096
	// maxWaiters bounds the submissions whose answer is not yet handed to a connection: about 30 MB.
	maxWaiters = 1 << 17
	// maxQueuedLookups bounds the settled nonces that wait for one of lookupWorkerCount workers.
	maxQueuedLookups  = 1 << 14
	lookupWorkerCount = 32

	maxTransferStreams = 256
	// A block stream, a block read and a body over smallBodyBytes each hold about 1 MB at most.
	maxBlockStreams = 64
	maxBlockReads   = 32
	maxLargeBodies  = 32
	// maxLedgerScans bounds the account pages (about 7 MB each) and the sums of all balances.
	maxLedgerScans = 4
)

// Timeouts. A connection that exceeds one of the first four is closed.
const (
	readTimeout = 10 * time.Second
	// writeTimeout applies to each write of a stream. Other responses get maxWait on top of it.
	writeTimeout = 10 * time.Second
	// idleTimeout applies between requests, and between the lines of a transfer stream.
	idleTimeout     = 60 * time.Second
	shutdownTimeout = 500 * time.Millisecond
	// queueTimeout bounds the wait for a concurrencyLimit, for min_height and for a nonce look-up.
	queueTimeout = 2 * time.Second

	// retryAfter is the delay that a 429 or 503 asks for.
	retryAfter = time.Second
	// A transfer stream is silent for at most busyHeartbeatInterval while it owes an answer, and
	// idleHeartbeatInterval otherwise. client.Pool's failure detection relies on both.
	busyHeartbeatInterval = 100 * time.Millisecond
	idleHeartbeatInterval = time.Second
)

// concurrencyLimit bounds the number of requests of one kind that run at once.
type concurrencyLimit struct {
	kind     string
	capacity int64
	slots    *semaphore.Weighted
}

func newConcurrencyLimit(kind string, capacity int64) *concurrencyLimit {
	return &concurrencyLimit{kind: kind, capacity: capacity, slots: semaphore.NewWeighted(capacity)}
}

// acquire waits up to queueTimeout for a slot. After a nil result, the caller must call release.
func (l *concurrencyLimit) acquire(ctx context.Context) error {
	if l.slots.TryAcquire(1) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	if l.slots.Acquire(ctx, 1) != nil {
		return newError(http.StatusTooManyRequests, client.CodeOverloaded, "the node is at its limit of %d concurrent %s", l.capacity, l.kind)
	}
	return nil
}

func (l *concurrencyLimit) release() { l.slots.Release(1) }
