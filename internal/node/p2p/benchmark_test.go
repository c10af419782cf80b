package p2p

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/clock/clocktest"
)

// measureProcess returns a function that reports the process's CPU time and voluntary context
// switches since now, divided by count.
func measureProcess(b *testing.B, unit string) func(count int) {
	readUsage := func() (cpuMicroseconds, switchCount float64) {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000, float64(usage.Nvcsw)
	}
	startCPU, startSwitches := readUsage()
	return func(count int) {
		endCPU, endSwitches := readUsage()
		b.ReportMetric((endCPU-startCPU)/float64(count), "cpu-µs/"+unit)
		b.ReportMetric((endSwitches-startSwitches)/float64(count), "switches/"+unit)
	}
}

func BenchmarkAuthenticateDatagram(b *testing.B) {
	codec, buffer, payload := newPacketCodec(testCredential, testGenesis), make([]byte, maxPacketSize), make([]byte, MaxDatagramSize)
	for b.Loop() {
		if _, _, err := codec.decodePacket(codec.encodePacket(buffer, packetHeader{sender: 1}, payload)); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkPacedPolls sends 400 full-size queries a second to a node that answers each. The CPU
// time covers both nodes, the kernel's loopback path and the pacing timer.
func BenchmarkPacedPolls(b *testing.B) {
	for _, roundTrip := range []time.Duration{0, 50 * time.Millisecond} {
		for _, burstSize := range []int{1, 4, 20} {
			b.Run(fmt.Sprintf("rtt=%v/burst=%d", roundTrip, burstSize), func(b *testing.B) { runPacedPolls(b, roundTrip, burstSize) })
		}
	}
}

func runPacedPolls(b *testing.B, roundTrip time.Duration, burstSize int) {
	var nodes [2]*testNode
	for index := range nodes {
		config := newTestConfig(chain.ValidatorID(1 + index))
		config.EmulatedRoundTrips = map[string]time.Duration{"site0": roundTrip}
		nodes[index] = listenNode(b, config)
	}
	client, server := nodes[0], nodes[1]
	client.introducePeer(server)
	var answerCount, totalRoundTrip atomic.Int64
	server.runWithHandlers(b, Handlers{ReceiveDatagrams: server.SendDatagrams})
	client.runWithHandlers(b, Handlers{ReceiveDatagrams: func(answers []Datagram) {
		for _, answer := range answers {
			totalRoundTrip.Add(int64(client.getTime()) - int64(binary.BigEndian.Uint64(answer.Payload)))
			answerCount.Add(1)
		}
	}})
	payload := make([]byte, MaxDatagramSize)
	queries := slices.Repeat([]Datagram{{Peer: 2, Payload: payload}}, burstSize)
	ticker := time.NewTicker(time.Duration(burstSize) * time.Second / 400)
	defer ticker.Stop()
	report := measureProcess(b, "datagram")
	for b.Loop() {
		<-ticker.C
		binary.BigEndian.PutUint64(payload, uint64(client.getTime()))
		client.SendDatagrams(queries)
	}
	clocktest.WaitUntil(b, testTimeout, "all queries are answered", func() bool { return answerCount.Load() == int64(b.N*burstSize) })
	report(2 * b.N * burstSize)
	b.ReportMetric(float64(totalRoundTrip.Load()/answerCount.Load())/1e6, "rtt-ms")
}

func BenchmarkRelayBlock(b *testing.B) {
	sender, receiver, delivered := startNode(b, newTestConfig(1)), listenNode(b, newTestConfig(2)), make(chan struct{})
	receiver.runWithHandlers(b, Handlers{ReceiveMessage: func(Message) { delivered <- struct{}{} }})
	sender.introducePeer(receiver)
	block := make([]byte, 400<<10)
	b.SetBytes(int64(len(block)))
	report := measureProcess(b, "block")
	for b.Loop() {
		sender.sendMessage(2, block)
		<-delivered
	}
	report(b.N)
}

func BenchmarkCallOnNewStream(b *testing.B) {
	client, _ := startPair(b)
	report := measureProcess(b, "call")
	for b.Loop() {
		client.requireEcho(b, 2)
		client.streams.closeUnusedSince(client.getTime() + 1)
	}
	report(b.N)
}
