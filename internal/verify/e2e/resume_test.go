package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/load/reconcile"
	"rowena.example/snownet/internal/operator/spec"
)

// The customers' names are only in the first directory. The amounts are distinct, and only customer 0 has funds of its own.
func TestKilledReplayIsResumedFromAnotherDirectoryBesideGeneratedLoad(t *testing.T) {
	t.Parallel()
	const rowCount, customerCount = 2000, 50
	n, random := newNetwork(t), rand.New(rand.NewPCG(1, 0))
	hostsPath, _ := n.startAgents("east", "west")
	n.runCommand("up --hosts %s --nodes 3 --accounts 1000 --balances %s.csv", hostsPath, n.writeUserFile("opening", "name,balance\nc0,1000000.00\n"))
	export := "from,to,amount\n"
	for index := range rowCount {
		export += fmt.Sprintf("c%d,c%d,%d\n", index%2*random.IntN(customerCount), random.IntN(customerCount), index+1)
	}
	day := n.writeUserFile("day", export)
	n.runCommand("trace import %s.csv", day)
	otherDirectory := t.TempDir()
	n.runCommand("attach %s --dir %s", filepath.Join(n.directory, spec.OperatorFileName), otherDirectory)
	n.runCommand("replay --rate 200 --duration 1s --dir %s", otherDirectory)
	readNextNonce := func() uint64 { return decodeOutput[client.Account](n.runCommand("balance c0")).NextNonce }
	require.Zero(t, readNextNonce(), "the generated load has used a customer's nonce")

	killed := n.startCommand("replay %s.trace.csv --ordered --from-sites --rate 20 --manifest %[1]s.manifest", day)
	n.waitUntil(func() error {
		if readNextNonce() < 10 {
			return errors.New("the replay has paid fewer than 10 rows")
		}
		return nil
	})
	killed.sendSignal(syscall.SIGKILL).waitForExit()
	// This resume ends the killed replay's lease on the agents, which the other directory would have to wait for.
	n.runCommand("replay --resume %s.manifest --rate 1000 --duration 500ms", day)
	n.runCommand("replay --resume %s.manifest --rate 1000 --results %[1]s.results.csv --dir %s", day, otherDirectory)
	require.EqualValues(t, rowCount, decodeOutput[reconcile.Report](n.runCommand("reconcile --results %s.results.csv", day)).RowCount)
	checkAudit(n.startCommand("audit --results %s.results.csv", day), "P1 P2")
}
