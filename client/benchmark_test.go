package client_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/node/api/apitest"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// The benchmarks run their nodes in a child process, so that each side's CPU time is its own.
const nodeCountVariable = "SNOWNET_BENCHMARK_NODE_COUNT"

type serverReport struct {
	Endpoints []client.Endpoint
	CPUTime   time.Duration
}

func TestMain(m *testing.M) {
	nodeCount, err := strconv.Atoi(os.Getenv(nodeCountVariable))
	if err != nil {
		goleak.VerifyTestMain(m)
	}
	network := apitest.Start(nodeCount)
	defer network.Close()
	network.AcceptBlocksEvery(500 * time.Millisecond)
	// Each line of the input sets the nodes' health, and is answered with a serverReport.
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		for _, node := range network.Nodes {
			node.SetPoolCapacity(20_000)
			node.SetHealth(lines.Text())
		}
		if err := json.NewEncoder(os.Stdout).Encode(serverReport{network.ListEndpoints(), measureCPUTime()}); err != nil {
			panic(err)
		}
	}
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func startServers(b *testing.B, nodeCount int) (setHealth func(string) serverReport) {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%d", nodeCountVariable, nodeCount))
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(b, errors.Join(inputErr, outputErr, command.Start()))
	b.Cleanup(func() { require.NoError(b, errors.Join(input.Close(), command.Wait())) })
	decoder := json.NewDecoder(output)
	return func(health string) (report serverReport) {
		_, err := io.WriteString(input, health+"\n")
		require.NoError(b, errors.Join(err, decoder.Decode(&report)))
		return report
	}
}

func signTransfers(b *testing.B, count int) []client.Transfer {
	network, transfers := apitest.StartForTest(b, 0), make([]client.Transfer, count)
	var workers sync.WaitGroup
	for account := range apitest.AccountCount {
		workers.Go(func() {
			for i := account; i < count; i += apitest.AccountCount {
				transfers[i] = network.Sign(uint32(account), 0, 1, uint64(i/apitest.AccountCount))
			}
		})
	}
	workers.Wait()
	return transfers
}

// submitter sends one transfer, and marks answers done when it is accepted.
type submitter func(index int, transfer client.Transfer, answers *sync.WaitGroup)

func buildPoolSubmitter(b *testing.B, pool *client.Pool) submitter {
	return func(_ int, transfer client.Transfer, answers *sync.WaitGroup) {
		answers.Add(1)
		require.NoError(b, pool.Submit(transfer, "", func(answer client.Answer) {
			defer answers.Done()
			if answer.Status != client.StatusAccepted {
				b.Errorf("answer is %+v, expected accepted", answer)
			}
		}))
	}
}

func buildRequestSubmitter(b *testing.B, endpoints []client.Endpoint) submitter {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}
	b.Cleanup(httpClient.CloseIdleConnections)
	return func(index int, transfer client.Transfer, answers *sync.WaitGroup) {
		answers.Go(func() {
			result, err := client.New(endpoints[index%len(endpoints)].URL).WithHTTPClient(httpClient).Submit(b.Context(), transfer, 30*time.Second)
			if result.Status != client.StatusAccepted {
				b.Errorf("result is %+v, %v; expected accepted", result, err)
			}
		})
	}
}

// BenchmarkSubmit sends b.N transfers at a fixed rate. Run it with -benchtime 50000x.
func BenchmarkSubmit(b *testing.B) {
	for _, load := range []struct {
		transport       string
		nodeCount, rate int
	}{{"request", 40, 10_000}, {"stream", 40, 10_000}, {"stream", 1, 20_000}, {"stream", 6, 5000}, {"stream", 2000, 5000}} {
		b.Run(fmt.Sprintf("%s/nodes=%d/rate=%d", load.transport, load.nodeCount, load.rate), func(b *testing.B) {
			transfers, setHealth := signTransfers(b, b.N), startServers(b, load.nodeCount)
			endpoints := setHealth(client.HealthServing).Endpoints
			submit := buildRequestSubmitter(b, endpoints)
			if load.transport == "stream" {
				pool := openPool(b, endpoints, client.PoolOptions{})
				defer func() { b.ReportMetric(float64(pool.GetStats().Resent), "resent") }()
				submit = buildPoolSubmitter(b, pool)
			}
			var answers sync.WaitGroup
			serverStart, clientStart, startedAt := setHealth(client.HealthServing).CPUTime, measureCPUTime(), time.Now()
			b.ResetTimer()
			for i, transfer := range transfers {
				time.Sleep(time.Until(startedAt.Add(time.Duration(i) * time.Second / time.Duration(load.rate))))
				submit(i, transfer, &answers)
			}
			answers.Wait()
			b.StopTimer()
			b.ReportMetric(float64((measureCPUTime()-clientStart).Microseconds())/float64(b.N), "client-µs/op")
			b.ReportMetric(float64((setHealth(client.HealthServing).CPUTime-serverStart).Microseconds())/float64(b.N), "server-µs/op")
		})
	}
}

// BenchmarkIdle keeps 2,000 streams open for b.N seconds. Run it with -benchtime 20x.
func BenchmarkIdle(b *testing.B) {
	const streamCount = 2000
	setHealth := startServers(b, streamCount)
	openPool(b, setHealth(client.HealthServing).Endpoints, client.PoolOptions{})
	serverStart, clientStart := setHealth(client.HealthServing).CPUTime, measureCPUTime()
	time.Sleep(time.Duration(b.N) * time.Second)
	b.ReportMetric(float64((measureCPUTime()-clientStart).Microseconds())/float64(b.N*streamCount), "client-µs/stream-s")
	b.ReportMetric(float64((setHealth(client.HealthServing).CPUTime-serverStart).Microseconds())/float64(b.N*streamCount), "server-µs/stream-s")
}

// BenchmarkStall holds b.N transfers through a stall of 20 nodes, and times their answers after it.
// Run it with -benchtime 1500000x.
func BenchmarkStall(b *testing.B) {
	const observationTime = 5 * time.Second
	transfers, setHealth := signTransfers(b, b.N), startServers(b, 20)
	pool := openPool(b, setHealth(client.HealthServing).Endpoints, client.PoolOptions{})
	setHealth(client.HealthStalled)
	measureHeap := func() float64 {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc)
	}
	heapStart, submit := measureHeap(), buildPoolSubmitter(b, pool)
	var answers sync.WaitGroup
	for i, transfer := range transfers {
		submit(i, transfer, &answers)
	}
	clocktest.WaitUntil(b, apitest.WaitTimeout, "the nodes' pools are full", func() bool {
		stats := pool.GetStats()
		return stats.Queued == 0 || stats.Throttled > 0
	})
	time.Sleep(observationTime)
	throttledStart, cpuStart := pool.GetStats().Throttled, measureCPUTime()
	time.Sleep(observationTime)
	refusalRate := float64(pool.GetStats().Throttled-throttledStart) / observationTime.Seconds()
	stallCores := (measureCPUTime() - cpuStart).Seconds() / observationTime.Seconds()
	heapGrowth := measureHeap() - heapStart
	runtime.KeepAlive(transfers)

	b.ResetTimer()
	setHealth(client.HealthServing)
	answers.Wait()
	b.StopTimer()
	b.ReportMetric(refusalRate, "stall-refusals/s")
	b.ReportMetric(stallCores, "stall-cores")
	b.ReportMetric(heapGrowth/float64(b.N), "heap-B/op")
}
