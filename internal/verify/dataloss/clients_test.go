package dataloss

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/payments/keys"
	"rowena.example/snownet/internal/platform/clock"
)

const (
	accountCount    = 1000
	openingBalance  = 1_000_000_000
	overdraftAmount = 2 * accountCount * openingBalance
	batchSize       = 200
	// The sender waits batchInterval between batches, except in a burst of burstTransfers, which exceed the retention.
	batchInterval  = 100 * time.Millisecond
	burstTransfers = 50_000
	readInterval   = 20 * time.Millisecond
	readerCount    = 3
	requestTimeout = 5 * time.Second
)

// position is the block that an answer names.
type position struct {
	height uint64
	id     chain.Hash
	epoch  uint32
}

func (p position) isZero() bool   { return p == position{} }
func (p position) String() string { return fmt.Sprintf("%d:%s:%d", p.height, p.id, p.epoch) }

// comparePositions orders by epoch, and then by height.
func comparePositions(a, b position) int {
	return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.height, b.height))
}

func (p *position) UnmarshalText(text []byte) error {
	var id string
	if _, err := fmt.Sscan(strings.ReplaceAll(string(text), ":", " "), &p.height, &id, &p.epoch); err != nil {
		return err
	}
	return p.id.UnmarshalText([]byte(id))
}

type queryKind string

const (
	submit      queryKind = "submit"
	lookUp      queryKind = "look-up"
	readBlock   queryKind = "block"
	readBalance queryKind = "balance"
)

// query is a request about a payment, its sender or a height.
type query struct {
	kind    queryKind
	payment chain.Payment
	height  uint64
	// position is sent unless it is zero.
	position position
}

// reply has the fields of a result, a block, an account, a status and an error.
type reply struct {
	statusCode int
	outcome
	ID             string           `json:"id"`
	Code           string           `json:"code"`
	Message        string           `json:"message"`
	Transfers      []client.Payment `json:"transfers"`
	Balance        uint64           `json:"balance,string"`
	AcceptedHeight uint64           `json:"accepted_height"`
	Position       position         `json:"position"`
	Confirmed      bool             `json:"confirmed"`
	GenesisHash    string           `json:"genesis_hash"`
	PID            int              `json:"pid"`
}

// isDefinite is false for no reply, and for one that asks for a retry.
func (r reply) isDefinite() bool {
	return r.statusCode != 0 && r.statusCode != http.StatusServiceUnavailable && r.statusCode != http.StatusTooManyRequests
}

// exchange is a query with its definite reply.
type exchange struct {
	node  string
	query query
	reply reply
	// networkHead is the latest confirmed position that any client had before the request.
	networkHead position
	// nodeHead, unless zero, is the node's head after the reply. Its process and epoch were the same before the request.
	nodeHead position
	// nodeEpoch is the greatest epoch that the node stated around the request. A later one than networkHead's may have kept any branch.
	nodeEpoch uint32
}

func (e exchange) String() string {
	return fmt.Sprintf("%s of %+v, height %d and position %s at %s\nreply: %d %s %s %+v, position %s, confirmed %t\nnode's head: %s\nnetwork's head: %s",
		e.query.kind, e.query.payment, e.query.height, e.query.position, e.node,
		e.reply.statusCode, e.reply.Code, e.reply.Message, e.reply.outcome, e.reply.Position, e.reply.Confirmed, e.nodeHead, e.networkHead)
}

// answer is a confirmed outcome that a client has received.
type answer struct {
	payment  chain.Payment
	height   uint64
	position position
}

// clients send transfers and reads to random nodes, without the SDK's checks, and record the exchanges.
type clients struct {
	genesisHash chain.Hash
	signer      *keys.Signer
	http        http.Client
	// A burst lasts until sentCount reaches burstEnd.
	sentCount, burstEnd atomic.Uint64

	mutex     sync.Mutex
	nodes     []nodeStatus
	head      position
	unchecked []exchange
	// answers has one answer of each batch, in order.
	answers []answer
}

func newClients(seed keys.Seed, genesisHash chain.Hash) *clients {
	return &clients{genesisHash: genesisHash, signer: keys.NewSigner(seed, genesisHash), http: http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 8}}}
}

// runLoad returns when ctx has ended.
func (c *clients) runLoad(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { c.sendTransfers(ctx) })
	for range readerCount {
		group.Go(func() { c.sendReads(ctx) })
	}
	group.Wait()
	c.http.CloseIdleConnections()
}

func (c *clients) setNodes(nodes []nodeStatus) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = nodes
}

func (c *clients) drawNode() nodeStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[rand.IntN(len(c.nodes))]
}

// getHead returns the confirmed position with the greatest epoch and height so far.
func (c *clients) getHead() position {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.head
}

func (c *clients) listAnswers() []answer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.answers
}

// takeExchanges returns the exchanges since its last call.
func (c *clients) takeExchanges() (taken []exchange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken, c.unchecked = c.unchecked, nil
	return taken
}

func (c *clients) recordExchange(e exchange, isSampled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unchecked = append(c.unchecked, e)
	if stated := e.reply.Position; e.reply.Confirmed {
		if comparePositions(stated, c.head) > 0 {
			c.head = stated
		}
		if isSampled && e.reply.Height > 0 {
			c.answers = append(c.answers, answer{e.query.payment, e.reply.Height, stated})
		}
	}
}

// callAPI sends a GET, or a POST if body is not nil. statusCode is 0 if the whole response did not arrive.
func (c *clients) callAPI(ctx context.Context, url string, body any) (statusCode int, content []byte) {
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		encoded, _ = json.Marshal(body) // Transfers always have an encoding.
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(encoded))
	if err != nil {
		panic(err)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return 0, nil
	}
	defer func() { _ = response.Body.Close() }()
	if content, err = io.ReadAll(response.Body); err != nil {
		return 0, nil
	}
	return response.StatusCode, content
}

func (c *clients) fetchReply(ctx context.Context, url string, body any) reply {
	statusCode, content := c.callAPI(ctx, url, body)
	fetched := reply{statusCode: statusCode}
	if err := json.Unmarshal(content, &fetched); err != nil {
		return reply{statusCode: statusCode, Message: err.Error()} // The checker refuses a definite reply without a position.
	}
	return fetched
}

func (c *clients) signPayment(payment chain.Payment) client.Transfer {
	return client.Transfer{Payment: client.Payment(payment), Signature: c.signer.Sign(payment).Signature}
}

// sendQuery records the exchange if its reply is definite.
func (c *clients) sendQuery(ctx context.Context, node nodeStatus, sent query) exchange {
	var path string
	var body any
	switch sent.kind {
	case submit:
		path, body = "/v1/transfers?wait=1s", c.signPayment(sent.payment)
	case lookUp:
		path = "/v1/transfers/" + sent.payment.FormatID(c.genesisHash)
	case readBlock:
		path = fmt.Sprint("/v1/blocks/", sent.height)
	case readBalance:
		path = fmt.Sprint("/v1/accounts/", sent.payment.From)
	}
	if !sent.position.isZero() {
		path += "?position=" + sent.position.String()
	}
	e := exchange{node: node.Name, query: sent, networkHead: c.getHead()}
	before := c.fetchReply(ctx, node.APIURL+"/v1/status", nil)
	if before.GenesisHash != c.genesisHash.String() { // Another test's network may have the port of a deleted node.
		return e
	}
	if e.reply = c.fetchReply(ctx, node.APIURL+path, body); e.reply.isDefinite() {
		after := c.fetchReply(ctx, node.APIURL+"/v1/status", nil)
		e.nodeEpoch = max(before.Position.epoch, after.Position.epoch)
		if after.PID == before.PID && after.Position.epoch == before.Position.epoch {
			e.nodeHead = after.Position
		}
		c.recordExchange(e, sent.kind == submit && e.reply.Reason == "")
	}
	return e
}

// sendTransfers sends each batch until all its members are decided. One transfer in 50 overdraws its account.
func (c *clients) sendTransfers(ctx context.Context) {
	for ctx.Err() == nil {
		size := 5 * batchSize
		if c.sentCount.Load() >= c.burstEnd.Load() {
			size = batchSize
			clock.Sleep(ctx, batchInterval)
		}
		batch := make([]client.Transfer, size)
		for index := range batch {
			number := c.sentCount.Load() + uint64(index)
			payment := chain.Payment{From: uint32(number % accountCount), To: rand.Uint32N(accountCount), Amount: 1 + rand.Uint64N(100), Nonce: number / accountCount}
			if rand.IntN(50) == 0 {
				payment.Amount = overdraftAmount
			}
			batch[index] = c.signPayment(payment)
		}
		for ctx.Err() == nil && !c.sendBatch(ctx, batch) {
			clock.Sleep(ctx, readInterval)
		}
		c.sentCount.Add(uint64(size))
	}
}

func (c *clients) sendBatch(ctx context.Context, batch []client.Transfer) (isDecided bool) {
	node, networkHead := c.drawNode(), c.getHead()
	var replies []reply
	statusCode, content := c.callAPI(ctx, node.APIURL+"/v1/transfers?wait=1s", batch)
	if statusCode != http.StatusOK || json.Unmarshal(content, &replies) != nil {
		return false
	}
	isDecided, sampledIndex := true, rand.IntN(len(batch))
	for index, received := range replies {
		received.statusCode, isDecided = statusCode, isDecided && received.Status != client.StatusPending
		sent := query{kind: submit, payment: chain.Payment(batch[index].Payment)}
		c.recordExchange(exchange{node: node.Name, query: sent, reply: received, networkHead: networkHead}, index == sampledIndex)
	}
	return isDecided
}

// listEpochEnds returns the last count answers of each epoch, which a recovery is most likely to have lost.
func listEpochEnds(answers []answer, count int) (ends []answer) {
	for index, current := range answers {
		if index+count >= len(answers) || answers[index+count].position.epoch != current.position.epoch {
			ends = append(ends, current)
		}
	}
	return ends
}

// sendReads asks about earlier answers. It also submits their rivals, which win the nonce of a lost transfer.
func (c *clients) sendReads(ctx context.Context) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, readInterval) {
		answers := c.listAnswers()
		if len(answers) == 0 {
			continue
		} else if rand.IntN(2) == 0 {
			answers = listEpochEnds(answers, 20)
		}
		earlier := answers[rand.IntN(len(answers))]
		rival := earlier.payment
		rival.Reference++
		queries := []query{
			{kind: lookUp, payment: earlier.payment, position: earlier.position},
			{kind: lookUp, payment: earlier.payment},
			{kind: readBlock, height: earlier.height},
			{kind: submit, payment: rival},
		}
		c.sendQuery(ctx, c.drawNode(), queries[rand.IntN(len(queries))])
	}
}
