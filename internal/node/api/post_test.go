package api_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
)

func startNode(t *testing.T) (*apitest.Network, *apitest.Node, *client.Client) {
	t.Parallel()
	network := apitest.StartForTest(t, 1)
	return network, network.Nodes[0], client.New(network.Nodes[0].URL)
}

func encodeJSON(t *testing.T, value any) string {
	t.Helper()
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}

func requireError(t *testing.T, err error, statusCode int, code string) *client.Error {
	t.Helper()
	failure, ok := errors.AsType[*client.Error](err)
	if !ok || failure.StatusCode != statusCode || failure.Code != code {
		t.Fatalf("error is %v, expected HTTP %d with code %s", err, statusCode, code)
	}
	return failure
}

// sendRequest returns the status, the header and the decoded JSON object of a response.
func sendRequest(t *testing.T, method, url string, body io.Reader) (int, http.Header, map[string]any) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	var document map[string]any
	require.NoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&document), response.Body.Close()))
	return response.StatusCode, response.Header, document
}

func listStatuses(results []client.Result) (statuses []string) {
	for _, result := range results {
		statuses = append(statuses, strings.TrimSpace(result.Status+" "+result.Reason))
	}
	return statuses
}

func TestTransferLifecycle(t *testing.T) {
	network, _, nodeClient := startNode(t)
	transfer := network.Sign(1, 2, 10, 0)
	pending, err := nodeClient.Submit(t.Context(), transfer, 0)
	require.NoError(t, err)
	if found, err := nodeClient.GetTransfer(t.Context(), pending.ID); err != nil || found != pending || found.Status != client.StatusPending {
		t.Fatalf("look-up before the block: %+v, %v; expected %+v", found, err, pending)
	}
	network.AcceptBlock()
	network.AcceptBlock()

	expected := client.Result{ID: pending.ID, Status: client.StatusAccepted, Height: 1, AcceptedHeight: 2}
	expected.Position = network.Nodes[0].GetStatus().Position
	if found, err := nodeClient.GetTransfer(t.Context(), pending.ID); err != nil || found != expected {
		t.Errorf("look-up: %+v, %v; expected %+v", found, err, expected)
	}
	expected.AlreadyKnown = true
	if retry, err := nodeClient.Submit(t.Context(), transfer, 0); err != nil || retry != expected {
		t.Errorf("resubmission: %+v, %v; expected %+v", retry, err, expected)
	}
	loser, err := nodeClient.Submit(t.Context(), network.Sign(1, 3, 10, 0), 0)
	if err != nil || loser.Status != client.StatusRejected || loser.Reason != client.ReasonNonceConflict || loser.WinnerID != pending.ID || loser.Height != 1 || loser.AlreadyKnown {
		t.Errorf("double-spend: %+v, %v; expected nonce_conflict at height 1 with winner %s", loser, err, pending.ID)
	}

	network.Prune(1)
	if found, err := nodeClient.GetTransfer(t.Context(), pending.ID); err != nil || found.Status != client.StatusPruned {
		t.Errorf("look-up after pruning: %+v, %v", found, err)
	}
	if retry, err := nodeClient.Submit(t.Context(), transfer, 0); err != nil || retry.Status != client.StatusPruned {
		t.Errorf("resubmission after pruning: %+v, %v", retry, err)
	}
}

func TestBatchWaitsForEveryDecision(t *testing.T) {
	network, _, nodeClient := startNode(t)
	network.AcceptBlocksEvery(5 * time.Millisecond)
	first := network.Sign(1, 2, 10, 0)
	batch := []client.Transfer{first, network.Sign(1, 3, 10, 0), network.Sign(2, 1, 1<<64-1, 0), first}
	results, err := nodeClient.SubmitBatch(t.Context(), batch, 20*time.Second)
	require.NoError(t, err)
	expected := []string{"accepted", "rejected nonce_conflict", "rejected insufficient_funds", "accepted"}
	if statuses := listStatuses(results); !slices.Equal(statuses, expected) {
		t.Errorf("statuses are %q, expected %q", statuses, expected)
	}
}

func TestExpiredWaitAnswersPending(t *testing.T) {
	network, _, nodeClient := startNode(t)
	if result, err := nodeClient.Submit(t.Context(), network.Sign(1, 2, 10, 0), 10*time.Millisecond); err != nil || result.Status != client.StatusPending {
		t.Errorf("result is %+v, %v; expected pending", result, err)
	}
}

func TestBatchWithInvalidMemberSubmitsNothing(t *testing.T) {
	network, node, nodeClient := startNode(t)
	forged := network.Sign(1, 2, 10, 1)
	forged.Amount++
	for code, invalid := range map[string]client.Transfer{
		client.CodeBadSignature: forged, client.CodeUnknownAccount: network.Sign(1, apitest.AccountCount, 10, 1),
	} {
		_, err := nodeClient.SubmitBatch(t.Context(), []client.Transfer{network.Sign(1, 2, 10, 0), invalid}, 0)
		if failure := requireError(t, err, http.StatusUnprocessableEntity, code); failure.Index == nil || *failure.Index != 1 {
			t.Errorf("%s: index is %v, expected 1", code, failure.Index)
		}
	}
	node.WaitForPending(t, 0)
}

func TestFullPoolReportsEachMember(t *testing.T) {
	network, node, nodeClient := startNode(t)
	node.SetPoolCapacity(1)
	batch := []client.Transfer{network.Sign(1, 2, 10, 0), network.Sign(1, 2, 10, 1)}
	_, err := nodeClient.SubmitBatch(t.Context(), batch, 30*time.Second)
	failure := requireError(t, err, http.StatusTooManyRequests, client.CodePoolFull)
	if statuses := listStatuses(failure.Results); !slices.Equal(statuses, []string{"pending", "refused pool_full"}) || failure.RetryAfter != time.Second {
		t.Errorf("statuses are %q with Retry-After %s", statuses, failure.RetryAfter)
	}
	network.AcceptBlock()
	results, err := nodeClient.SubmitBatch(t.Context(), batch, 0)
	if statuses := listStatuses(results); err != nil || !slices.Equal(statuses, []string{"accepted", "pending"}) {
		t.Errorf("the repeated batch gave %q, %v", statuses, err)
	}
}

func TestInvalidSubmissions(t *testing.T) {
	network, node, _ := startNode(t)
	valid := encodeJSON(t, network.Sign(1, 2, 10, 0))
	replace := func(old, replacement string) string { return strings.Replace(valid, old, replacement, 1) }
	for _, test := range []struct {
		query, body   string
		statusCode    int
		code, message string
	}{
		{"", "", 400, "malformed", "JSON object"},
		{"", "null", 400, "malformed", "JSON object"},
		{"", "[]", 400, "malformed", "empty"},
		{"", "[" + valid, 400, "malformed", "not valid JSON"},
		{"", "[" + valid + "]]", 400, "malformed", "after the batch"},
		{"", valid + valid, 400, "malformed", "JSON array"},
		{"", replace(`"nonce":"0",`, ""), 400, "malformed", `"nonce" is missing`},
		{"", replace(`"nonce"`, `"nounce"`), 400, "malformed", "nounce"},
		{"", replace(`"amount"`, `"amount":"1","amount"`), 400, "malformed", `"amount" is repeated`},
		{"", replace(`"amount"`, `"\u0061mount":"1","amount"`), 400, "malformed", `"amount" is repeated`},
		{"", replace(`"amount"`, `"amount":"1","AMOUNT"`), 400, "malformed", `"AMOUNT" is unknown`},
		{"", replace(`"signature"`, `"ſignature"`), 400, "malformed", "is unknown"},
		{"", replace(`"to"`, `"age_ms":-1,"to"`), 400, "malformed", "age_ms"},
		{"?wait=1s&wait=2s", valid, 400, "malformed", `"wait" is repeated`},
		{"?wait=1s;x=2", valid, 400, "malformed", "semicolon"},
		{"", replace(`"10"`, `10`), 400, "malformed", "string of decimal digits"},
		{"", replace(`"10"`, `"-10"`), 400, "malformed", "amount"},
		{"", replace(`"10"`, `"1.5"`), 400, "malformed", "amount"},
		{"", replace(`"10"`, `"18446744073709551616"`), 400, "overflow", "2^64-1"},
		{"", replace(`"from":1`, `"from":-1`), 400, "malformed", "from"},
		{"", replace(`"from":1`, `"from":null`), 400, "malformed", "from"},
		{"", replace(`"from":1`, `"from":4294967297`), 422, "unknown_account", "0 to 99"},
		{"", replace(`"signature":"`, `"signature":"00`), 400, "malformed", "128 hexadecimal"},
		{"", replace(`"10"`, `"11"`), 422, "bad_signature", "account 1"},
		{"", "[" + strings.Repeat(valid+",", 1000) + valid + "]", 413, "too_large", "1000"},
		{"", strings.Repeat(" ", 512<<10) + valid, 413, "too_large", "524288"},
		{"?wait=31s", valid, 400, "malformed", "30s"},
		{"?wait=2", valid, 400, "malformed", "such as 2s"},
	} {
		// The second reader hides the length, so that the body is sent in chunks.
		for _, body := range []io.Reader{strings.NewReader(test.body), io.MultiReader(strings.NewReader(test.body))} {
			statusCode, _, document := sendRequest(t, http.MethodPost, node.URL+"/v1/transfers"+test.query, body)
			if statusCode != test.statusCode || document["code"] != test.code || document["accepted_height"] == nil ||
				!strings.Contains(fmt.Sprint(document["message"]), test.message) {
				t.Errorf("%s %.80q: got %d %v, expected %d %s with %q", test.query, test.body, statusCode, document, test.statusCode, test.code, test.message)
			}
		}
	}
	node.WaitForPending(t, 0)
}

func TestWaitingRequestEndsWithTheNode(t *testing.T) {
	for name, interrupt := range map[string]func(*apitest.Node){
		"catching up": func(node *apitest.Node) { node.SetHealth(client.HealthCatchingUp) },
		"stopping":    (*apitest.Node).Stop,
	} {
		t.Run(name, func(t *testing.T) {
			network, node, nodeClient := startNode(t)
			failures := make(chan error)
			go func() {
				_, err := nodeClient.Submit(t.Context(), network.Sign(1, 2, 10, 0), 30*time.Second)
				failures <- err
			}()
			node.WaitForPending(t, 1)
			interrupt(node)
			failure := requireError(t, <-failures, http.StatusServiceUnavailable, client.CodeUnavailable)
			require.Equal(t, []string{"pending unavailable"}, listStatuses(failure.Results), "the transfer may still take effect")
		})
	}
}

func TestIncompleteBodyTimesOut(t *testing.T) {
	_, node, _ := startNode(t)
	body, writer := io.Pipe()
	defer func() { require.NoError(t, writer.Close()) }()
	statusCode, _, document := sendRequest(t, http.MethodPost, node.URL+"/v1/transfers", io.MultiReader(strings.NewReader("["), body))
	if statusCode != http.StatusBadRequest || !strings.Contains(fmt.Sprint(document["message"]), "within 10s") {
		t.Errorf("got %d %v, expected 400 with the read timeout", statusCode, document)
	}
}

func TestEscapesAndByteOrderMarkReadLikePlainJSON(t *testing.T) {
	network, node, _ := startNode(t)
	transfer := network.Sign(1, 2, 10, 0)
	body := strings.Replace(encodeJSON(t, transfer), `"amount":"10"`, `"\u0061mount":"\u00310", "age_ms": 60000`, 1)
	statusCode, _, document := sendRequest(t, http.MethodPost, node.URL+"/v1/transfers", strings.NewReader("\ufeff"+body+"\r\n"))
	require.Equal(t, []any{http.StatusOK, client.StatusPending}, []any{statusCode, document["status"]})
	require.GreaterOrEqual(t, node.GetAge(transfer.Payment), time.Minute)
}

func TestRepeatedTransferIsAlreadyKnown(t *testing.T) {
	network, node, nodeClient := startNode(t)
	first, second := network.Sign(1, 2, 10, 0), network.Sign(1, 2, 10, 1)
	submitBatch := func(wait time.Duration, transfers ...client.Transfer) (flags []bool) {
		results, _ := nodeClient.SubmitBatch(t.Context(), transfers, wait) // An error leaves flags empty.
		for _, result := range results {
			flags = append(flags, result.AlreadyKnown)
		}
		return flags
	}
	require.Equal(t, []bool{false, true}, submitBatch(0, first, first))
	decided := make(chan []bool)
	go func() { decided <- submitBatch(20*time.Second, first, second) }()
	node.WaitForPending(t, 2)
	network.AcceptBlock()
	require.Equal(t, []bool{true, false}, <-decided)
	require.Equal(t, []bool{true, false}, submitBatch(0, second, network.Sign(1, 3, 10, 1)))
}

func TestUnreachableHistoryIsNotPruned(t *testing.T) {
	network, node, nodeClient := startNode(t)
	transfer := network.Sign(1, 2, 10, 0)
	pending, err := nodeClient.Submit(t.Context(), transfer, 0)
	require.NoError(t, err)
	network.AcceptBlock()
	node.SetLookupError(api.ErrUnavailable)
	_, submitErr := nodeClient.Submit(t.Context(), transfer, 0)
	_, lookupErr := nodeClient.GetTransfer(t.Context(), pending.ID)
	_, blockErr := nodeClient.GetBlock(t.Context(), 1)
	failures := []error{submitErr, lookupErr, blockErr}
	for _, err := range nodeClient.StreamBlocks(t.Context(), 1, 1) {
		failures = append(failures, err)
	}
	for _, err := range failures {
		require.Positive(t, requireError(t, err, http.StatusServiceUnavailable, client.CodeUnavailable).RetryAfter)
	}
}
