package conformance_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/ledgerclient"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/operator/spec"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/verify/conformance"
	"rowena.example/snownet/internal/verify/finding"
)

func TestInterruptedCheckIsRefundedByCloseOrByNextCommand(t *testing.T) {
	network, node := startNetwork(t, 1000)
	requireBalances := func(expected ...string) {
		page, err := client.New(node.APIURL).ListAccounts(t.Context(), 2, 2)
		require.NoError(t, err)
		require.Equal(t, expected, page.Balances)
	}
	for _, isCloseInterrupted := range []bool{false, true} {
		suite, err := conformance.Open(t.Context(), network, accountset.NewPrefix(4))
		require.NoError(t, err)
		interrupted, cancel := context.WithCancel(t.Context())
		suite.RunNamedCheck(interrupted, "exact_balance", startProxy(t, node, func(_ string, answer *response) {
			if strings.Contains(answer.body, `"status":"accepted"`) {
				cancel()
			}
		}), 1)
		cancel()
		requireBalances("0", "2000")
		if isCloseInterrupted {
			require.Error(t, suite.Close(interrupted))
			openSuite(t, network)
		} else {
			require.NoError(t, suite.Close(t.Context()))
		}
		requireBalances("1000", "1000")
	}
}

// An unreadable record ends the check at the write that records its refund, as a kill can.
func TestRefundThatCouldNotBeRecordedIsPaidOnce(t *testing.T) {
	network, node := startNetwork(t, 1000)
	for _, isCloseInterrupted := range []bool{false, true} {
		suite, err := conformance.Open(t.Context(), network, accountset.NewPrefix(4))
		require.NoError(t, err)
		invertFirstByte := func() {
			paths, err := filepath.Glob(filepath.Join(network.GetDirectory(), spec.LeaseDirectoryName, "*.refunds"))
			if assert.NoError(t, err) && assert.Len(t, paths, 1) {
				data, err := os.ReadFile(paths[0])
				assert.NoError(t, err)
				data[0] = ^data[0]
				assert.NoError(t, os.WriteFile(paths[0], data, 0o600))
			}
		}
		damageRecord := sync.OnceFunc(invertFirstByte)
		suite.RunNamedCheck(t.Context(), "amounts", startProxy(t, node, func(_ string, answer *response) {
			if strings.Contains(answer.body, `"status":"accepted"`) {
				damageRecord()
			}
		}), 1)
		invertFirstByte()
		if isCloseInterrupted {
			interrupted, cancel := context.WithCancel(t.Context())
			cancel()
			require.Error(t, suite.Close(interrupted))
			openSuite(t, network)
		} else {
			require.NoError(t, suite.Close(t.Context()))
		}
		page, err := client.New(node.APIURL).ListAccounts(t.Context(), 2, 2)
		require.NoError(t, err)
		require.Equal(t, []string{"1000", "1000"}, page.Balances)
	}
}

func TestFirstReadsCoverEarlierCommands(t *testing.T) {
	network, node := startNetwork(t, 1000)
	_, exitStatus := runCheckCommand(t, network)
	require.Zero(t, exitStatus)
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	earlier, err := ledger.ReadAccount(t.Context(), 2)
	require.NoError(t, err)

	target, err := url.Parse(node.APIURL)
	require.NoError(t, err)
	var readCount atomic.Int64
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if request.SetURL(target); strings.HasPrefix(request.In.URL.Path, "/v1/accounts/") {
			minHeight, _ := strconv.ParseUint(request.In.URL.Query().Get("min_height"), 10, 64)
			assert.GreaterOrEqual(t, minHeight, earlier.AcceptedHeight)
			readCount.Add(1)
		}
	}})
	defer proxy.Close()
	node.APIURL = proxy.URL
	require.Equal(t, finding.Pass, openSuite(t, network).RunNamedCheck(t.Context(), "retry", node, 1).Verdict)
	require.Positive(t, readCount.Load())
}

func TestUnavailableHistoryFailsOnlyWhileArchiveServes(t *testing.T) {
	network, node := startNetwork(t, 1000)
	_, err := cluster.Add(t.Context(), network, cluster.AddOptions{Count: 2, Archive: true})
	require.NoError(t, err)
	suite := openSuite(t, network)
	proxy := startProxy(t, node, func(path string, answer *response) {
		if strings.HasPrefix(path, "/v1/blocks/") {
			answer.statusCode = http.StatusServiceUnavailable
		}
	})
	require.Equal(t, finding.Fail, suite.RunNamedCheck(t.Context(), "history", proxy, 0).Verdict)
	_, err = cluster.Fault(t.Context(), network, cluster.FaultOptions{Action: host.Stop, Selector: plan.Selector{Names: []string{"n2"}}})
	require.NoError(t, err)
	result := suite.RunNamedCheck(t.Context(), "history", proxy, 0)
	require.Equal(t, finding.Unchecked, result.Verdict, result.Message)
}

// The other client's payment arrives after the check's own transfer, and before it reads the receiver's balance.
func TestPaymentToACheckedAccountStaysThere(t *testing.T) {
	network, node := startNetwork(t, 1000)
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	seed, err := network.GetAccountSeed()
	require.NoError(t, err)
	api, signer := client.New(node.APIURL), keys.NewSigner(seed, ledger.Genesis.Hash)
	for index, test := range []struct {
		name     string
		expected finding.Verdict
	}{{"blocks", finding.Pass}, {"amounts", finding.Unchecked}} {
		suite, err := conformance.Open(t.Context(), network, accountset.NewPrefix(6))
		require.NoError(t, err)
		sender := uint32(2 + 2*index)
		payment := client.Payment{From: 500, To: sender + 1, Amount: 70, Nonce: uint64(index)}
		pay := sync.OnceFunc(func() {
			result, err := api.Submit(t.Context(), client.Transfer{Payment: payment, Signature: signer.Sign(chain.Payment(payment)).Signature}, 20*time.Second)
			assert.NoError(t, err)
			assert.Equal(t, client.StatusAccepted, result.Status)
		})
		result := suite.RunNamedCheck(t.Context(), test.name, startProxy(t, node, func(path string, _ *response) {
			if path == "/v1/transfers" {
				pay()
			}
		}), 1+index)
		require.NoError(t, suite.Close(t.Context()))
		assert.Equal(t, test.expected, result.Verdict, result.Message)
		page, err := api.ListAccounts(t.Context(), sender, 2)
		require.NoError(t, err)
		assert.Equal(t, []string{"1000", "1070"}, page.Balances, test.name)
	}
}

// The other client takes the sender's next nonce after the check has read it.
func TestPaymentFromACheckedAccountIsNoViolation(t *testing.T) {
	network, node := startNetwork(t, 1000)
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	for index, name := range []string{"amounts", "nonce_order"} {
		suite, err := conformance.Open(t.Context(), network, accountset.NewPrefix(6))
		require.NoError(t, err)
		sender := uint32(2 + 2*index)
		pay := sync.OnceFunc(func() {
			receipt, err := ledger.SendPayment(t.Context(), chain.Payment{From: sender, To: 500, Amount: 70})
			if assert.NoError(t, err) {
				assert.Equal(t, client.StatusAccepted, receipt.Status)
			}
		})
		result := suite.RunNamedCheck(t.Context(), name, startProxy(t, node, func(path string, _ *response) {
			if path == fmt.Sprintf("/v1/accounts/%d", sender+1) {
				pay()
			}
		}), 1+index)
		require.NoError(t, suite.Close(t.Context()))
		assert.Equal(t, finding.Unchecked, result.Verdict, result.Message)
		assert.Contains(t, result.Message, "account 500")
	}
}

// The check's transfer never reaches the node, and another client then makes an equal payment.
func TestEqualPaymentOfAnotherClientIsNotRefunded(t *testing.T) {
	network, node := startNetwork(t, 1000)
	ledger, err := ledgerclient.New(network)
	require.NoError(t, err)
	target, err := url.Parse(node.APIURL)
	require.NoError(t, err)
	interrupted, cancel := context.WithCancel(t.Context())
	defer cancel()
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			cancel()
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	suite, err := conformance.Open(t.Context(), network, accountset.NewPrefix(4))
	require.NoError(t, err)
	proxied := node
	proxied.APIURL = proxy.URL
	suite.RunNamedCheck(interrupted, "retry", proxied, 1)

	receipt, err := ledger.SendPayment(t.Context(), chain.Payment{From: 2, To: 3, Amount: 3})
	require.NoError(t, err)
	require.Equal(t, client.StatusAccepted, receipt.Status)
	require.NoError(t, suite.Close(t.Context()))
	page, err := client.New(node.APIURL).ListAccounts(t.Context(), 2, 2)
	require.NoError(t, err)
	require.Equal(t, []string{"997", "1003"}, page.Balances)
}
