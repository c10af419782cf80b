// Command measure-budgets floods one validator of four with each API route in turn, at the documented limits. For each it prints
// the latency of other accounts' transfers through that validator, and its CPU time and private memory. It exits with
// status 1 if a transfer took over 2 s, or the memory exceeded its cap. With -idle it prints the rate of one reader on an idle network.
//
//	go build ./scripts/measure-budgets && taskset -c 2 ./measure-budgets -node-cores 0-1 bin/snownet
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keys"
)

const (
	accountCount = 100_000
	// Generated transfers use the accounts below firstClientAccount, and each flood of transfers has senderCount of the others.
	firstClientAccount, senderCount = 50_000, 1000
	memoryCapMiB                    = 192 + 20*accountCount>>20
	latencyLimit                    = 2 * time.Second
)

var (
	nodeCores   = flag.String("node-cores", "0-1", "cores of the validators")
	duration    = flag.Duration("duration", 6*time.Second, "length of each flood")
	casePattern = flag.String("cases", "", "regular expression that selects the cases")
	nodeIndex   = flag.Int("node", 0, "the flooded validator; only 0 is an archive, and the others read old blocks from it")
	isIdle      = flag.Bool("idle", false, "measure one reader instead of a flood")
	floodIndex  = flag.Int("flood", -1, "internal: run this case as a child process, with the arguments API_URL DIRECTORY")
)

// target is the flooded validator.
type target struct {
	URL    string `json:"api_url"`
	PID    int    `json:"pid"`
	signer *keys.Signer
	// genesisHash is for the IDs of transfers.
	genesisHash chain.Hash
	// nextProbeIndex numbers the transfers of the other accounts.
	nextProbeIndex uint64
}

func main() {
	flag.Parse()
	var err error
	switch {
	case *floodIndex >= 0:
		err = runFloodProcess(flag.Arg(0), flag.Arg(1))
	case flag.NArg() == 1:
		err = measureNetwork(flag.Arg(0))
	default:
		err = errors.New("usage: measure-budgets [FLAGS] SNOWNET")
	}
	if err != nil {
		log.Fatal(err)
	}
}

func (t *target) loadSigner(directory string) error {
	seed, seedErr := keys.ReadSeed(filepath.Join(directory, "account-seed"))
	status, statusErr := client.New(t.URL).GetStatus(context.Background())
	err := cmp.Or(seedErr, statusErr, t.genesisHash.UnmarshalText([]byte(status.GenesisHash)))
	t.signer = keys.NewSigner(seed, t.genesisHash)
	return err
}

func (t *target) signPayment(payment client.Payment) client.Transfer {
	return client.Transfer{Payment: payment, Signature: t.signer.Sign(chain.Payment(payment)).Signature}
}

func measureNetwork(binary string) (err error) {
	directory, err := os.MkdirTemp("", "measure-budgets")
	if err != nil {
		return err
	}
	runCommand := func(line string) ([]byte, error) {
		output, err := exec.Command("taskset", append([]string{"-c", *nodeCores, binary, "--json", "--dir", directory}, strings.Fields(line)...)...).Output()
		if err != nil {
			err = fmt.Errorf("snownet %s: %w: %s", line, err, output)
		}
		return output, err
	}
	defer func() {
		_, downErr := runCommand("down --delete")
		err = errors.Join(err, downErr, os.RemoveAll(directory))
	}()
	var status struct{ Nodes []target }
	if _, err := runCommand(fmt.Sprintf("generate --nodes 4 --accounts %d --client-accounts %d-%d --transfers 300000 --block-transfers 16384 --seed 1", accountCount, firstClientAccount, accountCount-1)); err != nil {
		return err
	} else if output, err := runCommand("up"); err != nil {
		return err
	} else if err := json.Unmarshal(output, &status); err != nil {
		return err
	}
	node := &status.Nodes[*nodeIndex]
	if err := cmp.Or(node.loadSigner(directory), node.openAccounts()); err != nil {
		return err
	}
	selected, err := regexp.Compile(*casePattern)
	for index, flood := range floodCases {
		switch {
		case selected == nil || !selected.MatchString(flood.name):
		case !*isIdle:
			err = errors.Join(err, node.measureFlood(index, directory))
		case flood.path != "" && flood.body == "" && !flood.isUnread && !strings.Contains(flood.path, "follow"):
			flood.connectionCount = 1
			counts := flood.sendRequests(node, flood.buildRequests(node, 0))
			fmt.Printf("| %s | %.1f |\n", flood.name, float64(counts["200"]+counts["404"])/duration.Seconds())
		}
	}
	return err
}

// openAccounts fills one page of account changes.
func (t *target) openAccounts() error {
	for nonce := range uint64(10) {
		batch := make([]client.Transfer, senderCount)
		for index := range batch {
			batch[index] = t.signPayment(client.NewOpening(firstClientAccount+uint32(index), createKey(uint32(index)).public, 1, nonce))
		}
		if _, err := client.New(t.URL).SubmitBatch(context.Background(), batch, 10*time.Second); err != nil {
			return err
		}
	}
	return nil
}

// measureFlood prints one row. The flood has its own process, so that it does not delay the goroutines of the probes.
func (t *target) measureFlood(index int, directory string) error {
	ctx, cancel := context.WithTimeout(context.Background(), *duration+time.Minute)
	defer cancel()
	pool, err := client.NewPool([]client.Endpoint{{Name: fmt.Sprint("n", *nodeIndex), URL: t.URL}}, client.PoolOptions{FixedEndpoints: true})
	if err != nil {
		return err
	}
	defer pool.Close()
	flood := exec.CommandContext(ctx, os.Args[0], "-flood", strconv.Itoa(index), "-duration", duration.String(), t.URL, directory)
	flood.Stderr = os.Stderr
	pipe, err := flood.StdoutPipe()
	if err := cmp.Or(err, pool.WaitReady(ctx), flood.Start()); err != nil {
		return err
	}
	output := bufio.NewScanner(pipe)
	output.Scan() // The flood has signed its transfers.

	var probes sync.WaitGroup
	var mutex sync.Mutex
	var slowestStream, slowestPost, slowestRead time.Duration
	startProbe := func(slowest *time.Duration, call func() error) {
		startedAt := time.Now()
		probes.Go(func() {
			for call() != nil && ctx.Err() == nil {
				time.Sleep(100 * time.Millisecond)
			}
			mutex.Lock()
			defer mutex.Unlock()
			*slowest = max(*slowest, time.Since(startedAt))
		})
	}
	signNext := func() client.Transfer {
		t.nextProbeIndex++
		return t.signPayment(client.Payment{From: accountCount - 1 - uint32(t.nextProbeIndex%10_000), To: 1, Amount: 1, Nonce: t.nextProbeIndex / 10_000})
	}
	node, startedAt := client.New(t.URL), time.Now()
	peakMiB, cpuTimeBefore := t.readUsage()
	for tick := 0; time.Since(startedAt) < *duration; tick++ {
		time.Sleep(10 * time.Millisecond)
		streamed := signNext()
		startProbe(&slowestStream, func() error { _, err := pool.SubmitAndWait(ctx, streamed); return err })
		if tick%20 == 0 {
			posted := signNext()
			startProbe(&slowestPost, func() error { _, err := node.Submit(ctx, posted, 30*time.Second); return err })
			startProbe(&slowestRead, func() error { _, err := node.GetAccount(ctx, 1); return err })
		}
		privateMiB, _ := t.readUsage()
		peakMiB = max(peakMiB, privateMiB)
	}
	_, cpuTime := t.readUsage()
	coreCount := (cpuTime - cpuTimeBefore).Seconds() / time.Since(startedAt).Seconds()
	output.Scan()
	err = flood.Wait()
	probes.Wait()
	name := floodCases[index].name
	fmt.Printf("| %s | %d | %d | %d | %.2f | %d | %s |\n", name, slowestStream.Milliseconds(), slowestPost.Milliseconds(), slowestRead.Milliseconds(), coreCount, peakMiB, output.Text())
	if err == nil && (max(slowestStream, slowestPost) > latencyLimit || peakMiB > memoryCapMiB) {
		err = fmt.Errorf("%s: expected at most %s and %d MiB", name, latencyLimit, memoryCapMiB)
	}
	time.Sleep(2 * time.Second) // The node ends the flood's requests.
	return err
}

// readUsage returns zeros if the process has ended.
func (t *target) readUsage() (privateMiB int, cpuTime time.Duration) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", t.PID))
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", t.PID))
	_, rest, isFound := strings.Cut(string(status), "RssAnon:")
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if !isFound || len(fields) < 13 {
		return 0, 0
	}
	var privateKiB, userTicks, systemTicks int
	_, _ = fmt.Sscan(strings.Fields(rest)[0]+" "+fields[11]+" "+fields[12], &privateKiB, &userTicks, &systemTicks) // The kernel writes integers.
	return privateKiB >> 10, time.Duration(userTicks+systemTicks) * 10 * time.Millisecond
}
