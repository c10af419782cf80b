package api

import "time"

// Limits on one request. Input past them gets a 4xx status.
const (
	maxHeaderBytes = 8 << 10
	// maxBodyBytes holds maxBatchSize transfers of at most 280 bytes each, with room for indentation.
	maxBodyBytes = 512 << 10
	// maxFiniteStreamBytes is nginx's default limit for a body.
	maxFiniteStreamBytes = 1 << 20
	// minSendBufferBytes is the default of Linux, which a proxy can write without blocking.
	minSendBufferBytes = 16 << 10
	maxBatchSize       = 1000
	// maxLineBytes bounds one line of a transfer stream. Its read buffer has that size for each maxTurnSize transfers of a turn.
	maxLineBytes   = 16 << 10
	maxWait        = 30 * time.Second
	maxEndpoints   = 32
	smallBodyBytes = 4 << 10
	// smallBatchSize transfers fill smallBodyBytes.
	smallBatchSize = 20
	// maxAge replaces any greater age of a transfer.
	maxAge = time.Hour
)

// Limits on all requests together. Past the descriptors.Budget, a new connection replaces an idle one or
// waits in the listen backlog. Past any other, the answer is client.CodeOverloaded.
const (
	// maxWaiters bounds the submissions whose answer is not yet handed to a connection: about 35 MB.
	maxWaiters = 1 << 17
	// maxBatchResults bounds the members of large batches from their submission until their client has
	// read the answer: about 60 MB.
	maxBatchResults = 1 << 17
	// The node remembers one to two times rejectionsPerGeneration losers of conflicts: under 2 MB.
	rejectionsPerGeneration = 1 << 13
	// maxLookups bounds the concurrent look-ups of settled nonces, of which one request gets a part.
	// Those that wait for peers have second limits of these sizes.
	maxLookups           = 64
	maxLookupsPerRequest = 32
	// maxLookupWorkers bounds the goroutines that wait for those, beyond one for each request.
	maxLookupWorkers = 512
	// maxSmallChecks requests with a small body wait for turns at a time, so that thousands do not delay the streams.
	maxSmallChecks = 64
	// minBatchChecks batches of similar size take turns at a time, or one for each thread. Otherwise all uploads would
	// complete their checks together, and overflow the pool.
	minBatchChecks = 4

	// maxTransferStreams is halved with a low limit on connections. A stream that has had no valid
	// transfer to answer for minStreamIdleTime makes way for a new one.
	maxTransferStreams = 256
	// maxStreamBacklog is the number of a stream's unwritten answers at which the node stops reading that stream.
	maxStreamBacklog = 1024
	// A stream queues minLookupQueueLength look-ups, and more while it has under 1/lookupQueueDivisor of the
	// free waiters: 26,214 if it is alone. That leaves most of its share of the waiters to new transfers.
	minLookupQueueLength = 1024
	lookupQueueDivisor   = 4
	// A block stream, a block read and a body over smallBodyBytes each hold about 0.5 MB at most, and a read with signatures 1.6 MB.
	// Block streams and block reads that need peers each have a second limit of the same size.
	maxBlockStreams = 64
	maxBlockReads   = 32
	maxLargeBodies  = 32
	// An account page holds about 7 MB.
	maxAccountPages = 4
	// A read of traces or of the metrics holds under 1 MB.
	maxTraceReads, maxMetricReads = 8, 4
)

// Timeouts. A connection that exceeds one of the first four is closed.
const (
	readTimeout = 10 * time.Second
	// writeTimeout applies to each write of a stream. Other responses get maxWait on top of it.
	writeTimeout = 10 * time.Second
	// idleTimeout applies between requests, and between the lines of a transfer stream.
	idleTimeout     = 60 * time.Second
	shutdownTimeout = 500 * time.Millisecond
	// queueTimeout bounds the wait for a concurrencyLimit and for min_height.
	queueTimeout = 2 * time.Second
	// lookupTimeout bounds the time from a request to the end of its first nonce look-up, and from each to the next.
	lookupTimeout = 4 * time.Second
	// A full concurrencyLimit evicts a connection, a transfer stream or another request once it has
	// waited this long for its client.
	minConnectionIdleTime = 250 * time.Millisecond
	minStreamIdleTime     = 5 * time.Second
	minRequestIdleTime    = time.Second
	// busyEvictionDelay is how long a new transfer stream waits before it replaces a busy one.
	busyEvictionDelay = 500 * time.Millisecond
	// evictedWriteTimeout is how long the client of an evicted batch has to read its answer.
	evictedWriteTimeout = 500 * time.Millisecond

	// retryAfter is the delay that a 429 or 503 asks for. Its header has only whole seconds. A stream
	// asks for about the time in which the next blocks free room.
	retryAfter       = time.Second
	streamRetryAfter = 200 * time.Millisecond
	// A transfer stream is silent for at most busyHeartbeatInterval while it owes an answer, and
	// by default idleHeartbeatInterval otherwise. client.Pool's failure detection relies on the first.
	busyHeartbeatInterval = 100 * time.Millisecond
	idleHeartbeatInterval = time.Second
)
