// Package sdk_test runs the same tests on the Go, Python and TypeScript SDKs. The last two take part if test-packages.sh
// has installed them, and has set SNOWNET_PYTHON and SNOWNET_NODE_DRIVER.
package sdk_test

import (
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// callTimeout is reached only by a call that would never end.
const callTimeout = time.Minute

type request struct {
	Call      string          `json:"call"`
	Endpoints []string        `json:"endpoints"`
	Position  client.Position `json:"position,omitzero"`
	TimeoutMs int64           `json:"timeout_ms"`

	ID       string          `json:"id"`
	Transfer client.Transfer `json:"transfer"`
	Account  uint32          `json:"account"`
	After    string          `json:"after,omitempty"`
	Limit    int             `json:"limit"`

	Path       string `json:"path"`
	IsRelease4 bool   `json:"is_release4"`
	Reference  uint64 `json:"reference"`
	Amount     uint64 `json:"amount"`
	Key        string `json:"key,omitempty"`
	Seed       string `json:"seed"`
}

type entry struct {
	ID     string
	Height uint64
}

type reply struct {
	// Error is the name of the error's class.
	Error, Message string
	ResumeCursor   string `json:"resume_cursor"`
	CommonHeight   uint64 `json:"common_height"`

	ID, Status             string
	Balance, Nonce, Amount uint64
	Entries                []entry
	NextCursor             string `json:"next_cursor"`
}

// driver makes one call with one SDK.
type driver func(request) reply

func (call driver) connect(position client.Position, timeout time.Duration, endpoints ...string) {
	call(request{Call: "connect", Endpoints: endpoints, Position: position, TimeoutMs: timeout.Milliseconds()})
}

// startProcess returns the driver of a package, or skips the test if that is not installed.
func startProcess(t *testing.T, language string) driver {
	arguments := []string{os.Getenv("SNOWNET_PYTHON"), "python/tests/driver.py"}
	if language == "typescript" {
		arguments = []string{"node", os.Getenv("SNOWNET_NODE_DRIVER")}
	}
	if arguments[0] == "" || arguments[1] == "" {
		t.Skip("test-packages.sh runs this test")
	}
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1])
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	decoder := json.NewDecoder(output)
	return func(sent request) (received reply) {
		defer time.AfterFunc(2*callTimeout, func() { _ = command.Process.Kill() }).Stop()
		require.NoError(t, json.NewEncoder(input).Encode(sent))
		require.NoError(t, decoder.Decode(&received), "the call %s got no reply", sent.Call)
		return received
	}
}

func runWithPackages(t *testing.T, test func(t *testing.T, call driver)) {
	for _, language := range []string{"python", "typescript"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			test(t, startProcess(t, language))
		})
	}
}

func runWithSDKs(t *testing.T, test func(t *testing.T, call driver)) {
	runWithPackages(t, test)
	t.Run("go", func(t *testing.T) {
		t.Parallel()
		test(t, (&goDriver{t: t}).call)
	})
}

// goDriver uses the Go SDK as docs/sdks.md says. A Client never retries, so the driver asks the next endpoint after
// each error that is not final.
type goDriver struct {
	t         *testing.T
	endpoints []string
	tracker   *client.PositionTracker
	// followed has the cursor after unread, the rest of the last page of pullPage.
	followed request
	unread   []client.StatementTransfer
	pullPage func() (client.StatementPage, error, bool)
}

func (d *goDriver) call(sent request) (received reply) {
	switch sent.Call {
	case "connect":
		d.endpoints, d.tracker = sent.Endpoints, client.NewPositionTracker(sent.Position)
		return received
	case "acknowledge":
		d.tracker.Acknowledge()
		return received
	case "follow":
		d.followed, d.unread, d.pullPage = sent, nil, nil
		return received
	}
	for index, deadline := 0, time.Now().Add(callTimeout); time.Now().Before(deadline); index++ {
		received, err := d.callNode(client.New(d.endpoints[index%len(d.endpoints)]).WithTracker(d.tracker), sent)
		apiError, isNodeError := errors.AsType[*client.Error](err)
		switch {
		case err == nil && received.Status != client.StatusPending:
			return received
		case errors.Is(err, client.ErrChainReplaced):
			return reply{Error: "ChainReplacedError", ResumeCursor: apiError.ResumeCursor, CommonHeight: apiError.CommonHeight}
		case isNodeError && apiError.StatusCode < http.StatusTooManyRequests && apiError.StatusCode != http.StatusOK:
			return reply{Error: "RefusedError", Message: err.Error()}
		}
	}
	return reply{Error: "UnavailableError"}
}

func (d *goDriver) callNode(node *client.Client, sent request) (received reply, err error) {
	ctx, cancel := context.WithCancel(d.t.Context())
	defer time.AfterFunc(2*time.Second, cancel).Stop() // A stream outlasts the call, and the test's context ends it.
	var page client.StatementPage
	switch sent.Call {
	case "submit":
		result, err := node.Submit(ctx, sent.Transfer, time.Second)
		return reply{ID: result.ID, Status: result.Status}, err
	case "account":
		account, err := node.GetAccount(ctx, sent.Account)
		if err == nil && account.Unconfirmed {
			err = errors.New("the account is unconfirmed")
		}
		return reply{Balance: account.Balance}, err
	case "statement":
		page, err = node.GetStatement(ctx, sent.Account, sent.After, sent.Limit)
	case "next":
		page, err = d.takeEntry(ctx, node)
	}
	for _, transfer := range page.Transfers {
		received.Entries = append(received.Entries, entry{transfer.ID, transfer.Height})
	}
	received.NextCursor = page.NextCursor
	return received, err
}

// takeEntry returns a page with the next entry of the followed statement.
func (d *goDriver) takeEntry(ctx context.Context, node *client.Client) (client.StatementPage, error) {
	if d.pullPage == nil {
		var stop func()
		d.pullPage, stop = iter.Pull2(node.FollowStatement(ctx, d.followed.Account, d.followed.After, 0))
		d.t.Cleanup(stop)
	}
	for len(d.unread) == 0 {
		page, err, _ := d.pullPage()
		if err != nil {
			d.pullPage = nil
			return page, err
		}
		d.unread, d.followed.After = page.Transfers, page.NextCursor
	}
	page := client.StatementPage{Transfers: d.unread[:1], NextCursor: d.unread[0].Cursor}
	d.unread = d.unread[1:]
	return page, nil
}
