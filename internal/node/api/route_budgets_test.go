package api

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/platform/knownissue"
)

func (stalledBackend) ListEndpoints() []client.Endpoint              { return nil }
func (stalledBackend) ListMembers() ([]client.Member, uint64, error) { return nil, 1, nil }
func (stalledBackend) BeginDrain(string) error                       { return nil }
func (stalledBackend) ChangeArchives(client.ArchiveChange) error     { return nil }

func formatRequest(method, target, body string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", method, target, len(body), body)
}

// routeBounds has a request of one route. Only a route whose handler does no work lacks a budget beyond
// Server.requestBudget, and only one with a small answer lacks a limit beyond Server.connections.
type routeBounds struct {
	target, body string
	budget       *checkBudget
	limit        *concurrencyLimit
}

func listRouteBounds(s *Server) map[string]routeBounds {
	return map[string]routeBounds{
		"GET /healthz":                       {"/healthz", "", nil, nil},
		"GET /readyz":                        {"/readyz", "", nil, nil},
		"GET /metrics":                       {"/metrics", "", s.readBudget, s.metricReads},
		"GET /v1/status":                     {"/v1/status", "", s.statusBudget.turns, nil},
		"GET /v1/network":                    {"/v1/network", "", s.networkBudget, nil},
		"GET /v1/supply":                     {"/v1/supply", "", s.smallReadBudget, nil},
		"GET /v1/accounts/{index}":           {"/v1/accounts/5", "", s.smallReadBudget, nil},
		"GET /v1/transfers/{id}":             {"/v1/transfers/" + chain.Payment{}.FormatID(s.genesis.Hash), "", s.smallReadBudget, s.lookups},
		"GET /v1/roster":                     {"/v1/roster", "", s.readBudget, s.accountPages},
		"GET /v1/accounts":                   {"/v1/accounts", "", s.readBudget, s.accountPages},
		"GET /v1/account-changes":            {"/v1/account-changes", "", s.readBudget, s.accountPages},
		"GET /v1/traces":                     {"/v1/traces?from=1&to=1", "", s.readBudget, s.traceReads},
		"GET /v1/blocks/{height}":            {"/v1/blocks/1", "", s.readBudget, s.blockReads},
		"GET /v1/blocks":                     {"/v1/blocks?from=1&to=1", "", s.readBudget, s.blockStreams},
		"GET /v1/accounts/{index}/transfers": {"/v1/accounts/0/transfers", "", s.readBudget, s.statementReads},
		"POST /v1/drain":                     {"/v1/drain", `{"token":"a"}`, s.smallReadBudget, nil},
		"POST /v1/archives":                  {"/v1/archives", `{"kind":"discard","epoch":0,"request_height":1,"token":"a"}`, s.smallReadBudget, nil},
		"POST /v1/transfers":                 {"/v1/transfers", strings.Repeat(" ", smallBodyBytes) + "{}", s.budget, s.largeBodies},
		"POST /v1/transfers/stream":          {"/v1/transfers/stream", "\n", s.budget, s.transferStreams},
	}
}

func (stalledBackend) FindNonceUse(context.Context, chain.NonceKey) (chain.NonceUse, error) {
	return chain.NonceUse{}, ErrNonceUnused
}

func TestEveryRouteHasABudgetAndALimit(t *testing.T) {
	const debtTime = 500 * time.Millisecond
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		p.PublishState(State{AcceptedHeight: 1, Health: client.HealthServing, ServesReads: true, IsConfirmed: true})
		routes := listRouteBounds(p.Server)
		require.ElementsMatch(t, slices.Collect(maps.Keys(p.queryParameters)), slices.Collect(maps.Keys(routes)), "each route needs an entry in listRouteBounds")
		routes["GET /openapi.json"], routes["GET /"] = routeBounds{target: "/openapi.json"}, routeBounds{target: "/unknown"}
		for pattern, route := range routes {
			sendRequest := func() int {
				near, far := net.Pipe()
				defer func() { require.NoError(t, near.Close()) }()
				p.accepted <- far
				go func() { _, _ = near.Write([]byte(formatRequest(strings.Fields(pattern)[0], route.target, route.body))) }() // A refusal leaves the body unread.
				statusCode, err := p.readResponse(near)
				require.NoError(t, err, pattern)
				return statusCode
			}
			for _, budget := range []*checkBudget{p.requestBudget, route.budget} {
				if budget != nil {
					startedAt := time.Now()
					for budget.cpuTime.ReserveN(startedAt, int(checkBurst)).DelayFrom(startedAt) < debtTime {
					}
					require.Less(t, sendRequest(), http.StatusInternalServerError, pattern)
					require.GreaterOrEqual(t, time.Since(startedAt), debtTime-time.Millisecond, pattern)
				}
			}
			if route.limit != nil {
				require.NoError(t, route.limit.slots.Acquire(t.Context(), int64(route.limit.capacity)))
				require.Equal(t, http.StatusTooManyRequests, sendRequest(), pattern)
				route.limit.slots.Release(int64(route.limit.capacity))
			}
		}
	})
}

func TestRequestsAndWaitingReadsAreCharged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startedAt := newCheckBudget(1), time.Now()
		for range time.Second / requestCost {
			budget.waitAndCharge(requestCost)
		}
		require.InDelta(t, 2*time.Second, time.Since(startedAt), float64(3*checkBurst))
		for cost, expected := range map[time.Duration]time.Duration{time.Millisecond: 2 * time.Second, time.Microsecond: time.Second} {
			budget, startedAt = newCheckBudget(1), time.Now()
			for range 1000 {
				budget.runWithoutTurn(cost, func() { time.Sleep(time.Millisecond) })
			}
			require.InDelta(t, expected, time.Since(startedAt), float64(3*checkBurst))
		}
	})
}

func TestConcurrentWaitsAreChargedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, startedAt := newCheckBudget(1), time.Now()
		var reads sync.WaitGroup
		for range 1000 {
			reads.Go(func() { budget.runWithoutTurn(checkBurst, func() { time.Sleep(checkBurst) }) })
		}
		reads.Wait()
		budget.waitAndCharge(0)
		require.Less(t, time.Since(startedAt), 3*checkBurst)
	})
}

// largeBlockBackend has three parts of transfers in block 1, and takes readTime for a read.
type largeBlockBackend struct {
	stalledBackend
	readTime time.Duration
}

func (b largeBlockBackend) ReadBlock(ctx context.Context, height uint64) (chain.ExecutedBlock, error) {
	if time.Sleep(b.readTime); height > 1 {
		return b.stalledBackend.ReadBlock(ctx, height)
	}
	const transferCount = 3000
	block := chain.NewBlock(chain.Header{Rules: chain.Rules1, Height: height}, nil, make([]chain.Transfer, transferCount))
	return chain.ExecutedBlock{Block: block, Outcomes: slices.Repeat([]chain.Outcome{chain.Accepted}, transferCount)}, nil
}

func TestSlowReadersOfLargeBlocksKeepTheirConnections(t *testing.T) {
	for _, target := range []string{"/v1/blocks/1", "/v1/blocks?from=1&to=1"} {
		runWithPipeBackend(t, largeBlockBackend{}, func(t *testing.T, p *pipeServer) {
			p.PublishState(State{AcceptedHeight: 1, Health: client.HealthServing, ServesReads: true})
			var connections []net.Conn
			for range maxBlockReads {
				connections = append(connections, p.writeRequest(formatRequest("GET", target, "")))
			}
			time.Sleep(writeTimeout / 2)
			for _, connection := range connections {
				statusCode, err := p.readResponse(connection)
				require.Equal(t, []any{http.StatusOK, nil}, []any{statusCode, err}, target)
			}
		})
	}
}

func TestReadKeepsItsSlotAfterItsClientHasLeft(t *testing.T) {
	runWithPipeBackend(t, largeBlockBackend{readTime: time.Second}, func(t *testing.T, p *pipeServer) {
		p.PublishState(State{AcceptedHeight: 2, Health: client.HealthServing, ServesReads: true})
		require.NoError(t, p.writeRequest(formatRequest("GET", "/v1/blocks/2", "")).Close())
		synctest.Wait()
		require.False(t, p.blockReads.slots.TryAcquire(maxBlockReads))
		time.Sleep(2 * time.Second)
		require.True(t, p.blockReads.slots.TryAcquire(maxBlockReads))
	})
}

func TestFewWaitersLookForAHolderToEvict(t *testing.T) {
	const waiterCount = 10 * maxEvictors
	synctest.Test(t, func(t *testing.T) {
		limit, countBefore := newConcurrencyLimit("reads", 1, time.Second), runtime.NumGoroutine()
		for range waiterCount {
			go limit.waitForSlot(t.Context(), 1, func() {})
		}
		synctest.Wait()
		require.Less(t, runtime.NumGoroutine()-countBefore, waiterCount+2*maxEvictors)
	})
}

func TestLookupWorkersAreSharedAmongRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newLookupServer(distantBackend{latency: time.Millisecond, isLocal: true})
		submitters := make([]*submitter, maxTransferStreams)
		for index := range submitters {
			u := &submitter{server: server, target: newSubscriber(), ctx: context.WithValue(t.Context(), connectionKey{}, &connection{slot: &slot{}})}
			waiters := make([]*waiter, 100)
			for nonce := range waiters {
				waiters[nonce] = &waiter{receivedAt: time.Now(), Submission: Submission{Transfer: chain.Transfer{Payment: chain.Payment{From: uint32(index), Nonce: uint64(nonce)}}}}
			}
			u.startLookups(server.waiters.confirmWaiters(server.waiters.addWaiters(u.target, waiters), slices.Repeat([]error{ErrNonceSettled}, len(waiters))))
			submitters[index] = u
		}
		time.Sleep(50*time.Millisecond + time.Microsecond)
		synctest.Wait()
		workerCount := 0
		for _, u := range submitters {
			u.mutex.Lock()
			workerCount += len(slices.DeleteFunc(slices.Clone(u.localLookups.isWorkerRunning[:]), func(isRunning bool) bool { return !isRunning }))
			u.mutex.Unlock()
		}
		require.LessOrEqual(t, workerCount, maxLookupWorkers)
		for _, u := range submitters {
			u.workers.Wait()
			require.Equal(t, 100, server.waiters.countAnswers(u.target))
		}
		require.Equal(t, maxLookupsPerRequest, server.countWorkersPerQueue())
	})
}

func TestFewSmallRequestsWaitForATurn(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		threadCount := int64(runtime.GOMAXPROCS(0)+1) / 2
		require.True(t, p.budget.threads.TryAcquire(threadCount))
		defer p.budget.threads.Release(threadCount)
		for range 2 * maxSmallChecks {
			p.writeRequest(formatRequest("POST", "/v1/transfers", "{}"))
		}
		require.EqualValues(t, maxSmallChecks, p.budget.waitingCount.Load())
	})
}

func TestStreamsShareARound(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		stream := &transferStream{submitter: &submitter{server: p.Server, connection: &connection{turnSize: maxTurnSize}}}
		for waitingCount, expected := range map[int64]int{0: maxTurnSize, maxTransferStreams - 1: maxRoundSize / maxTransferStreams} {
			p.budget.waitingCount.Store(waitingCount)
			reader := bufio.NewReader(strings.NewReader(strings.Repeat("{}\n", 2*maxTurnSize)))
			line, err := reader.ReadSlice('\n')
			require.NoError(t, err)
			require.Len(t, stream.checkLines(line, reader, time.Now()), expected)
		}
	})
}

// catchingUpBackend has noticed a pause that the Server's State does not show yet.
type catchingUpBackend struct{ stalledBackend }

func (catchingUpBackend) GetKeyTable() (*keytable.Table, error) { return nil, ErrUnavailable }

func TestTransferThatTheNodeCannotCheckIsNotInvalid(t *testing.T) {
	runWithPipeBackend(t, catchingUpBackend{}, func(t *testing.T, p *pipeServer) {
		body, err := json.Marshal(client.Transfer{Signature: p.signer.Sign(chain.Payment{}).Signature})
		require.NoError(t, err)
		startedAt := time.Now()
		statusCode, err := p.readResponse(p.writeRequest(formatRequest("POST", "/v1/transfers", string(body))))
		require.Equal(t, []any{http.StatusServiceUnavailable, nil, time.Duration(0)}, []any{statusCode, err, time.Since(startedAt)})
		require.Zero(t, p.GetCounters()["api_invalid_transfers"])
	})
}

// A busy connection's size is from heap profiles under scripts/measure-budgets, and the others from the comments on the limits.
func TestLimitsTogetherFitTheMemoryCap(t *testing.T) {
	const memoryCap, maxConnections, connectionBytes = 192 << 20, 4096, 27 << 10
	resultBytes := int(reflect.TypeFor[waiter]().Size() + reflect.TypeFor[client.Result]().Size())
	var violation error
	if total := maxConnections*connectionBytes + maxBatchResults*resultBytes + maxBlockStreams<<19 + maxAccountPages*7<<20; total > memoryCap {
		violation = fmt.Errorf("the limits allow %d MiB, expected at most %d", total>>20, memoryCap>>20)
	}
	knownissue.ExpectFailure(t, "busy-connections-exceed-memory", violation)
}
