package api

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/bits"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/verdict"
	"rowena.example/snownet/internal/platform/descriptors"
	"rowena.example/snownet/internal/platform/httpserver"
)

// Config is the configuration of a Server.
type Config struct {
	// Name is the node's name.
	Name string
	// Verify is the node's mode of signature checks.
	Verify chain.Verification
	// ThreadCount is the number of threads that run Go code. The default is 1.
	ThreadCount int
	// Genesis, Accounts and Verifier may be nil if Server.SetGenesis supplies them later.
	Genesis  *chain.Genesis
	Accounts chain.Accounts
	Verifier verdict.Checker
	Backend  Backend
	// FindValidatorName, unless nil, returns the name of a member of the roster, or "".
	FindValidatorName func(chain.ValidatorID) string
	// ListBlockTraces, unless nil, returns the traces that the node has of the heights first to last.
	ListBlockTraces func(first, last uint64) []client.BlockTrace
	// Access, unless nil, makes the API require TLS and a bearer token.
	Access Access
	// Metrics serves /metrics. If it is nil, that path is not found.
	Metrics http.Handler
	// MaxConnections bounds the clients' connections. The default is their part of the descriptors.Budget.
	MaxConnections int
	// Logger receives internal errors. The default discards them.
	Logger *slog.Logger
}

// Server is the HTTP API of one node. Its methods are safe for concurrent use.
type Server struct {
	name       string
	backend    Backend
	logger     *slog.Logger
	router     *http.ServeMux
	access     Access
	authorized authorizedRequests
	// queryParameters has the names that each pattern of router takes.
	queryParameters map[string][]string

	genesis           *chain.Genesis
	findValidatorName func(chain.ValidatorID) string
	listBlockTraces   func(first, last uint64) []client.BlockTrace
	accounts          chain.Accounts
	verifier          verdict.Checker

	verify chain.Verification

	publishMutex sync.Mutex
	state        atomic.Pointer[publishedState]
	waiters      *waiterTable
	// budget is for submissions, readBudget for blocks and other large reads, and statusBudget for the status, which must not wait for either.
	budget, readBudget *checkBudget
	// Every request waits for requestBudget, and every read with a small answer then for smallReadBudget.
	// The cost of a read of the network grows with the roster, so it has its own budget.
	requestBudget, smallReadBudget, networkBudget *checkBudget
	resultBudget                                  *checkBudget
	statusBudget                                  LookupBudget
	largePages, smallChecks                       *semaphore.Weighted
	lookupQueueCount                              atomic.Int64
	streamTurnFactor                              int
	counters                                      struct{ requests, errorResponses, submitted, refused, invalid atomic.Uint64 }
	// batchChecks has a semaphore for each bit length of a batch's size, so that none waits for batches over twice its size.
	batchChecks map[int]*semaphore.Weighted

	connections, transferStreams, lookups, peerLookups, largeBodies, batchResults, accountPages *concurrencyLimit
	statementReads, statementStreams, traceReads, metricReads                                   *concurrencyLimit
	blockStreams, peerBlockStreams, blockReads, peerBlockReads                                  *concurrencyLimit
}

// publishedState is a State, and channels that are closed when any other State, and one with another
// Health or IsBusy, replaces it.
type publishedState struct {
	State
	replaced, healthChanged chan struct{}
}

// NewServer returns a Server that reports client.HealthCatchingUp until the first PublishState.
func NewServer(config Config) *Server {
	connectionLimit := cmp.Or(config.MaxConnections, descriptors.GetBudget().ClientConnections)
	s := &Server{
		name: config.Name, verify: config.Verify, backend: config.Backend, access: config.Access, findValidatorName: config.FindValidatorName, listBlockTraces: config.ListBlockTraces, logger: config.Logger, router: http.NewServeMux(),
		waiters: newWaiterTable(maxWaiters), budget: newCheckBudget(runtime.GOMAXPROCS(0)), readBudget: newCheckBudget(runtime.GOMAXPROCS(0)),
		requestBudget: newCheckBudget(runtime.GOMAXPROCS(0)), smallReadBudget: newCheckBudget(runtime.GOMAXPROCS(0)), networkBudget: newCheckBudget(runtime.GOMAXPROCS(0)),
		statusBudget: NewLookupBudget(runtime.GOMAXPROCS(0)), largePages: semaphore.NewWeighted(maxLargePages), smallChecks: semaphore.NewWeighted(maxSmallChecks),
		resultBudget: newCheckBudget(runtime.GOMAXPROCS(0)), batchChecks: map[int]*semaphore.Weighted{},
		traceReads:       newConcurrencyLimit("trace reads", maxTraceReads, minRequestIdleTime),
		metricReads:      newConcurrencyLimit("metric reads", maxMetricReads, minRequestIdleTime),
		transferStreams:  newConcurrencyLimit("transfer streams", min(maxTransferStreams, connectionLimit/2), minStreamIdleTime),
		connections:      newConcurrencyLimit("connections", connectionLimit, minConnectionIdleTime),
		lookups:          newLookupLimit("look-ups of settled nonces"),
		peerLookups:      newLookupLimit("look-ups at peers"),
		blockStreams:     newConcurrencyLimit("block streams", maxBlockStreams, minRequestIdleTime),
		peerBlockStreams: newConcurrencyLimit("block streams at peers", maxBlockStreams, minRequestIdleTime),
		statementReads:   newConcurrencyLimit("statement reads", maxStatementReads, minRequestIdleTime),
		statementStreams: newConcurrencyLimit("statement streams", min(maxStatementStreams, connectionLimit/4+1), minRequestIdleTime),
		blockReads:       newConcurrencyLimit("block reads", maxBlockReads, minRequestIdleTime),
		peerBlockReads:   newConcurrencyLimit("block reads at peers", maxBlockReads, minRequestIdleTime),
		largeBodies:      newConcurrencyLimit("batch uploads", maxLargeBodies, minRequestIdleTime),
		batchResults:     newConcurrencyLimit("results of batches", maxBatchResults, minRequestIdleTime),
		accountPages:     newConcurrencyLimit("account pages", maxAccountPages, minRequestIdleTime),
	}
	s.transferStreams.sharesTime, s.streamTurnFactor = true, min(max(config.ThreadCount, 1), maxStreamTurnFactor)
	for length := range bits.Len(maxBatchSize) + 1 {
		s.batchChecks[length] = semaphore.NewWeighted(int64(max(minBatchChecks, runtime.GOMAXPROCS(0))))
	}
	if s.logger == nil {
		s.logger = slog.New(slog.DiscardHandler)
	}
	s.SetGenesis(config.Genesis, config.Accounts, config.Verifier)
	s.state.Store(&publishedState{State{Health: client.HealthCatchingUp, Reason: "starting"}, make(chan struct{}), make(chan struct{})})
	s.registerRoutes(config.Metrics)
	return s
}

// SetGenesis supplies the values that Config lacked. It must not be called after a State with
// ServesReads has been published.
func (s *Server) SetGenesis(genesis *chain.Genesis, accounts chain.Accounts, verifier verdict.Checker) {
	s.genesis, s.accounts, s.verifier = genesis, accounts, verifier
}

// PublishState replaces the State that requests see. It is cheap if nothing has changed.
func (s *Server) PublishState(state State) {
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	previous := s.getState()
	if previous.State == state {
		return
	}
	next := &publishedState{state, make(chan struct{}), previous.healthChanged}
	if state.Health != previous.Health || state.IsBusy != previous.IsBusy {
		next.healthChanged = make(chan struct{})
		defer close(previous.healthChanged)
	}
	s.state.Store(next)
	close(previous.replaced)
	if previous.ServesReads && !state.ServesReads {
		// The node may lose its pool while it catches up, so clients must resend.
		s.waiters.abandonAll(newUnavailableError(state))
	}
}

// PublishDecisions answers every request that waits for one of decisions, which must be durable.
func (s *Server) PublishDecisions(decisions []Decision) { s.waiters.answerDecisions(decisions) }

// PublishKeyRefusal answers ErrKeyReplaced to every request that waits for payment with one of its sender's keys up to keyNumber.
func (s *Server) PublishKeyRefusal(payment chain.Payment, keyNumber int) {
	s.waiters.refuseKeys(payment, keyNumber)
}

// GetCounters returns totals since NewServer, by name.
func (s *Server) GetCounters() map[string]uint64 {
	return map[string]uint64{
		"api_requests":            s.counters.requests.Load(),
		"api_error_responses":     s.counters.errorResponses.Load(),
		"api_submitted_transfers": s.counters.submitted.Load(),
		"api_refused_transfers":   s.counters.refused.Load(),
		"api_invalid_transfers":   s.counters.invalid.Load(),
	}
}

// Serve answers requests on listener until ctx ends. It then ends the waiting requests, closes the
// listener and all connections, and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler:     http.HandlerFunc(s.serveRequest),
		ReadTimeout: readTimeout, WriteTimeout: maxWait + writeTimeout, IdleTimeout: idleTimeout,
		MaxHeaderBytes: maxHeaderBytes, ErrorLog: httpserver.NewErrorLog(s.logger),
	}
	limited := &limitedListener{Listener: listener, ctx: ctx, slots: s.connections}
	limited.attachTo(server)
	if err := httpserver.Serve(ctx, server, s.applyTLS(limited), shutdownTimeout); err != nil {
		return fmt.Errorf("serve the HTTP API on %s: %w", listener.Addr(), err)
	}
	return nil
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	s.counters.requests.Add(1)
	// Before it sends a response, net/http waits for any request body that the handler has not read.
	// Only the handlers of POST read one, and their responses without it are small enough to stay buffered.
	carrier := getConnection(request.Context())
	carrier.slot.setIdle(request.ContentLength != 0 && request.Method != http.MethodPost)
	defer carrier.slot.setIdle(true)
	defer carrier.releaseRequestSlots()
	s.requestBudget.waitAndCharge(requestCost)
	writer.Header().Set("Accepted-Height", strconv.FormatUint(s.getState().AcceptedHeight, 10))
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	endRequest, err := s.authorizeRequest(writer, request)
	if err == nil {
		defer endRequest()
		err = s.checkQuery(request)
	}
	if err != nil {
		// A transfer stream's body has no end for net/http to wait for.
		writer.Header().Set("Connection", "close")
		s.writeError(writer, err)
		return
	}
	s.router.ServeHTTP(writer, request)
}

func (s *Server) getState() *publishedState { return s.state.Load() }

// getCurrentState returns the State for a decision or a statement about the node's health.
func (s *Server) getCurrentState() *publishedState {
	s.backend.RefreshState()
	return s.getState()
}

// waitForHeight returns the State once it has reached height. It fails if the node does not serve
// reads, or if ctx ends first.
func (s *Server) waitForHeight(ctx context.Context, height uint64) (State, error) {
	return s.waitForHeightUnless(ctx, height, func(State) bool { return false })
}

// waitForHeightUnless is waitForHeight, and also returns a lower State for which isSufficient holds.
func (s *Server) waitForHeightUnless(ctx context.Context, height uint64, isSufficient func(State) bool) (State, error) {
	for {
		state := s.getCurrentState()
		if !state.ServesReads {
			return State{}, newUnavailableError(state.State)
		}
		if state.AcceptedHeight >= height || isSufficient(state.State) {
			return state.State, nil
		}
		select {
		case <-state.replaced:
		case <-ctx.Done():
			return State{}, newError(http.StatusServiceUnavailable, client.CodeHeightNotReached,
				"height %d is not accepted here yet; the accepted height is %d", height, state.AcceptedHeight).setHeight(state.AcceptedHeight)
		}
	}
}

// checkTakesTransfers fails unless the node takes new transfers. A stalled or lagging node takes them.
func checkTakesTransfers(state State) error {
	if !state.ServesReads || state.Health == client.HealthDraining {
		return newUnavailableError(state)
	}
	return nil
}
