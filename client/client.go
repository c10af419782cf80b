package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"rowena.example/snownet/internal/platform/httpclient"
)

// maxErrorSize bounds the body that is read for an Error. The results of a full batch fit.
const maxErrorSize = 2 << 20

const streamPath = "/v1/transfers/stream"

// Client calls one node. It never retries, and the context is its only timeout. If the node
// answers with an HTTP status of 400 or above, the returned error wraps an [*Error]. After any other
// error, such as a proxy's or that of a truncated answer, a submission may still take effect.
//
// Its calls fail with [ErrChainReplaced] if the chain has lost an earlier answer. It does not take a stalled
// node's word as final: an outcome from such a node is returned as pending, and a block as CodeUnavailable.
type Client struct {
	baseURL    string
	httpClient *http.Client
	minHeight  uint64
	// tracker is nil after WithoutChainChecks.
	tracker *PositionTracker
}

// directHTTPClient is the default of Client and Pool. It ignores HTTP_PROXY: nodes are on a private
// network, and a forward proxy buffers streams.
var directHTTPClient = httpclient.New(newDirectTransport())

func newDirectTransport() *http.Transport {
	return &http.Transport{DisableCompression: true, MaxIdleConnsPerHost: 16, IdleConnTimeout: 30 * time.Second}
}

// New returns a Client for the node at baseURL, such as "http://127.0.0.1:7001". It uses no proxy;
// WithHTTPClient can supply one.
func New(baseURL string) *Client {
	return &Client{baseURL: strings.TrimRight(baseURL, "/"), httpClient: directHTTPClient, tracker: new(PositionTracker)}
}

// WithHTTPClient returns a copy of c that sends its requests through httpClient.
func (c *Client) WithHTTPClient(httpClient *http.Client) *Client {
	derived := *c
	derived.httpClient = httpClient
	return &derived
}

// WithMinHeight returns a copy of c whose reads reflect at least the block at height. The node
// waits up to 2 s for that block, and then answers CodeHeightNotReached.
func (c *Client) WithMinHeight(height uint64) *Client {
	derived := *c
	derived.minHeight = height
	return &derived
}

// WithTracker returns a copy of c that uses tracker instead of the one that it shares with its other copies.
func (c *Client) WithTracker(tracker *PositionTracker) *Client {
	derived := *c
	derived.tracker = cmp.Or(tracker, c.tracker)
	return &derived
}

// GetTracker returns the PositionTracker of c, or nil after WithoutChainChecks.
func (c *Client) GetTracker() *PositionTracker { return c.tracker }

// WithoutChainChecks returns a copy of c that sends no position, and returns unconfirmed answers as the
// node gave them. It is for tools that compare nodes, not for payments.
func (c *Client) WithoutChainChecks() *Client {
	derived := *c
	derived.tracker = nil
	return &derived
}

// Submit sends one transfer, and waits up to wait (at most 30 s) for it to be decided.
func (c *Client) Submit(ctx context.Context, transfer Transfer, wait time.Duration) (Result, error) {
	return postTransfers(ctx, c, transfer, []Transfer{transfer}, wait, func(result Result) []Result { return []Result{result} })
}

// SubmitBatch sends 1 to 1,000 transfers, waits up to wait for all to be decided, and returns their
// results in order. If one is invalid, the node takes none, and Error.Index names it. If the node
// takes only some, or stops waiting for them, Error.Results says which may still take effect.
func (c *Client) SubmitBatch(ctx context.Context, transfers []Transfer, wait time.Duration) ([]Result, error) {
	return postTransfers(ctx, c, transfers, transfers, wait, func(results []Result) []Result { return results })
}

// GetTransfer looks up a transfer by its ID. CodeNotFound means that this node neither holds the
// transfer nor has seen its nonce used.
func (c *Client) GetTransfer(ctx context.Context, id string) (Result, error) {
	result, err := getJSON[Result](ctx, c, "/v1/transfers/"+url.PathEscape(id), url.Values{})
	return matchAnswer(result, err, "id", result.ID, strings.ToLower(id))
}

// GetAccount returns the account at index.
func (c *Client) GetAccount(ctx context.Context, index uint32) (Account, error) {
	account, err := getJSON[Account](ctx, c, fmt.Sprintf("/v1/accounts/%d", index), url.Values{})
	return matchAnswer(account, err, "index", account.Index, index)
}

// ListAccounts returns up to limit (at most 100,000) accounts, starting at index from.
func (c *Client) ListAccounts(ctx context.Context, from uint32, limit int) (AccountPage, error) {
	page, err := getJSON[AccountPage](ctx, c, "/v1/accounts", url.Values{"from": {fmt.Sprint(from)}, "limit": {strconv.Itoa(limit)}})
	return matchAnswer(page, err, "from", page.From, from)
}

// GetSupply returns the sum of all balances at one height.
func (c *Client) GetSupply(ctx context.Context) (Supply, error) {
	return getJSON[Supply](ctx, c, "/v1/supply", url.Values{})
}

// GetBlock returns the accepted block at height, which starts at 1.
func (c *Client) GetBlock(ctx context.Context, height uint64) (Block, error) {
	return getJSON[Block](ctx, c, fmt.Sprintf("/v1/blocks/%d", height), url.Values{})
}

// GetSignedBlock is GetBlock with the signature of each transfer.
func (c *Client) GetSignedBlock(ctx context.Context, height uint64) (Block, error) {
	return getJSON[Block](ctx, c, fmt.Sprintf("/v1/blocks/%d", height), url.Values{"signatures": {"true"}})
}

// GetNetwork returns the genesis hash, the parameters and some live endpoints.
func (c *Client) GetNetwork(ctx context.Context) (Network, error) {
	return getJSON[Network](ctx, c, "/v1/network", url.Values{})
}

// GetStatus returns the node's report on itself. It succeeds in every state of health.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	return callJSON[Status](ctx, c, http.MethodGet, "/v1/status", nil, nil)
}

// CheckReady succeeds only if the node is serving. Otherwise Error.Health has its health.
func (c *Client) CheckReady(ctx context.Context) (Readiness, error) {
	return callJSON[Readiness](ctx, c, http.MethodGet, "/readyz", nil, nil)
}

// StreamBlocks yields the accepted blocks at heights from to to, inclusive, and waits for those
// that are not accepted yet. If to is 0, it follows the chain until ctx ends. An error is the last
// value; to resume, call it again, on any node with the same PositionTracker, with from set to the next height.
func (c *Client) StreamBlocks(ctx context.Context, from, to uint64) iter.Seq2[Block, error] {
	return func(yield func(Block, error) bool) {
		if err := c.readBlocks(ctx, from, to, false, func(block Block) bool { return yield(block, nil) }); err != nil {
			yield(Block{}, err)
		}
	}
}

// StreamHeaders is StreamBlocks without the blocks' contents.
func (c *Client) StreamHeaders(ctx context.Context, from, to uint64) iter.Seq2[BlockHeader, error] {
	return func(yield func(BlockHeader, error) bool) {
		if err := c.readBlocks(ctx, from, to, true, func(block Block) bool { return yield(block.BlockHeader, nil) }); err != nil {
			yield(BlockHeader{}, err)
		}
	}
}

// postTransfers sends payload, which is transfers or its only element.
func postTransfers[T any](ctx context.Context, c *Client, payload any, transfers []Transfer, wait time.Duration, listResults func(T) []Result) (answer T, err error) {
	body, err := json.Marshal(payload)
	if err != nil {
		return answer, fmt.Errorf("encode transfers: %w", err)
	}
	answer, err = callChain[T](ctx, c, http.MethodPost, "/v1/transfers", url.Values{"wait": {wait.String()}}, bytes.NewReader(body))
	results := listResults(answer)
	if apiError, ok := errors.AsType[*Error](err); ok && apiError.Results != nil {
		results = apiError.Results
	} else if err != nil {
		return answer, err
	}
	if !slices.EqualFunc(results, transfers, func(result Result, transfer Transfer) bool { return result.belongsTo(transfer.Payment) }) {
		return *new(T), fmt.Errorf("POST %s/v1/transfers: %w: its results have other IDs than the transfers", c.baseURL, errForeignAnswer)
	}
	return answer, err
}

func getJSON[T any](ctx context.Context, c *Client, path string, query url.Values) (T, error) {
	return callChain[T](ctx, c, http.MethodGet, path, query, nil)
}

// beginRequest adds the position to query, and min_height to that of a read.
func (c *Client) beginRequest(method string, query url.Values) trackedRequest {
	if c.minHeight > 0 && method == http.MethodGet {
		query.Set("min_height", fmt.Sprint(c.minHeight))
	}
	request := c.tracker.beginRequest()
	if !request.proven.IsZero() {
		query.Set("position", request.proven.String())
	}
	return request
}

// callChain is callJSON with the chain checks, for a call whose answer depends on the chain.
func callChain[T any](ctx context.Context, c *Client, method, path string, query url.Values, body io.Reader) (T, error) {
	request := c.beginRequest(method, query)
	answer, err := callJSON[T](ctx, c, method, path, query, body)
	var checkErr error
	if apiError, ok := errors.AsType[*Error](err); ok {
		checkErr = request.checkAnswer(&apiError.Results)
	} else if err == nil {
		checkErr = request.checkAnswer(&answer)
	}
	if checkErr != nil {
		return *new(T), fmt.Errorf("%s %s%s: %w", method, c.baseURL, path, checkErr)
	}
	return answer, err
}

// checkAnswer tracks the position of the value that answer points to, and withholds its outcomes if they are unconfirmed.
func (r *trackedRequest) checkAnswer(answer any) (err error) {
	if r.tracker == nil {
		return nil
	}
	switch typed := answer.(type) {
	case *[]Result:
		for index := range *typed {
			err = cmp.Or(err, r.checkAnswer(&(*typed)[index]))
		}
		return err
	case *Result:
		typed.withholdUnconfirmed()
	case *Block:
		if typed.Unconfirmed {
			return newUnconfirmedError(fmt.Sprint("block ", typed.Height), typed.AcceptedHeight)
		}
		return r.addAnswer(typed.ChainView) // It has the block's own position.
	case *StatementPage:
		if typed.Unconfirmed {
			return newUnconfirmedError("the statement", typed.AcceptedHeight)
		}
	}
	view := answer.(interface{ getChainView() ChainView }).getChainView()
	if !bool(view.Unconfirmed) && view.Position.Height < r.proven.Height {
		return fmt.Errorf("%w: its position is %q, expected %s or later", errForeignAnswer, view.Position, r.proven)
	}
	return r.addAnswer(view)
}

func newUnconfirmedError(subject string, acceptedHeight uint64) error {
	return &Error{
		StatusCode: http.StatusServiceUnavailable, Code: CodeUnavailable, Health: HealthStalled, AcceptedHeight: acceptedHeight,
		Message: subject + " is unconfirmed: the node is stalled, so a recovery may have replaced its chain; use another node or retry later",
	}
}

func callJSON[T any](ctx context.Context, c *Client, method, path string, query url.Values, body io.Reader) (result T, err error) {
	response, err := c.sendRequest(ctx, method, path, query, body)
	if err != nil {
		return result, err
	}
	defer closeBody(response)
	data, err := io.ReadAll(response.Body)
	if err == nil {
		err = json.Unmarshal(data, &result)
	}
	if err != nil {
		return result, fmt.Errorf("%s %s%s: read response: %w", method, c.baseURL, path, err)
	}
	return result, nil
}

// sendRequest returns a response with status 200, whose body the caller closes, or an error.
func (c *Client) sendRequest(ctx context.Context, method, path string, query url.Values, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, body)
	if err != nil {
		return nil, fmt.Errorf("node URL %q: %w", c.baseURL, err)
	}
	request.URL.RawQuery = query.Encode()
	if path == streamPath {
		request.Header.Set("Content-Type", "application/x-ndjson")
		if _, isEndless := body.(*stream); isEndless {
			request.Header.Set("Expect", "100-continue") // See detectProxy.
		}
	} else if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer closeBody(response)
		return nil, fmt.Errorf("%s %s%s: %w", method, c.baseURL, path, readError(response))
	}
	return response, nil
}

// readError returns an *Error only for the complete document of a node, since one without Results
// says that nothing was submitted.
func readError(response *http.Response) error {
	data, err := io.ReadAll(io.LimitReader(response.Body, maxErrorSize))
	if err != nil {
		return fmt.Errorf("read response with HTTP status %d: %w", response.StatusCode, err)
	}
	var document struct {
		Error
		// Every node sets it, and a proxy's JSON, which may have a code too, does not.
		AcceptedHeight *uint64 `json:"accepted_height"`
	}
	if json.Unmarshal(data, &document) != nil || document.Code == "" || document.AcceptedHeight == nil {
		return fmt.Errorf("the response with HTTP status %d is not a snownet error document, so the request may have reached a node; check the node URL and any proxy", response.StatusCode)
	}
	apiError := &document.Error
	apiError.StatusCode, apiError.AcceptedHeight = response.StatusCode, *document.AcceptedHeight
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16); err == nil {
		apiError.RetryAfter = time.Duration(seconds) * time.Second
	}
	return apiError
}

// closeBody closes a response whose outcome is already known, so that an error changes nothing.
func closeBody(response *http.Response) { _ = response.Body.Close() }
