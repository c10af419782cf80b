package dataloss

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	// The import makes `go test` discard its cached result when the binary's sources change.
	_ "rowena.example/snownet/internal/cli"
	"rowena.example/snownet/internal/payments/keys"
)

var (
	firstSeed  = flag.Uint64("seed", 0, "first seed to run, instead of the fixed ones")
	seedCount  = flag.Uint64("seeds", 1, "number of consecutive seeds, from -seed")
	stepCount  = flag.Int("steps", 8, "operations for each seed")
	binaryFlag = flag.String("binary", "", "absolute path of the snownet binary to test (default: build this checkout)")
)

var fixedSeeds = []uint64{4, 13}

// cleanupTime is reserved before the deadline of `go test`, whose panic would leave validators running.
const cleanupTime = 30 * time.Second

func TestRandomOperations(t *testing.T) {
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	ctx, stop := signal.NotifyContext(t.Context(), os.Interrupt, syscall.SIGTERM)
	t.Cleanup(stop)
	if deadline, ok := t.Deadline(); ok {
		ctx, stop = context.WithDeadline(ctx, deadline.Add(-cleanupTime))
		t.Cleanup(stop)
	}
	binaryPath := *binaryFlag
	if binaryPath == "" {
		binaryPath = filepath.Join(t.TempDir(), "snownet")
		output, err := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", binaryPath, "rowena.example/snownet/cmd/snownet").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	seeds := fixedSeeds
	if *firstSeed != 0 {
		seeds = nil
		for offset := range *seedCount {
			seeds = append(seeds, *firstSeed+offset)
		}
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runSeed(ctx, t, binaryPath, seed)
		})
	}
}

// run is the state of one seed. Only the test's goroutine uses it.
type run struct {
	t          *testing.T
	ctx        context.Context
	binaryPath string
	directory  string
	random     *rand.Rand
	transcript []string
	// counts says what the run has exercised.
	counts map[string]int

	network *network
	backups []backup
	clients *clients
	checker checker
	reader  diskReader
	// baseline is what the disks held at the last check, or after the last fault.
	baseline diskContents
}

func runSeed(ctx context.Context, t *testing.T, binaryPath string, seed uint64) {
	r := &run{t: t, ctx: ctx, binaryPath: binaryPath, directory: t.ArtifactDir(), random: rand.New(rand.NewPCG(seed, 0)), counts: map[string]int{}}
	steps := drawSteps(seed, *stepCount)
	t.Cleanup(func() {
		t.Logf("seed %d: %v\n%v", seed, steps, r.counts)
		if t.Failed() {
			t.Logf("%s\nRepeat the operations with: go test ./internal/verify/dataloss -run RandomOperations -artifacts -seed %d -steps %d", strings.Join(r.transcript, "\n"), seed, len(steps))
			return
		} else if testing.Verbose() {
			t.Log(strings.Join(r.transcript, "\n"))
		}
		require.NoError(t, os.RemoveAll(r.directory))
	})
	t.Cleanup(r.cleanUpNetwork)
	r.createNetwork(4+r.random.IntN(3), fmt.Sprintf("up --accounts %d --balance %d --depth 8 --snapshot-interval 24 --eviction-timeout %s", accountCount, openingBalance, drawOne(r, "5s", "15s")))

	accountSeed, err := keys.ReadSeed(filepath.Join(r.network.getOperatorDirectory(), "account-seed"))
	require.NoError(t, err)
	var genesisHash chain.Hash
	require.NoError(t, genesisHash.UnmarshalText([]byte(r.getStatus().Nodes[0].Detail.GenesisHash)))
	r.checker = checker{blockTree: newBlockTree(genesisHash), isDamaged: map[*block]bool{}}
	r.reader = diskReader{tree: r.checker.blockTree, cache: map[string]segment{}}
	r.clients = newClients(accountSeed, genesisHash)
	r.clients.setNodes(r.getStatus().Nodes)

	loadCtx, stopLoad := context.WithCancel(ctx)
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() { r.clients.runLoad(loadCtx) })
	r.waitForPruning()
	for index, step := range steps {
		// Each step has its own stream, so its draws do not depend on the timing of earlier steps.
		r.random = rand.New(rand.NewPCG(seed, uint64(2+index)))
		r.logf("=== step %d: %s", index+1, step)
		step.apply(r)
		r.expireUnarchivedBlocks()
		r.checkInvariants()
	}
	r.logf("=== end of the faults")
	r.repairAndVerify()
}

func (r *run) logf(format string, values ...any) {
	r.transcript = append(r.transcript, time.Now().UTC().Format("15:04:05.000 ")+strings.ReplaceAll(fmt.Sprintf(format, values...), r.directory+"/", ""))
}

func (r *run) sleep(duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-r.ctx.Done():
		r.t.Fatal(context.Cause(r.ctx))
	}
}

// waitUntil polls check until it returns nil, and fails the test with its last error after remedyTimeout.
func (r *run) waitUntil(check func() error) {
	for deadline := time.Now().Add(remedyTimeout); ; r.sleep(pollInterval) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			r.t.Fatalf("%v: %v", errNoRemedy, err)
		}
	}
}

func drawOne[T any](r *run, values ...T) T { return values[r.random.IntN(len(values))] }
