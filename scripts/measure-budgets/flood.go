package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

const (
	// defaultConnectionCount leaves some of a node's 4,096 connections to the probes.
	defaultConnectionCount = 4000
	// A flood signs signedCount transfers, and then repeats them.
	signedCount = 100_000
)

// floodCase is a request that each connection repeats, with one in flight. It has either a path or buildTransfer.
type floodCase struct {
	name, path, body string
	connectionCount  int
	// If reconnects, each request has its own connection. If isUnread, the client reads no response.
	reconnects, isUnread bool
	// buildTransfer gets a valid payment, and the index of the transfer in the flood.
	buildTransfer func(t *target, payment client.Payment, index int) client.Transfer
	// batchSize is 0 for a transfer stream.
	batchSize int
}

var floodCases = []floodCase{
	{name: "No flood", path: "/healthz", body: "-", connectionCount: -1},
	{name: "/healthz", path: "/healthz"},
	{name: "/healthz, a connection for each", path: "/healthz", reconnects: true},
	{name: "/readyz", path: "/readyz"},
	{name: "An unknown path", path: "/unknown"},
	{name: "/openapi.json", path: "/openapi.json"},
	{name: "/openapi-3.0.yaml", path: "/openapi-3.0.yaml"},
	{name: "/metrics", path: "/metrics"},
	{name: "/v1/status", path: "/v1/status"},
	{name: "/v1/network", path: "/v1/network"},
	{name: "/v1/supply", path: "/v1/supply"},
	{name: "/v1/roster", path: "/v1/roster"},
	{name: "/v1/traces", path: "/v1/traces?from=1&to=512"},
	{name: "/v1/transfers/{id}", path: "/v1/transfers/{id}"},
	{name: "/v1/accounts/{index}", path: "/v1/accounts/1"},
	{name: "/v1/accounts", path: "/v1/accounts?limit=100000"},
	{name: "/v1/accounts, unread", path: "/v1/accounts?limit=100000", isUnread: true},
	{name: "/v1/account-changes", path: "/v1/account-changes"},
	{name: "/v1/blocks/{height}", path: "/v1/blocks/1?signatures=true"},
	{name: "/v1/blocks/{height}, unread", path: "/v1/blocks/1?signatures=true", isUnread: true},
	{name: "/v1/blocks", path: "/v1/blocks?from=1&to=4", connectionCount: 64},
	{name: "/v1/blocks, unread", path: "/v1/blocks?from=1", connectionCount: 64, isUnread: true},
	{name: "/v1/blocks, headers", path: "/v1/blocks?from=1&to=16&headers_only=true"},
	{name: "Statement pages", path: "/v1/accounts/{busy}/transfers?limit=1000"},
	{name: "Statement streams", path: "/v1/accounts/{busy}/transfers?limit=1000&follow=true", connectionCount: 1024},
	{name: "Statement streams, unread", path: "/v1/accounts/{busy}/transfers?limit=1000&follow=true", connectionCount: 1024, isUnread: true},
	{name: "/v1/drain", path: "/v1/drain", body: `{"token":"wrong"}`},
	{name: "/v1/archives", path: "/v1/archives", body: `{"kind":"discard","epoch":0,"request_height":1,"token":"wrong"}`},
	{name: "Single transfers", buildTransfer: signValid, batchSize: 1},
	{name: "Batches", buildTransfer: signValid, batchSize: 1000},
	{name: "Forged single transfers", buildTransfer: signForged, batchSize: 1},
	{name: "Streams of transfers", buildTransfer: signValid},
	{name: "Streams of forged transfers", buildTransfer: signForged},
	{name: "Streams of repeats", buildTransfer: func(t *target, payment client.Payment, index int) client.Transfer {
		payment.Nonce = uint64(index / senderCount % 5)
		return t.signPayment(payment)
	}},
	{name: "Streams of rivals", buildTransfer: func(t *target, payment client.Payment, index int) client.Transfer {
		payment.From, payment.Nonce, payment.Amount = payment.From-uint32(index%senderCount), uint64(index%50), uint64(1+index)
		return t.signPayment(payment)
	}},
	{name: "Streams of openings", buildTransfer: func(t *target, payment client.Payment, index int) client.Transfer {
		return t.signPayment(client.NewOpening(payment.From, createKey(uint32(index%senderCount)).public, 1, payment.Nonce))
	}},
	{name: "Streams that await a key", buildTransfer: func(t *target, payment client.Payment, index int) client.Transfer {
		key := createKey(payment.From)
		if payment.Nonce == 0 {
			return t.signPayment(client.NewKeyReplacement(payment.From, key.public, 0))
		}
		signer, _ := client.NewSigner(t.genesisHash.String()) // The hash is valid.
		return signer.Sign(key.private, payment)
	}},
	{name: "Streams that await nonces", buildTransfer: func(t *target, payment client.Payment, _ int) client.Transfer {
		payment.Nonce += 1 << 20
		return t.signPayment(payment)
	}},
}

func signValid(t *target, payment client.Payment, _ int) client.Transfer {
	return t.signPayment(payment)
}

func signForged(_ *target, payment client.Payment, _ int) client.Transfer {
	return client.Transfer{Payment: payment, Signature: client.Signature(ed25519.Sign(createKey(0).private, nil))}
}

type keyPair struct {
	private ed25519.PrivateKey
	public  client.PublicKey
}

var keyPairs = map[uint32]keyPair{}

func createKey(number uint32) keyPair {
	if keyPairs[number].private == nil {
		private := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint32(make([]byte, ed25519.SeedSize-4), number))
		keyPairs[number] = keyPair{private, client.GetPublicKey(private)}
	}
	return keyPairs[number]
}

func runFloodProcess(url, directory string) error {
	node, flood := &target{URL: url}, floodCases[*floodIndex]
	if err := node.loadSigner(directory); err != nil {
		return err
	}
	requests := flood.buildRequests(node, firstClientAccount+uint32(1+*floodIndex)*senderCount)
	fmt.Println("started")
	counts := flood.sendRequests(node, requests)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%s: %.0f ", name, float64(counts[name])/duration.Seconds())
	}
	fmt.Println()
	return nil
}

func (c floodCase) isStream() bool { return c.buildTransfer != nil && c.batchSize == 0 }

// buildRequests returns whole requests, or the chunks of a transfer stream.
func (c floodCase) buildRequests(t *target, firstSender uint32) (requests [][]byte) {
	formatPost := func(path string, body []byte) []byte {
		return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	if c.body != "" {
		return [][]byte{formatPost(c.path, []byte(c.body))}
	} else if c.buildTransfer == nil {
		return [][]byte{fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: node\r\n\r\n", t.expandPath(c.path))}
	}
	var lines [][]byte
	for index := range signedCount {
		payment := client.Payment{From: firstSender + uint32(index%senderCount), To: 2, Amount: 1, Nonce: uint64(index / senderCount)}
		line, _ := json.Marshal(c.buildTransfer(t, payment, index)) // A Transfer always encodes.
		lines = append(lines, line)
	}
	for members := range slices.Chunk(lines, cmp.Or(c.batchSize, 100)) {
		if chunk := bytes.Join(members, []byte("\n")); c.isStream() {
			requests = append(requests, fmt.Appendf(nil, "%x\r\n%s\n\r\n", len(chunk)+1, chunk))
		} else {
			requests = append(requests, formatPost("/v1/transfers?wait=30s", fmt.Appendf(nil, "[%s]", bytes.Join(members, []byte(",")))))
		}
	}
	return requests
}

// expandPath replaces {id} by a transfer of the first block, and {busy} by its most frequent sender.
func (t *target) expandPath(path string) string {
	block, err := client.New(t.URL).GetBlock(context.Background(), 1)
	if err != nil {
		return path
	}
	counts, busiest := map[uint32]int{}, uint32(0)
	for _, transfer := range block.Transfers {
		if counts[transfer.From]++; counts[transfer.From] > counts[busiest] {
			busiest = transfer.From
		}
	}
	return strings.NewReplacer("{id}", chain.Payment(block.Transfers[0].Payment).FormatID(t.genesisHash), "{busy}", fmt.Sprint(busiest)).Replace(path)
}

// sendRequests returns the number of whole responses by status code, and the megabytes that it read.
func (c floodCase) sendRequests(t *target, requests [][]byte) map[string]int {
	var workers sync.WaitGroup
	var mutex sync.Mutex
	var sentCount atomic.Int64
	counts, byteCount, deadline := map[string]int{}, int64(0), time.Now().Add(*duration)
	writeNext := func(connection net.Conn) bool {
		_, err := connection.Write(requests[(sentCount.Add(1)-1)%int64(len(requests))])
		return err == nil
	}
	useConnection := func() {
		connection, err := (&net.Dialer{Deadline: deadline}).Dial("tcp", strings.TrimPrefix(t.URL, "http://"))
		if err != nil || connection.SetDeadline(deadline) != nil {
			time.Sleep(10 * time.Millisecond)
			return
		}
		defer func() { _ = connection.Close() }()
		if c.isStream() {
			go func() {
				for _, err := io.WriteString(connection, "POST /v1/transfers/stream HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n"); err == nil && writeNext(connection); {
				}
			}()
		}
		for reader := bufio.NewReader(connection); c.isStream() || writeNext(connection); {
			if c.isUnread {
				time.Sleep(time.Until(deadline))
			}
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				return
			}
			size, err := io.Copy(io.Discard, response.Body)
			mutex.Lock()
			if byteCount += size; err == nil {
				counts[strconv.Itoa(response.StatusCode)]++
			}
			if mutex.Unlock(); err != nil || c.reconnects || c.isStream() {
				return
			}
		}
	}
	if c.isStream() {
		c.connectionCount = 255 // The probes have one stream.
	}
	for range cmp.Or(c.connectionCount, defaultConnectionCount) {
		workers.Go(func() {
			for time.Now().Before(deadline) {
				useConnection()
			}
		})
	}
	workers.Wait()
	counts["MB"] = int(byteCount / 1e6)
	return counts
}
