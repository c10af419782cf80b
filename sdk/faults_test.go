package sdk_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
)

const (
	openedAccount = apitest.AccountCount
	// The opening and a later deposit each pay openedAccount this amount.
	depositAmount = 500
)

// scene is a network with an opened account that has got a deposit.
type scene struct {
	*apitest.Network
	t                *testing.T
	signer           *client.Signer
	key              client.PublicKey
	opening, deposit client.Result
}

func newScene(t *testing.T) *scene { return newSceneOn(t, apitest.StartForTest(t, 1)) }

func newSceneOn(t *testing.T, network *apitest.Network) *scene {
	s := &scene{Network: network, t: t}
	signer, err := client.NewSigner(s.Genesis.Hash.String())
	require.NoError(t, err)
	s.signer, s.key = signer, client.GetPublicKey(s.GetKey(openedAccount))
	s.AcceptBlock()
	s.opening = payInBlock(t, s.Network, signer.Sign(s.GetKey(0), client.NewOpening(0, s.key, depositAmount, 0)))
	s.AcceptBlock()
	s.deposit = payInBlock(t, s.Network, s.signDeposit(0, 1))
	return s
}

func (s *scene) signDeposit(from uint32, nonce uint64) client.Transfer {
	return s.signer.Sign(s.GetKey(from), client.Payment{From: from, To: openedAccount, Amount: depositAmount, Nonce: nonce, PublicKey: s.key})
}

// payInBlock accepts a block with transfers, and returns the result of the last.
func payInBlock(t *testing.T, network *apitest.Network, transfers ...client.Transfer) client.Result {
	node := client.New(network.Nodes[0].URL)
	results, err := node.SubmitBatch(t.Context(), transfers, 0)
	require.NoError(t, err)
	network.AcceptBlock()
	result, err := node.GetTransfer(t.Context(), results[len(results)-1].ID)
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, result.Status)
	return result
}

// newProxy forwards requests to the node that getURL names, with its streams.
func newProxy(getURL func() string) *httputil.ReverseProxy {
	return &httputil.ReverseProxy{
		FlushInterval: -1, ErrorLog: log.New(io.Discard, "", 0), Transport: &http.Transport{DisableKeepAlives: true},
		Rewrite: func(request *httputil.ProxyRequest) {
			target, _ := url.Parse(getURL()) // It is that of an apitest.Node.
			request.SetURL(target)
		},
	}
}

func (s *scene) newProxy() *httputil.ReverseProxy {
	return newProxy(func() string { return s.Nodes[0].URL })
}

func startServer(t *testing.T, handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).EnableFullDuplex() // HTTP/1.1 supports it.
		handler.ServeHTTP(writer, request)
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() }) // server.Close would wait for the streams.
	return server
}

// replaceAnswer returns a gateway that forwards a submission, and then answers any request by itself.
func replaceAnswer(statusCode int, body string, headers ...string) func(*scene) http.Handler {
	return func(s *scene) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/transfers" {
				s.newProxy().ServeHTTP(httptest.NewRecorder(), request)
			}
			for index := 0; index < len(headers); index += 2 {
				writer.Header().Set(headers[index], headers[index+1])
			}
			writer.Header().Set("Connection", "close")
			writer.WriteHeader(statusCode)
			_, _ = io.WriteString(writer, body)
		})
	}
}

// sendEndlessly returns an endpoint that follows prefix with a space at short intervals, so that no single read times out.
func sendEndlessly(prefix string) func(*scene) http.Handler {
	return func(s *scene) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			connection, _, err := http.NewResponseController(writer).Hijack()
			if err != nil {
				panic(err)
			}
			defer func() { _ = connection.Close() }()
			for text := prefix; err == nil && s.t.Context().Err() == nil; text = " " {
				_, err = io.WriteString(connection, text)
				time.Sleep(50 * time.Millisecond)
			}
		})
	}
}

func staySilent(s *scene) http.Handler {
	return http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-s.t.Context().Done() })
}

// mixUpAnswers gives the answer about account 0 for one about openedAccount, and another transfer's rejection for an acceptance.
func mixUpAnswers(s *scene) http.Handler {
	proxy := s.newProxy()
	replacer := strings.NewReplacer(s.signer.FormatID(s.signDeposit(1, 0).Payment), s.deposit.ID, `"status":"accepted"`, `"status":"rejected"`)
	proxy.ModifyResponse = func(response *http.Response) error {
		original := response.Body
		reader, writer := io.Pipe()
		go func() {
			defer func() { _ = original.Close() }()
			for lines := bufio.NewScanner(original); lines.Scan(); {
				_, _ = fmt.Fprintln(writer, replacer.Replace(lines.Text()))
			}
			_ = writer.Close()
		}()
		response.Body, response.ContentLength = reader, -1
		response.Header.Del("Content-Length")
		return nil
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Path = strings.Replace(request.URL.Path, fmt.Sprint("/accounts/", openedAccount), "/accounts/0", 1)
		proxy.ServeHTTP(writer, request)
	})
}

// dropParameter returns a cache whose key lacks the query parameter name, before the node that startNode returns.
func dropParameter(name string, startNode func(*scene) *apitest.Node) func(*scene) http.Handler {
	return func(s *scene) http.Handler {
		node := startNode(s)
		proxy := newProxy(func() string { return node.URL })
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method != http.MethodGet {
				panic(http.ErrAbortHandler)
			}
			query := request.URL.Query()
			query.Del(name)
			request.URL.RawQuery = query.Encode()
			proxy.ServeHTTP(writer, request)
		})
	}
}

// faults has the behavior of an endpoint that gives no provable answer. The client begins at the position of the deposit if hasPosition.
var faults = map[string]struct {
	newHandler  func(*scene) http.Handler
	hasPosition bool
}{
	"gateway's timeout":  {newHandler: replaceAnswer(http.StatusRequestTimeout, `{"code":"request_timeout","message":"too slow"}`)},
	"gateway's 404":      {newHandler: replaceAnswer(http.StatusNotFound, `{"code":"unknown_account","message":"no route"}`)},
	"gateway's 409":      {newHandler: replaceAnswer(http.StatusConflict, `{"code":"chain_replaced","message":"conflict"}`)},
	"gateway's 429":      {newHandler: replaceAnswer(http.StatusTooManyRequests, `{"code":"quota","message":""}`, "Retry-After", "Fri, 01 Jan 2100 00:00:00 GMT")},
	"gateway's 200":      {newHandler: replaceAnswer(http.StatusOK, `{"status":"accepted"}`+"\n")},
	"gateway's null":     {newHandler: replaceAnswer(http.StatusOK, "null\n")},
	"gateway's page":     {newHandler: replaceAnswer(http.StatusOK, "<html></html>\n")},
	"truncated answer":   {newHandler: replaceAnswer(http.StatusOK, `{"id":"`, "Content-Length", "1000")},
	"silence":            {newHandler: staySilent},
	"endless header":     {newHandler: sendEndlessly("HTTP/1.1 200 OK\r\nServer:")},
	"endless body":       {newHandler: sendEndlessly("HTTP/1.1 200 OK\r\n\r\n")},
	"another's answer":   {newHandler: mixUpAnswers},
	"another page":       {newHandler: dropParameter("after", func(s *scene) *apitest.Node { return s.Nodes[0] })},
	"an outdated answer": {newHandler: dropParameter("position", func(s *scene) *apitest.Node { return s.StartFork(s.t, s.opening.Height, 0).Nodes[0] }), hasPosition: true},
	"stalled node without the account": {newHandler: func(s *scene) http.Handler {
		node := s.StartFork(s.t, 0, 0).Nodes[0]
		node.SetHealth(client.HealthStalled)
		return newProxy(func() string { return node.URL })
	}},
}

// startEndpoints returns two faulty endpoints, which are a majority, and then a node.
func startEndpoints(s *scene, faultName string) (endpoints []string, position client.Position) {
	fault := faults[faultName]
	handler := fault.newHandler(s)
	if fault.hasPosition {
		position = s.deposit.Position
	}
	s.AcceptBlocksEvery(20 * time.Millisecond)
	return []string{startServer(s.t, handler).URL, startServer(s.t, handler).URL, s.Nodes[0].URL}, position
}

func TestEachCallGetsItsOwnAnswerPastFaultyEndpoints(t *testing.T) {
	t.Parallel()
	for faultName := range faults {
		t.Run(faultName, func(t *testing.T) {
			t.Parallel()
			runWithSDKs(t, func(t *testing.T, call driver) {
				s := newScene(t)
				endpoints, position := startEndpoints(s, faultName)
				checkCall := func(expected reply, requests ...request) {
					call.connect(position, callTimeout, endpoints...)
					var received reply
					for _, sent := range requests {
						received = call(sent)
					}
					received.NextCursor = ""
					require.Equal(t, expected, received, requests[0].Call)
				}
				after, entries := fmt.Sprint(s.opening.Height+1, "-0"), []entry{{s.deposit.ID, s.deposit.Height}}
				checkCall(reply{Balance: 2 * depositAmount}, request{Call: "account", Account: openedAccount})
				checkCall(reply{Entries: entries}, request{Call: "statement", Account: openedAccount, After: after, Limit: 10})
				checkCall(reply{Entries: entries}, request{Call: "follow", Account: openedAccount, After: after}, request{Call: "next"})
				transfer := s.signDeposit(1, 0)
				id := s.signer.FormatID(transfer.Payment)
				checkCall(reply{ID: id, Status: client.StatusAccepted}, request{Call: "submit", ID: id, Transfer: transfer})
			})
		})
	}
}

// The Pool gets the healthy node only after a faulty endpoint has answered, or failed to.
func TestPoolGetsItsOwnAnswerPastFaultyEndpoints(t *testing.T) {
	t.Parallel()
	for faultName, fault := range faults {
		t.Run(faultName, func(t *testing.T) {
			t.Parallel()
			s := newScene(t)
			handler, healthy := fault.newHandler(s), s.newProxy()
			s.AcceptBlocksEvery(20 * time.Millisecond)
			var streamCount atomic.Int32
			server := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPost && streamCount.Add(1) == 1 {
					ctx, cancel := context.WithTimeout(request.Context(), time.Second)
					defer cancel()
					handler.ServeHTTP(writer, request.WithContext(ctx))
				} else {
					healthy.ServeHTTP(writer, request)
				}
			}))
			pool, err := client.NewPool([]client.Endpoint{{URL: server.URL}}, client.PoolOptions{FixedEndpoints: true})
			require.NoError(t, err)
			defer pool.Close()
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
			defer cancel()
			transfer := s.signDeposit(1, 0)
			answer, err := pool.SubmitAndWait(ctx, transfer)
			require.NoError(t, err)
			require.Equal(t, []string{s.signer.FormatID(transfer.Payment), client.StatusAccepted}, []string{answer.ID, answer.Status})
		})
	}
}

// Each call has time for only one silent endpoint.
func TestRepeatedCallGetsPastSilentEndpoints(t *testing.T) {
	t.Parallel()
	runWithPackages(t, func(t *testing.T, call driver) {
		s := newScene(t)
		silent := startServer(t, staySilent(s)).URL
		call.connect(client.Position{}, 500*time.Millisecond, silent+"/a", silent+"/b", s.Nodes[0].URL)
		for range 60 {
			if received := call(request{Call: "account", Account: openedAccount}); received.Error != "UnavailableError" {
				require.Equal(t, reply{Balance: 2 * depositAmount}, received)
				return
			}
		}
		t.Fatal("no call reached the third endpoint")
	})
}

// A slow machine only lowers the number of requests.
func TestRetriesAreDelayed(t *testing.T) {
	t.Parallel()
	const timeout, roundInterval = time.Second, 250 * time.Millisecond
	for _, retryAfter := range []string{"Fri, 01 Jan 2100 00:00:00 GMT", "-1", "nan", "0"} {
		t.Run(retryAfter, func(t *testing.T) {
			t.Parallel()
			runWithPackages(t, func(t *testing.T, call driver) {
				var requestCount atomic.Int64
				handler := replaceAnswer(http.StatusTooManyRequests, `{"code":"overloaded","message":"","accepted_height":1}`, "Retry-After", retryAfter)(nil)
				call.connect(client.Position{}, timeout, startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					requestCount.Add(1)
					handler.ServeHTTP(writer, request)
				})).URL)
				require.Equal(t, "UnavailableError", call(request{Call: "account"}).Error)
				require.LessOrEqual(t, requestCount.Load(), int64(2*timeout/roundInterval))
			})
		})
	}
}
