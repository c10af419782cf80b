package conformance_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/cli"
	"rowena.example/snownet/internal/operator/apply"
	"rowena.example/snownet/internal/operator/cluster"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/operator/inventory"
	"rowena.example/snownet/internal/operator/plan"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/verify/conformance"
	"rowena.example/snownet/internal/verify/finding"
)

const accountCount = 1000

// TestMain makes the test binary act as snownet when the launcher runs it as a release.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		exitStatus := cli.Execute(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
		stop()
		os.Exit(exitStatus)
	}
	os.Exit(m.Run())
}

// startNetwork starts a network of one validator.
func startNetwork(t *testing.T, balance uint64) (*apply.Executor, inventory.Node) {
	if testing.Short() {
		t.Skip("starts a validator process")
	}
	t.Parallel()
	network, err := apply.NewExecutor(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() {
		_, err := cluster.Down(context.Background(), network, cluster.DownOptions{Delete: true})
		require.NoError(t, err)
	})
	report, err := cluster.Up(t.Context(), network, cluster.UpOptions{NodeCount: 1, AccountCount: accountCount, Balance: &balance})
	require.NoError(t, err)
	return network, report.Nodes[0].Node
}

func runCheckCommand(t *testing.T, network *apply.Executor) (report conformance.Report, exitStatus int) {
	var stdout bytes.Buffer
	exitStatus = cli.Execute(t.Context(), []string{"check", "--json", "--dir", network.GetDirectory()}, nil, &stdout, io.Discard)
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &report))
	return report, exitStatus
}

// response is a node's answer, which a test may change.
type response struct {
	statusCode int
	body       string
}

// startProxy returns node with the address of a proxy that passes each of its answers through edit.
func startProxy(t *testing.T, node inventory.Node, edit func(path string, answer *response)) inventory.Node {
	target := node.APIURL
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		forwarded, _ := http.NewRequestWithContext(request.Context(), request.Method, target+request.URL.RequestURI(), bytes.NewReader(body))
		received, err := inventory.NewHTTPClient(credential.Connector{}, -1).Do(forwarded)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer func() { _ = received.Body.Close() }()
		body, _ = io.ReadAll(received.Body)
		answer := response{received.StatusCode, string(body)}
		edit(request.URL.Path, &answer)
		writer.Header().Set("Accepted-Height", received.Header.Get("Accepted-Height"))
		writer.Header().Set("Retry-After", "1")
		writer.WriteHeader(answer.statusCode)
		_, _ = io.WriteString(writer, answer.body)
	}))
	t.Cleanup(server.Close)
	node.APIURL = server.URL
	return node
}

func openSuite(t *testing.T, network *apply.Executor) *conformance.Suite {
	suite, err := conformance.Open(t.Context(), network, accountset.NewPrefix(2*len(conformance.ListCheckNames())))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, suite.Close(context.Background())) })
	return suite
}

func TestCorrectNodePassesAndKeepsItsBalances(t *testing.T) {
	const balance = 1 << 40
	network, node := startNetwork(t, balance)
	report, exitStatus := runCheckCommand(t, network)
	require.Zero(t, exitStatus, report.Format())
	for _, result := range report.Nodes[0].Results {
		require.Equal(t, finding.Pass, result.Verdict, result.Check)
	}
	page, err := client.New(node.APIURL).ListAccounts(t.Context(), 0, accountCount)
	require.NoError(t, err)
	for index, text := range page.Balances {
		require.Equal(t, "1099511627776", text, "account %d", index)
	}

	_, err = cluster.Fault(t.Context(), network, cluster.FaultOptions{Action: host.Stop, Selector: plan.Selector{All: true}})
	require.NoError(t, err)
	_, exitStatus = runCheckCommand(t, network)
	require.Equal(t, 3, exitStatus, "a stopped network")
}

func TestEmptyAccountsSkipOnlyTheChecksThatMoveMoney(t *testing.T) {
	network, node := startNetwork(t, 0)
	suite := openSuite(t, network)
	require.True(t, suite.RunNamedCheck(t.Context(), "exact_balance", node, 1).IsSkipped)
	require.Equal(t, finding.Pass, suite.RunNamedCheck(t.Context(), "bad_signature", node, 1).Verdict)
}

// TestEveryCheckCanFail gives each check a node with one wrong kind of answer.
func TestEveryCheckCanFail(t *testing.T) {
	network, node := startNetwork(t, 1000)
	suite := openSuite(t, network)
	type wrongAnswer struct {
		pattern, replacement string
		// statusCode, unless 0, replaces that of an answer which matches pattern.
		statusCode int
		expected   string
	}
	const overdraft = `"status":"rejected",("height":\d+,)"reason":"insufficient_funds"`
	wrongAnswers := map[string]wrongAnswer{
		"exact_balance":          {`"status":"accepted",("height":\d+)`, `"status":"rejected",$1,"reason":"insufficient_funds"`, 0, "the exact balance is rejected"},
		"amounts":                {`"balance":"7(\d\d)"`, `"balance":"6$1"`, 0, "expected 7"},
		"self_transfer":          {overdraft, `$1"status":"accepted"`, 0, "plus 1 to its own account is accepted"},
		"overdraft":              {`"winner_id":"\w+"`, `"winner_id":"00"`, 0, `names the winner "00"`},
		"double_spend":           {overdraft, `$1"status":"accepted"`, 0, "second transfer of over half the balance is accepted"},
		"retry":                  {`"already_known":true`, `"already_known":false`, 0, "is not already_known"},
		"nonce_conflict":         {`nonce_conflict`, `nonce_expired`, 0, "is rejected/nonce_expired"},
		"reference":              {`,"reference":"\d+"`, ``, 0, "0 times, expected once"},
		"nonce_order":            {`"next_nonce":"16"`, `"next_nonce":"0"`, 0, "has next_nonce 0, expected 16"},
		"borrowed_gaps":          {`"status":"accepted"`, `"status":"pending","reason":"awaiting_earlier_nonces"`, 0, "waits for earlier nonces"},
		"bad_signature":          {`"code":"bad_signature"`, `"status":"pending"`, http.StatusOK, "got HTTP 200, expected 422"},
		"bad_signature_in_batch": {`"index":64,"acc`, `"index":0,"acc`, 0, "has the index 0, expected 64"},
		"malformed_transfer":     {`"code":"overflow"`, `"code":"malformed"`, 0, "an amount of 2^64 got the code"},
		"unknown_account":        {`unknown_account`, `internal`, http.StatusInternalServerError, "got HTTP 500"},
		"request_limits":         {`too_large`, `too_large`, http.StatusOK, "a batch of 1,001 got HTTP 200"},
		"malformed_request":      {`method_not_allowed`, `not_found`, http.StatusNotFound, "DELETE of an account"},
		"account_reads":          {`"total":"1`, `"total":"2`, 0, "the supply has total 2"},
		"min_height":             {`("genesis_total".*"accepted_height":)\d+`, `${1}1`, 0, "was answered at height 1"},
		"position":               {`chain_replaced`, `chain_replaced`, http.StatusOK, "another chain got HTTP 200, expected 409"},
		"blocks":                 {`"amount":"5"`, `"amount":"6"`, 0, "0 times, expected once"},
		"node_information":       {`"genesis_account_count":1000`, `"genesis_account_count":999`, 0, "999 accounts"},
		"account_changes":        {`"code":"key_replaced"`, `"status":"pending"`, http.StatusOK, "a new transfer with the replaced key got HTTP 200"},
		"roster":                 {`"members":\[`, `"members":[{"name":"departed"},`, 0, "lists 2 members"},
		"transfer_stream":        {`"index":4,`, `"index":2,`, 0, "out of range or repeated"},
		"history":                {`"status":"accepted","height":(\d+),"already_known"`, `"status":"accepted","height":1$1,"already_known"`, 0, "expected 0 < height <= accepted_height"},
	}
	var group sync.WaitGroup
	for index, name := range conformance.ListCheckNames() {
		wrong, exists := wrongAnswers[name]
		require.True(t, exists, "no test makes the check %s fail", name)
		pattern := regexp.MustCompile(wrong.pattern)
		proxy := startProxy(t, node, func(_ string, answer *response) {
			if pattern.MatchString(answer.body) {
				*answer = response{cmp.Or(wrong.statusCode, answer.statusCode), pattern.ReplaceAllString(answer.body, wrong.replacement)}
			}
		})
		group.Go(func() {
			result := suite.RunNamedCheck(t.Context(), name, proxy, index)
			if result.Verdict != finding.Fail || !strings.Contains(result.Message, wrong.expected) || result.Time.IsZero() || result.Node != node.Name {
				t.Errorf("%s: got %s with %q, expected a failure with %q, its time and its node", name, result.Verdict, result.Finding, wrong.expected)
			}
		})
	}
	group.Wait()
}

func TestNodeWithoutAnswers(t *testing.T) {
	network, node := startNetwork(t, 1000)
	suite := openSuite(t, network)
	runWithRefusals := func(refusalCount int64, editStatus func(*response)) conformance.Result {
		var submissionCount atomic.Int64
		return suite.RunNamedCheck(t.Context(), "double_spend", startProxy(t, node, func(path string, answer *response) {
			if path == "/v1/transfers" && submissionCount.Add(1) <= refusalCount {
				answer.statusCode = http.StatusServiceUnavailable
			} else if path == "/v1/status" && submissionCount.Load() > 0 {
				editStatus(answer)
			}
		}), 1)
	}
	keepStatus := func(*response) {}
	require.Equal(t, finding.Pass, runWithRefusals(1, keepStatus).Verdict, "one refusal")
	require.Equal(t, finding.Fail, runWithRefusals(100, keepStatus).Verdict, "a serving node that always refuses")
	require.Equal(t, finding.Unchecked, runWithRefusals(100, func(answer *response) {
		answer.body = strings.Replace(answer.body, `"health":"serving"`, `"health":"draining"`, 1)
	}).Verdict, "a node that stops")
}
