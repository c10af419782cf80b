package apitest

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/ancestry"
	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/payments/keytable"
	"rowena.example/snownet/internal/payments/ledger"
)

// Node is one api.Server and its api.Backend.
type Node struct {
	Name, URL string
	Server    *api.Server
	// BeforeLookup, if set before the first request, runs at the start of each FindNonceUse.
	BeforeLookup func(context.Context)

	network                   *Network
	cancel                    context.CancelFunc
	stopped                   chan struct{}
	isPaused, hasRelease4Peer atomic.Bool
	// hooks maps a Point to its function.
	hooks sync.Map

	health   string
	isFrozen bool
	pool     []chain.Transfer
	// ages has one entry for each transfer of pool.
	ages          map[chain.Payment]time.Duration
	isCutOff      bool
	lookupError   error
	ancestryError error
	poolCapacity  int
	fullAccounts  []uint32
}

func startNode(network *Network, name string) *Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	node := &Node{
		Name: name, URL: "http://" + listener.Addr().String(), network: network, cancel: cancel,
		stopped: make(chan struct{}), health: client.HealthServing, poolCapacity: 1 << 16, ages: map[chain.Payment]time.Duration{},
	}
	node.Server = api.NewServer(api.Config{
		Name: name, Genesis: network.Genesis, Accounts: network.accounts, Verifier: network.verifier, Backend: node, ThreadCount: 2,
		Metrics: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "snownet_up 1\n") }),
	})
	node.publishState()
	go func() {
		defer close(node.stopped)
		if err := node.Server.Serve(ctx, pausableListener{listener, node}); err != nil {
			panic(err)
		}
	}()
	return node
}

type pausableListener struct {
	net.Listener
	node *Node
}

func (l pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return pausableConnection{connection, l.node}, err
}

type pausableConnection struct {
	net.Conn
	node *Node
}

func (c pausableConnection) Write(data []byte) (int, error) {
	for c.node.isPaused.Load() {
		time.Sleep(time.Millisecond)
	}
	return c.Conn.Write(data)
}

// Stop closes the node's listener and connections, and drops its pool.
func (n *Node) Stop() {
	n.isPaused.Store(false)
	n.cancel()
	<-n.stopped
	n.update(func() {
		n.pool = nil
		clear(n.ages)
	})
}

// SetPaused makes the node silent, as SIGSTOP does: it writes nothing and its pool enters no block.
func (n *Node) SetPaused(isPaused bool) {
	n.update(func() { n.isFrozen = isPaused })
	n.isPaused.Store(isPaused)
}

// SetHealth sets the node's health. Its pool enters blocks only while it is serving.
func (n *Node) SetHealth(health string) {
	n.update(func() {
		n.health = health
		n.publishState()
	})
}

// SetCutOff keeps the node's pool out of blocks, without a change of its health.
func (n *Node) SetCutOff(isCutOff bool) { n.update(func() { n.isCutOff = isCutOff }) }

// SetLookupError makes FindNonceUse, ReadBlock and ReadHeader fail with err, unless it is nil.
func (n *Node) SetLookupError(err error) { n.update(func() { n.lookupError = err }) }

// SetAncestryError makes CheckAncestry return ancestry.Unknown and err, unless it is nil.
func (n *Node) SetAncestryError(err error) { n.update(func() { n.ancestryError = err }) }

// SetPoolCapacity sets the number of pending transfers at which Submit refuses.
func (n *Node) SetPoolCapacity(capacity int) { n.update(func() { n.poolCapacity = capacity }) }

// SetFullAccounts makes Submit refuse the new transfers of accounts with api.ErrAccountFull.
func (n *Node) SetFullAccounts(accounts ...uint32) { n.update(func() { n.fullAccounts = accounts }) }

func (n *Node) update(change func()) {
	n.network.mutex.Lock()
	defer n.network.mutex.Unlock()
	change()
}

func (n *Node) publishState() {
	n.Server.PublishState(api.State{
		AcceptedHeight: uint64(len(n.network.blocks)), BlockID: n.network.state.BlockID, Epoch: n.network.state.Epoch,
		Health: n.health, IsConfirmed: n.health != client.HealthStalled,
		ServesReads: n.health != client.HealthCatchingUp && n.health != client.HealthDiverged,
	})
}

// CheckThrottle implements api.Backend. Only Submit refuses transfers.
func (*Node) CheckThrottle([]api.Submission) []error { return nil }

// Submit implements api.Backend.
func (n *Node) Submit(submissions []api.Submission) []error {
	failures := make([]error, len(submissions))
	n.update(func() {
		for i, submission := range submissions {
			transfer := submission.Transfer
			if _, isSettled := n.network.uses[transfer.NonceKey()]; isSettled {
				failures[i] = api.ErrNonceSettled
			} else if n.network.isKeyReplaced(&transfer) {
				failures[i] = api.ErrKeyReplaced
			} else if _, isPending := n.ages[transfer.Payment]; isPending {
				failures[i] = api.ErrAlreadyPending
			} else if slices.Contains(n.fullAccounts, transfer.From) {
				failures[i] = api.ErrAccountFull
			} else if len(n.pool) >= n.poolCapacity {
				failures[i] = api.ErrPoolFull
			} else {
				n.pool, n.ages[transfer.Payment] = append(n.pool, transfer), submission.Age
			}
		}
	})
	return failures
}

// GetAge returns the age with which a pending payment was submitted.
func (n *Node) GetAge(payment client.Payment) (age time.Duration) {
	n.update(func() { age = n.ages[chain.Payment(payment)] })
	return age
}

// DescribePending implements api.Backend.
func (n *Node) DescribePending(payments []chain.Payment) []api.PendingState {
	n.runHook(BeforeDescribePending)
	defer n.runHook(AfterDescribePending)
	states := make([]api.PendingState, len(payments))
	n.update(func() {
		for i, payment := range payments {
			if _, isPending := n.ages[payment]; isPending && n.network.state.GetNonceState(nil, payment.NonceKey()) == ledger.NonceWaiting {
				states[i] = api.AwaitingNonces
			} else if isPending {
				states[i] = api.Pending
			}
		}
	})
	return states
}

// FindNonceUse implements api.Backend.
func (n *Node) FindNonceUse(ctx context.Context, key chain.NonceKey) (use chain.NonceUse, err error) {
	defer n.runHook(AfterLookup)
	if n.BeforeLookup != nil {
		n.BeforeLookup(ctx)
	}
	n.update(func() {
		if use = n.network.uses[key]; use.Height == 0 {
			err = api.ErrNonceUnused
		} else if n.lookupError != nil {
			use, err = chain.NonceUse{}, n.lookupError
		} else if use.Height <= n.network.prunedHeight {
			use, err = chain.NonceUse{}, api.ErrPruned
		}
	})
	return use, err
}

// ReadLedger implements api.Backend.
func (n *Node) ReadLedger(read func(api.Ledger, uint64)) error {
	n.update(func() { read(api.NewLedger(n.network.state), uint64(len(n.network.blocks))) })
	return nil
}

// GetKeyTable implements api.Backend.
func (n *Node) GetKeyTable() (*keytable.Table, error) {
	n.runHook(BeforeGetKeyTable)
	return n.network.state.Keys, nil
}

// CountUndecidedKeys implements api.Backend. No block is ever undecided.
func (n *Node) CountUndecidedKeys(account uint32) (count int) {
	defer n.runHook(AfterCountUndecidedKeys)
	n.update(func() { count = n.network.state.GetKeys(nil).CountKeys(account) })
	return count
}

// ReadBlock implements api.Backend.
func (n *Node) ReadBlock(_ context.Context, height uint64) (block chain.ExecutedBlock, err error) {
	n.update(func() {
		if err = n.lookupError; err != nil {
			return
		}
		if block = n.network.blocks[height-1]; height <= n.network.prunedHeight {
			block, err = chain.ExecutedBlock{}, api.ErrPruned
		}
	})
	return block, err
}

// ExtendStatement implements api.Backend.
func (n *Node) ExtendStatement(ctx context.Context, statement *chain.Statement) error {
	block, err := n.ReadBlock(ctx, statement.Next.Height)
	if err != nil {
		return err
	}
	return statement.AddBlock(block)
}

// StoresBlock implements api.Backend.
func (n *Node) StoresBlock(height uint64) (isStored bool) {
	n.update(func() { isStored = height > n.network.prunedHeight })
	return isStored
}

// ReadHeader implements api.Backend.
func (n *Node) ReadHeader(ctx context.Context, height uint64) (chain.Header, chain.Hash, error) {
	block, err := n.ReadBlock(ctx, height)
	if err != nil {
		return chain.Header{}, chain.Hash{}, err
	}
	return block.Header, block.ID, nil
}

// CheckAncestry implements api.Backend.
func (n *Node) CheckAncestry(_ context.Context, height uint64, blockID chain.Hash) (verdict ancestry.Verdict, err error) {
	n.update(func() {
		ownID := n.network.Genesis.Hash
		if height > uint64(len(n.network.blocks)) {
			err = api.ErrUnavailable
		} else if err = n.ancestryError; height > 0 {
			ownID = n.network.blocks[height-1].ID
		}
		switch {
		case err != nil:
			verdict = ancestry.Unknown
		case ownID == blockID:
			verdict = ancestry.Ancestor
		default:
			verdict = ancestry.Fork
		}
	})
	return verdict, err
}

// ListEpochStarts implements api.CursorBackend.
func (n *Node) ListEpochStarts() (starts []ancestry.EpochStart, err error) {
	n.update(func() { starts = n.network.state.Ancestry.ListEpochStarts() })
	return starts, nil
}

// HasRelease4Peer implements api.CursorBackend.
func (n *Node) HasRelease4Peer() bool { return n.hasRelease4Peer.Load() }

// MayHaveRelease4Peer implements api.CursorBackend.
func (n *Node) MayHaveRelease4Peer() bool { return n.HasRelease4Peer() }

// SetRelease4Peer sets the result of HasRelease4Peer and MayHaveRelease4Peer.
func (n *Node) SetRelease4Peer(hasPeer bool) { n.hasRelease4Peer.Store(hasPeer) }

// RefreshState implements api.Backend. The published State is always current.
func (n *Node) RefreshState() {}

// GetStatus implements api.Backend.
func (n *Node) GetStatus() (status client.Status) {
	n.update(func() {
		status = client.Status{
			Name: n.Name, GenesisHash: n.network.Genesis.Hash.String(), Health: n.health,
			AcceptedHeight: uint64(len(n.network.blocks)), PendingTransfers: len(n.pool), Epoch: new(n.network.state.Epoch),
		}
		status.Position = client.Position{Height: status.AcceptedHeight, BlockID: n.network.state.BlockID.String(), Epoch: n.network.state.Epoch}
		status.Unconfirmed = n.health == client.HealthStalled
	})
	return status
}

// ListMembers implements api.Backend. Every node of the network is a member.
func (n *Node) ListMembers() (members []client.Member, height uint64, err error) {
	for _, endpoint := range n.ListEndpoints() {
		members = append(members, client.Member{Name: endpoint.Name, Site: endpoint.Site, APIURL: endpoint.URL})
	}
	return members, n.GetStatus().AcceptedHeight, nil
}

// BeginDrain implements api.Backend. No token is valid.
func (n *Node) BeginDrain(string) error { return api.ErrForbidden }

// ListEndpoints implements api.Backend.
func (n *Node) ListEndpoints() (endpoints []client.Endpoint) {
	n.update(func() { endpoints = n.network.ListEndpoints() })
	return endpoints
}

// ChangeArchives implements api.Backend. No token is valid.
func (n *Node) ChangeArchives(client.ArchiveChange) error { return api.ErrForbidden }

// SetName changes the name in the node's status.
func (n *Node) SetName(name string) { n.update(func() { n.Name = name }) }
