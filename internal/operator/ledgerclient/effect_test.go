package ledgerclient

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
)

// effectCase is one way in which a submission ends, from the table "It can still take effect" of docs/api.md.
type effectCase struct {
	// isTaken says that the first submission reaches the node's pool.
	isTaken bool
	// result is the node's answer. Without one, writeFailure answers a POST, and a stream just ends.
	result       client.Result
	writeFailure func(http.ResponseWriter)
	// laterResult, if set, answers every further submission.
	laterResult client.Result
	// isRetried says that a Pool keeps sending the transfer, which may therefore take effect.
	isRetried bool
}

func writeRawFailure(statusCode int, contentLength, body string) func(http.ResponseWriter) {
	return func(writer http.ResponseWriter) {
		if contentLength != "" {
			writer.Header().Set("Content-Length", contentLength)
		}
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, body)
	}
}

var (
	invalidResult = client.Result{Status: client.StatusRefused, Reason: client.CodeBadSignature}
	abortResponse = func(http.ResponseWriter) { panic(http.ErrAbortHandler) }

	effectCases = map[string]effectCase{
		"accepted":                      {result: client.Result{Status: client.StatusAccepted}},
		"rejected":                      {result: client.Result{Status: client.StatusRejected, Reason: client.ReasonNonceExpired}},
		"pruned":                        {result: client.Result{Status: client.StatusPruned}},
		"refused":                       {result: client.Result{Status: client.StatusRefused, Reason: client.CodePoolFull}, isRetried: true},
		"error without results":         {result: invalidResult},
		"pending":                       {isTaken: true, isRetried: true, result: client.Result{Status: client.StatusPending}},
		"pending in an error":           {isTaken: true, isRetried: true, result: client.Result{Status: client.StatusPending, Reason: client.CodeUnavailable}},
		"no answer":                     {isTaken: true, isRetried: true, writeFailure: abortResponse},
		"no answer, then a wrong check": {isTaken: true, writeFailure: abortResponse, laterResult: invalidResult},
		"truncated error":               {isTaken: true, isRetried: true, writeFailure: writeRawFailure(http.StatusTooManyRequests, "1000", `{"code":"pool_full","results":[`)},
		"proxy's page":                  {isTaken: true, isRetried: true, writeFailure: writeRawFailure(http.StatusGatewayTimeout, "", "<html></html>")},
		"proxy's JSON":                  {isTaken: true, isRetried: true, writeFailure: writeRawFailure(http.StatusServiceUnavailable, "", `{"code":"unavailable","message":"upstream"}`)},
	}
)

// effectServer answers submissions as its effectCase says.
type effectServer struct {
	effectCase
	node            *apitest.Node
	submissionCount atomic.Int64
	// cancel ends the caller's wait.
	cancel context.CancelFunc
}

func (e *effectServer) takeSubmission() client.Result {
	isFirst := e.submissionCount.Add(1) == 1
	switch {
	case isFirst && e.isTaken:
		e.node.Submit([]api.Submission{{Transfer: chain.Transfer{Payment: payment}}})
	case !isFirst && e.laterResult.Status != "":
		return e.laterResult
	case !isFirst && e.isRetried:
		e.cancel()
	}
	return e.result
}

func (e *effectServer) servePost(writer http.ResponseWriter, _ *http.Request) {
	var document any
	result := e.takeSubmission()
	result.ID = payment.FormatID(chain.Hash{})
	switch result.Reason {
	case client.CodeBadSignature:
		writer.WriteHeader(http.StatusUnprocessableEntity)
		document = client.Error{Code: result.Reason}
	case client.CodePoolFull, client.CodeUnavailable:
		writer.WriteHeader(http.StatusServiceUnavailable)
		document = client.Error{Code: result.Reason, Results: []client.Result{result}}
	default:
		document = result
	}
	if e.writeFailure != nil {
		e.writeFailure(writer)
	} else {
		_ = json.NewEncoder(writer).Encode(document)
	}
}

func (e *effectServer) serveStream(writer http.ResponseWriter, request *http.Request) {
	controller, lines := http.NewResponseController(writer), bufio.NewScanner(request.Body)
	writeEvent := func(event client.StreamEvent) error {
		return errors.Join(json.NewEncoder(writer).Encode(event), controller.Flush())
	}
	// A node sends this too. Without it, net/http drops the request's body if the response arrives first.
	writer.Header().Set("Accepted-Height", "0")
	writer.WriteHeader(http.StatusContinue)
	err := errors.Join(controller.EnableFullDuplex(), writeEvent(client.StreamEvent{GenesisHash: e.node.GetStatus().GenesisHash, Health: client.HealthServing, Node: e.node.Name}))
	for index := uint64(0); err == nil && lines.Scan(); {
		if len(lines.Bytes()) == 0 {
			continue
		}
		result := e.takeSubmission()
		if index++; result.Status == "" || result.Status == client.StatusPending {
			break
		}
		err = writeEvent(client.StreamEvent{Index: index, Result: &result})
	}
	_ = controller.SetReadDeadline(time.Now()) // Otherwise net/http closes the connection only after the request's body has ended.
	panic(http.ErrAbortHandler)
}

// interposeProxy gives node the address of a proxy, which passes on the requests that router lacks.
func interposeProxy(t *testing.T, node *apitest.Node, router *http.ServeMux) *httputil.ReverseProxy {
	target, err := url.Parse(node.URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport, proxy.ErrorHandler = &http.Transport{DisableKeepAlives: true}, func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	router.Handle("/", proxy)
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	node.URL = server.URL
	return proxy
}

func TestCallerLearnsWhetherASubmissionCanStillTakeEffect(t *testing.T) {
	isPending := func(result client.Result) bool { return result.Status == client.StatusPending }
	senders := map[string]func(context.Context, *Client, string, client.Transfer) (client.Result, error){
		"Client": func(ctx context.Context, _ *Client, nodeURL string, transfer client.Transfer) (client.Result, error) {
			return client.New(nodeURL).Submit(ctx, transfer, 0)
		},
		"Pool": func(ctx context.Context, ledger *Client, _ string, transfer client.Transfer) (client.Result, error) {
			pool, err := ledger.openPool(ctx)
			if err != nil {
				return client.Result{}, err
			}
			defer pool.Close()
			answer, err := pool.SubmitAndWait(ctx, transfer)
			return answer.Result, err
		},
		"transfer": func(ctx context.Context, ledger *Client, _ string, _ client.Transfer) (client.Result, error) {
			if receipt, _ := ledger.SendPayment(ctx, payment); receipt != nil {
				return receipt.Result, nil
			}
			return client.Result{Status: client.StatusRefused}, nil // Any error without a Receipt says so.
		},
	}
	for caseName, test := range effectCases {
		for senderName, send := range senders {
			t.Run(senderName+"/"+caseName, func(t *testing.T) {
				t.Parallel()
				network, ledger := startNetwork(t)
				ctx, cancel := context.WithTimeout(t.Context(), apitest.WaitTimeout)
				defer cancel()
				server, router := &effectServer{effectCase: test, node: network.Nodes[0], cancel: cancel}, http.NewServeMux()
				router.HandleFunc("POST /v1/transfers", server.servePost)
				router.HandleFunc("POST /v1/transfers/stream", server.serveStream)
				interposeProxy(t, server.node, router)

				result, err := send(ctx, ledger, server.node.URL, network.Sign(payment.From, payment.To, payment.Amount, 0))
				canTakeEffect := err != nil || isPending(result)
				if failure, isNodeError := errors.AsType[*client.Error](err); isNodeError {
					canTakeEffect = slices.ContainsFunc(failure.Results, isPending)
				}
				require.Positive(t, server.submissionCount.Load())
				require.NotErrorIs(t, ctx.Err(), context.DeadlineExceeded)
				require.Equal(t, test.isTaken || test.isRetried && senderName != "Client", canTakeEffect, "result %+v, error %v", result, err)
			})
		}
	}
}
