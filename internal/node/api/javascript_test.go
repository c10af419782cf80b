package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/api/apitest"
)

func TestJavaScriptExample(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("Node.js is not installed")
	}
	network, node, _ := startNode(t)
	equal := chain.Transfer{Payment: chain.Payment{From: 1, To: 2, Amount: 7}}
	node.Submit([]api.Submission{{Transfer: equal}})
	// Blocks begin once the first run has chosen that transfer's nonce, and its wait has ended.
	node.SetHook(apitest.AfterDescribePending, func() { network.AcceptBlocksEvery(20 * time.Millisecond) })
	for _, test := range []struct {
		arguments, expected string
		exitCode            int
	}{
		{"7", "this run paid nothing: an equal transfer with nonce 0 is accepted, and may be that of an earlier run", 1},
		{"10", "including this one", 0},
		{"10 1", "is accepted at height", 0},
		{"18446744073709551615", "rejected: insufficient_funds", 1},
	} {
		command := exec.CommandContext(t.Context(), "node", append([]string{"../../../examples/javascript/pay.mjs", node.URL, "1", "2"}, strings.Fields(test.arguments)...)...)
		command.Env = append(os.Environ(), fmt.Sprintf("SNOWNET_SEED=%x", network.GetKey(1).Seed()))
		if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != test.exitCode || !strings.Contains(string(output), test.expected) {
			t.Errorf("arguments %s: %v, output %q; expected exit code %d and %q", test.arguments, err, output, test.exitCode, test.expected)
		}
	}
}

func TestJavaScriptExampleNamesTheNonceOfAnUnansweredTransfer(t *testing.T) {
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("Node.js is not installed")
	}
	network, node, _ := startNode(t)
	target, _ := url.Parse(node.URL)
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			panic(http.ErrAbortHandler)
		}
		forward.ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	command := exec.CommandContext(t.Context(), "node", "../../../examples/javascript/pay.mjs", proxy.URL, "1", "2", "10")
	command.Env = append(os.Environ(), fmt.Sprintf("SNOWNET_SEED=%x", network.GetKey(1).Seed()))
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "may still take effect; repeat it with the NONCE 0") {
		t.Errorf("%v, output %q; expected a failure that names the nonce", err, output)
	}
}
