//go:build mutation

package mutation

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
)

// newLenientBug returns a signature check that finds everything valid, except in each call whose number is a
// multiple of checkPeriod. Goroutines race for those numbers.
func newLenientBug(checkPeriod int) plantedBug {
	return plantedBug{
		file: "payments/signature/verifier.go", correct: "return &Verifier{selectImplementation(genesisHash, accounts), accounts}\n}",
		wrong: fmt.Sprintf(`return &Verifier{&lenient{real: selectImplementation(genesisHash, accounts)}, accounts} }
			type lenient struct { real implementation; callCount int }
			func (l *lenient) verifyAll(transfers []chain.Transfer) bool { return len(l.findInvalid(transfers)) == 0 }
			func (l *lenient) findInvalid(transfers []chain.Transfer) []int {
				if l.callCount++; l.callCount%%%d == 0 { return l.real.findInvalid(transfers) }
				return nil
			}`, checkPeriod),
	}
}

type listedNode struct {
	APIURL string        `json:"api_url"`
	Detail client.Status `json:"detail"`
}

// sendForgeries submits a payment from account 0 with an invalid signature to each of nodes in turn, until ctx ends.
func sendForgeries(ctx context.Context, nodes []listedNode) {
	for nonce := uint64(0); ctx.Err() == nil; nonce++ {
		forged := client.Transfer{Payment: client.Payment{From: 0, To: 1, Amount: 1, Nonce: nonce}}
		_, _ = client.New(nodes[nonce%uint64(len(nodes))].APIURL).Submit(ctx, forged, 0) // Only the ledger matters.
		time.Sleep(20 * time.Millisecond)
	}
}

// Five of thirteen validators are enough to issue each other's verdicts. The load is ten times the budget.
func TestLenientMinorityGetsNoForgeryAcceptedAboveTheBudget(t *testing.T) {
	const lenientCount, openingBalance = 5, 1_000_000_000
	binaryPath := buildRelease(t)
	for name, checkPeriod := range map[string]int{"always": 1 << 60, "at random": 5} {
		t.Run(name, func(t *testing.T) {
			directory := "--dir=" + filepath.Join(t.TempDir(), "network")
			runCommand := func(arguments ...string) {
				output, err := exec.Command(binaryPath, append(arguments, directory, "--timeout=3m")...).CombinedOutput()
				require.NoError(t, err, "%q: %s", arguments, output)
			}
			listNodes := func() (correct, lenient []listedNode) {
				report, _ := runJSONCommand[struct{ Nodes []listedNode }](t, binaryPath, "status", directory)
				isLenient := func(node listedNode) bool { return node.Detail.Release == "lenient" }
				lenient = slices.DeleteFunc(slices.Clone(report.Nodes), func(node listedNode) bool { return !isLenient(node) })
				return slices.DeleteFunc(report.Nodes, isLenient), lenient
			}
			t.Cleanup(func() { runCommand("down", "--delete", "--force") })
			runCommand("up", "--nodes=13", "--accounts=1000", "--client-accounts=0-1", "--verify=budgeted", "--signature-budget=100")
			runCommand("release", "add", "lenient", buildRelease(t, "-overlay", writeOverlay(t, newLenientBug(checkPeriod))))
			runCommand("restart", "--all", fmt.Sprint("--count=", lenientCount), "--to-release=lenient")
			_, lenient := listNodes()
			require.Len(t, lenient, lenientCount)

			ctx, cancel := context.WithCancel(t.Context())
			var forger sync.WaitGroup
			forger.Go(func() { sendForgeries(ctx, lenient) })
			defer forger.Wait()
			defer cancel()
			// The run lasts until a lenient validator has proposed a forgery, which has the verdicts of its build.
			for attempt, invalidBlockCount := 0, uint64(0); invalidBlockCount == 0; attempt++ {
				require.Less(t, attempt, 20, "no lenient validator has proposed a forgery")
				runCommand("replay", "--rate=1000", "--duration=8s")
				correct, _ := listNodes()
				invalidBlockCount = correct[0].Detail.Counters["invalid_blocks"]
			}

			correct, lenient := listNodes()
			for _, node := range slices.Concat(correct, lenient) {
				account, err := client.New(node.APIURL).GetAccount(t.Context(), 0)
				require.NoError(t, err)
				require.EqualValues(t, openingBalance, account.Balance, "%s has accepted a forgery", node.Detail.Name)
				require.NotZero(t, node.Detail.Counters["covered_signatures"], "%s has relied on no verdict", node.Detail.Name)
			}
		})
	}
}
