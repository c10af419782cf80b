package statesync

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/node/p2p"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/collections"
	"rowena.example/snownet/internal/storage/history"
)

const (
	// A sample is sampleSize random peers and up to sampledArchives archive nodes.
	sampleSize      = 6
	sampledArchives = 3
	// A catch-up also asks maxMachinePeers validators of its own machine, whose bytes cross no network.
	maxMachinePeers = 3
	// allArchives is the archive count of a sample from which a node concludes that data is gone.
	allArchives = math.MaxInt
	// queryTimeout bounds a call with a small reply, including the TLS handshake.
	queryTimeout = 2 * time.Second
	// stragglerTimeout is how long a sample waits for the other peers once its replies suffice.
	stragglerTimeout = 250 * time.Millisecond
	// busyRetryInterval is the mean pause before a peer that serves too many downloads is asked again.
	busyRetryInterval = 50 * time.Millisecond
	// failurePenalty is how long a peer that failed a call is drawn only after all others.
	failurePenalty = 10 * time.Second
)

var errNoPeers = errors.New("no peer in the address book holds the data")

// Client requests data from peers.
type Client struct {
	network       Network
	chainView     atomic.Pointer[ChainView]
	receivedBytes atomic.Uint64
	lookupSample  atomic.Pointer[lookupSample]
	bulk          bulkLimiter
	hedges        hedgeLimiter
	replyTimes    replyTimeTable
	verified      *verifiedUses
	// digests has the digests of accepted blocks, by block ID.
	digests       collections.GenerationalMap[chain.Hash, chain.Hash]
	throttle      lookupThrottle
	runLookupTurn TurnRunner
	holderSearch  holderSearch
	history       *history.History
	ids           idCache

	mutex sync.Mutex
	// failures holds the last failure of each peer within failurePenalty, so the address book bounds it.
	failures         map[chain.ValidatorID]peerFailure
	lookupAnswerTime answerTime
	lookupWindows    map[chain.ValidatorID]*lookupWindow
}

type peerFailure struct {
	at time.Time
	// isFromSample says that the peer failed in askUntil, so its next reply there ends the penalty.
	isFromSample bool
}

// NewClient returns a Client that calls peers through network, and checks their data against the chain of history.
func NewClient(network Network, history *history.History, runLookupTurn TurnRunner) *Client {
	return &Client{
		network: network, history: history, bulk: bulkLimiter{slot: make(chan struct{}, 1)}, verified: newVerifiedUses(),
		digests:  collections.GenerationalMap[chain.Hash, chain.Hash]{GenerationWeight: digestsPerGeneration},
		throttle: lookupThrottle{queue: semaphore.NewWeighted(1)}, runLookupTurn: runLookupTurn,
		hedges: hedgeLimiter{slot: make(chan struct{}, 1)}, lookupWindows: map[chain.ValidatorID]*lookupWindow{},
		failures: map[chain.ValidatorID]peerFailure{}, holderSearch: holderSearch{slot: make(chan struct{}, 1)},
	}
}

// GetReceivedBytes returns the total size of the replies so far.
func (c *Client) GetReceivedBytes() uint64 { return c.receivedBytes.Load() }

// shufflePeers returns the address book: first the half heard from most recently, which has few dead
// peers, then the other half, each in random order, and last the peers that failed recently.
func (c *Client) shufflePeers() []p2p.Peer {
	peers := c.network.ListPeers()
	recentCount := min(len(peers), max(len(peers)/2, sampleSize))
	for _, half := range [][]p2p.Peer{peers[:recentCount], peers[recentCount:]} {
		rand.Shuffle(len(half), func(i, j int) { half[i], half[j] = half[j], half[i] })
	}
	return sortFailedLast(c, peers, func(peer p2p.Peer) chain.ValidatorID { return peer.ID })
}

// drawSample returns up to archiveCount archive nodes, one of this node's site first, and then
// random other peers.
func (c *Client) drawSample(archiveCount int) []chain.ValidatorID {
	return slices.Concat(c.drawSampleParts(archiveCount))
}

func (c *Client) drawSampleParts(archiveCount int) (archives, others []chain.ValidatorID) {
	peers, site := c.shufflePeers(), c.network.GetSelf().Site
	if index := slices.IndexFunc(peers, func(peer p2p.Peer) bool { return peer.Archive && peer.Site == site }); index > 0 && archiveCount > 0 {
		peers[0], peers[index] = peers[index], peers[0]
	}
	for _, peer := range peers {
		if peer.Archive && len(archives) < archiveCount {
			archives = append(archives, peer.ID)
		} else if len(others) < sampleSize {
			others = append(others, peer.ID)
		}
	}
	return archives, others
}

// listMachinePeers returns up to maxMachinePeers other validators of this node's machine.
func (c *Client) listMachinePeers() (ids []chain.ValidatorID) {
	machine := c.network.GetSelf().Machine
	for _, peer := range c.network.ListPeers() {
		if machine != 0 && peer.Machine == machine && len(ids) < maxMachinePeers {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

func (c *Client) sortIDsFailedLast(peers []chain.ValidatorID) []chain.ValidatorID {
	return sortFailedLast(c, peers, func(id chain.ValidatorID) chain.ValidatorID { return id })
}

// sortFailedLast returns peers with those that failed recently at the end, oldest failure first.
func sortFailedLast[Peer any](c *Client, peers []Peer, getID func(Peer) chain.ValidatorID) []Peer {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.failures, func(_ chain.ValidatorID, failure peerFailure) bool { return time.Since(failure.at) > failurePenalty })
	return slices.SortedStableFunc(slices.Values(peers), func(a, b Peer) int { return c.failures[getID(a)].at.Compare(c.failures[getID(b)].at) })
}

func (c *Client) recordFailure(peer chain.ValidatorID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failures[peer] = peerFailure{at: time.Now()}
}

// recordSampleResult takes the result of a call in askUntil. After a partition every distant peer has failed, and
// parallel downloads would all go to the one whose failure is oldest.
func (c *Client) recordSampleResult(peer chain.ValidatorID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.failures[peer] = peerFailure{at: time.Now(), isFromSample: true}
	} else if c.failures[peer].isFromSample {
		delete(c.failures, peer)
	}
}

func (c *Client) callBytes(ctx context.Context, timeout time.Duration, peer chain.ValidatorID, method string, request any) ([]byte, error) {
	data, err := json.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("encode %s request: %w", method, err)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := c.network.Call(ctx, peer, method, data)
	c.receivedBytes.Add(uint64(len(reply)))
	// In the protocol of release 4, only the text marks a reply as busy.
	if remote, isRemote := errors.AsType[*p2p.RemoteError](err); isRemote && !remote.IsBusy && (remote.Message == errTooManyDownloads.Message || remote.Message == errBusy.Message) {
		return nil, &p2p.RemoteError{Message: remote.Message, IsBusy: true}
	}
	return reply, err
}

func callJSON[Reply any](ctx context.Context, c *Client, peer chain.ValidatorID, method string, request any) (reply Reply, err error) {
	data, err := c.callBytes(ctx, queryTimeout, peer, method, request)
	if err != nil {
		return reply, err
	}
	return reply, json.Unmarshal(data, &reply)
}

// askAny calls ask for one peer after another until it succeeds. It starts at the index rotation,
// so that parallel callers spread over the peers. For queryTimeout, it returns to those that were busy.
func askAny[Reply any](ctx context.Context, c *Client, peers []chain.ValidatorID, rotation int, ask func(chain.ValidatorID) (Reply, error)) (reply Reply, err error) {
	for deadline := time.Now().Add(queryTimeout); ; {
		var busyPeers []chain.ValidatorID
		reply, err = askInTurn(ctx, c, peers, rotation, func(peer chain.ValidatorID) (Reply, error) {
			reply, err := ask(peer)
			if errors.Is(err, p2p.ErrBusy) {
				busyPeers = append(busyPeers, peer)
			}
			return reply, err
		})
		if peers = busyPeers; err == nil || len(peers) == 0 || time.Now().After(deadline) || hasCallerEnded(ctx) || !clock.Sleep(ctx, busyRetryInterval/2+rand.N(busyRetryInterval)) {
			return reply, err
		}
	}
}

// askInTurn is one pass of askAny over peers.
func askInTurn[Reply any](ctx context.Context, c *Client, peers []chain.ValidatorID, rotation int, ask func(chain.ValidatorID) (Reply, error)) (reply Reply, err error) {
	if len(peers) == 0 {
		return reply, errNoPeers
	}
	rotation %= len(peers)
	hasTimedOut := false
	for _, peer := range c.sortIDsFailedLast(slices.Concat(peers[rotation:], peers[:rotation])) {
		if reply, err = ask(peer); err == nil || ctx.Err() != nil {
			return reply, err
		}
		c.recordFailure(peer)
		err = fmt.Errorf("%d peers failed, the last one (%s) with: %w", len(peers), peer, err)
		hasTimedOut = hasTimedOut || errors.Is(err, errBulkTimeout)
	}
	if hasTimedOut {
		c.bulk.enterSlowMode()
	}
	return reply, err
}

// askAll calls ask for all peers in parallel, and returns the successful replies. It fails only if there is none.
func askAll[Reply any](ctx context.Context, c *Client, peers []chain.ValidatorID, ask func(context.Context, chain.ValidatorID) (Reply, error)) (map[chain.ValidatorID]Reply, error) {
	return askUntil(ctx, c, peers, ask, func(map[chain.ValidatorID]Reply) bool { return false })
}

// askUntil is askAll, but cancels the open calls stragglerTimeout after the replies satisfy isSufficient.
// The first reply alone proves nothing: it comes from this node's site, which may lack the same data.
func askUntil[Reply any](ctx context.Context, c *Client, peers []chain.ValidatorID, ask func(context.Context, chain.ValidatorID) (Reply, error),
	isSufficient func(map[chain.ValidatorID]Reply) bool,
) (map[chain.ValidatorID]Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		group     sync.WaitGroup
		mutex     sync.Mutex
		replies   = map[chain.ValidatorID]Reply{}
		lastError = errNoPeers
		timer     *time.Timer
	)
	for _, peer := range peers {
		group.Go(func() {
			reply, err := ask(ctx, peer)
			mutex.Lock()
			defer mutex.Unlock()
			if c.recordSampleResult(peer, err); err != nil {
				lastError = fmt.Errorf("none of %d peers answered, the last one (%s) failed with: %w", len(peers), peer, err)
				return
			}
			if replies[peer] = reply; timer == nil && isSufficient(replies) {
				timer = time.AfterFunc(stragglerTimeout, cancel)
			}
		})
	}
	group.Wait()
	if len(replies) == 0 {
		return nil, lastError
	}
	if timer != nil {
		timer.Stop()
	}
	return replies, nil
}
