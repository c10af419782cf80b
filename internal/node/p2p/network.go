package p2p

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/chain/roster"
	"rowena.example/snownet/internal/platform/credential"
	"rowena.example/snownet/internal/platform/descriptors"
	"rowena.example/snownet/internal/platform/transport"
	"rowena.example/snownet/internal/platform/vfs"
)

// maxReceiveInterval keeps the added delay below the round trip between sites.
const maxReceiveInterval = 20 * time.Millisecond

// ErrClosed is returned by calls on a Network that has stopped.
var ErrClosed = errors.New("peer network is closed")

// Config holds the parameters of Listen.
type Config struct {
	// Credential must be a host's.
	Credential  *credential.Credential
	GenesisHash chain.Hash
	// Self is published to peers. An empty Self.Address stands for the bound address, and port 0
	// for the bound port.
	Self Peer
	// ListenAddress is the host:port of the UDP and the TCP socket. Port 0 picks a free port.
	ListenAddress string
	// BootstrapAddresses are host:port addresses of other nodes. They may be dead or start later.
	BootstrapAddresses []string
	// PeerFile, if set, caches the address book across restarts.
	PeerFile string
	// Files writes PeerFile. The default is the operating system.
	Files vfs.FileSystem
	// GetRoster, if set, returns the current roster, or nil while the node is behind. It lets the
	// address book drop departed validators early.
	GetRoster func() *roster.Roster
	// CheckDuplicate, if set, is called with a record that has this node's name and another address. It returns an
	// error, which ends Run, if that process runs and should keep the name. Otherwise this node's record replaces it.
	CheckDuplicate func(context.Context, Peer) error
	// EmulatedRoundTrips maps a site to a round trip. Traffic from that site is delayed by half of it.
	EmulatedRoundTrips map[string]time.Duration
	// ReceiveInterval, on Linux, is a pause after each batch of datagrams in which the next batch
	// collects. It saves wake-ups, and adds up to half of itself to the mean hop (journal/cpu.md).
	ReceiveInterval time.Duration
	// Transport defaults to the operating system's sockets.
	Transport transport.Host
	// Logger may be nil.
	Logger *slog.Logger

	// readWallClock replaces time.Now in tests.
	readWallClock func() time.Time
	// Tests set these so that a stall of the machine neither fails a dial or a probe nor expires a message.
	connectTimeout   time.Duration
	withProbeTimeout func(context.Context, time.Duration) (context.Context, context.CancelFunc)
	readExpiryClock  func() time.Duration
}

// Handlers receive traffic from peers. A nil handler discards it.
type Handlers struct {
	// ReceiveDatagrams is called from one goroutine. The slice and payloads are valid during the call.
	ReceiveDatagrams func([]Datagram)
	// HandleAlarm is called from the same goroutine. See SetAlarm.
	HandleAlarm func()
	// ReceiveMessage is called concurrently for different streams, and owns the message's bytes.
	ReceiveMessage func(Message)
	// ClaimTail may return the memory for what follows the first HeadSize bytes of a large message, or nil. It too
	// is called concurrently. The message may still be lost.
	ClaimTail func(head []byte, tailSize int) []byte
	HeadSize  int
}

// Network is one node's connection to its peers.
type Network struct {
	config    Config
	id        chain.ValidatorID
	siteTag   uint32
	delays    siteDelays
	startedAt time.Time
	side      atomic.Uint64
	counters  counterSet
	// These are nil without an emulated fault.
	inboundLink, outboundLink atomic.Pointer[faultyLink]

	socket transport.PacketSocket
	sender datagramSender
	// alarmAt is the getTime of the alarm, or 0 if none is set.
	alarmAt atomic.Int64
	timers  coarseTimers

	gossipMutex sync.Mutex
	gossip      *gossiper
	// gossipWakeup signals that the gossiper's deadline has moved forward.
	gossipWakeup chan struct{}
	// duplicateWakeup signals that addressBook.duplicate is set.
	duplicateWakeup chan struct{}
	// peerFileWakeup signals that addressBook.hasRelease4Change was set.
	peerFileWakeup chan struct{}
	// advertiser belongs to maintainAddresses.
	advertiser                                         *advertiser
	versionConflict, isolationCause, ipVersionConflict finding
	// nextVersionProbeAt belongs to the goroutine that receives datagrams.
	nextVersionProbeAt time.Duration
	// firstSaveInterval is the delay of the first write of the peer file.
	firstSaveInterval time.Duration

	listener      transport.StreamListener
	authenticator atomic.Pointer[authenticator]
	attempts      attemptTable
	streams       streamTable
	relay         relayQueues
	calls         callServer
	// handlers is valid once started is closed.
	handlers Handlers
	started  chan struct{}

	// ctx ends at Close. taskMutex orders that against the start of new tasks.
	ctx       context.Context
	cancel    context.CancelCauseFunc
	taskMutex sync.Mutex
	tasks     sync.WaitGroup
	closeOnce sync.Once
}

// Listen binds the node's port and loads the peer file. Nothing is received or gossiped until Run.
func Listen(config Config) (*Network, error) {
	if config.Credential == nil {
		return nil, errors.New("peer network needs a credential")
	}
	for _, address := range config.BootstrapAddresses {
		if _, _, err := splitAddress(address); err != nil {
			return nil, fmt.Errorf("invalid bootstrap address: %w", err)
		}
	}
	if config.ReceiveInterval < 0 || config.ReceiveInterval > maxReceiveInterval {
		return nil, fmt.Errorf("receive interval %v must be from 0 to %v", config.ReceiveInterval, maxReceiveInterval)
	}
	delays, err := newSiteDelays(config.EmulatedRoundTrips)
	if err != nil {
		return nil, err
	}
	config.Files = cmp.Or[vfs.FileSystem](config.Files, vfs.OS{})
	config.Transport = cmp.Or[transport.Host](config.Transport, transport.OS{})
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.readWallClock == nil {
		config.readWallClock = time.Now
	}
	if config.withProbeTimeout == nil {
		config.withProbeTimeout = context.WithTimeout
	}

	listenAddress, err := config.resolveAddress(context.Background(), config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("invalid peer address: %w", err)
	}
	advertiser := &advertiser{configured: cmp.Or(config.Self.Address, listenAddress.String()), resolve: config.resolveAddress, isLocal: config.Transport.IsLocalIP, findOutboundIP: config.Transport.FindOutboundIP}
	advertised, err := advertiser.chooseAddress(context.Background(), nil)
	if err != nil {
		return nil, err
	}
	listener, socket, err := config.Transport.BindPort(chooseListenAddress(listenAddress, advertised))
	if err != nil {
		return nil, fmt.Errorf("cannot bind peer port %d (it must be free for both TCP and UDP): %w", listenAddress.Port(), err)
	}
	advertiser.bound = transport.GetBoundAddress(listener)
	self, err := buildOwnRecord(config, advertised, advertiser.bound)
	if err != nil {
		return nil, errors.Join(err, listener.Close(), socket.Close())
	}

	n := &Network{
		config: config, id: self.ID, siteTag: computeSiteTag(self.Site), delays: delays, startedAt: time.Now(),
		socket: socket, sender: datagramSender{batch: transport.NewBatch(maxPacketSize)},
		gossip:       newGossiper(newAddressBook(self, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))),
		gossipWakeup: make(chan struct{}, 1), duplicateWakeup: make(chan struct{}, 1), peerFileWakeup: make(chan struct{}, 1), advertiser: advertiser,
		listener: listener,
		attempts: attemptTable{capacity: descriptors.GetBudget().PeerHandshakes},
		streams:  streamTable{byPeer: map[chain.ValidatorID][]*stream{}, capacity: descriptors.GetBudget().PeerStreams},
		relay:    relayQueues{byPeer: map[chain.ValidatorID]*relayQueue{}},
		calls:    callServer{slots: make(chan struct{}, maxServedCalls)},
		started:  make(chan struct{}),
	}
	n.authenticator.Store(newAuthenticator(config.Credential))
	n.ctx, n.cancel = context.WithCancelCause(context.Background())
	n.gossip.book.makeVersionProvisional()
	n.loadPeerFile()
	return n, nil
}

// buildOwnRecord returns the first record of this process. The wall clock is only a guess at a
// version above those of earlier processes: addressBook.mergeRecord corrects a low one.
func buildOwnRecord(config Config, advertised, bound netip.AddrPort) (record, error) {
	if advertised.Addr().IsUnspecified() {
		return record{}, fmt.Errorf("peers cannot reach address %s: listen on one interface, or set the host to advertise", advertised)
	}
	self := record{Peer: config.Self, Version: uint64(max(config.readWallClock().UnixMicro(), 1))}
	self.Address = netip.AddrPortFrom(advertised.Addr(), cmp.Or(advertised.Port(), bound.Port())).String()
	self.LastHeard = time.Time{}
	return self, self.validate()
}

// Run serves peers until ctx ends or Close is called, and then returns nil, or until a socket or
// Config.CheckDuplicate fails. The Network is closed when it returns. Run may be called once.
func (n *Network) Run(ctx context.Context, handlers Handlers) error {
	n.handlers = handlers
	close(n.started)
	n.startTask(func() { n.cancel(fmt.Errorf("receive datagrams: %w", n.receiveDatagrams())) })
	n.startTask(n.acceptStreams)
	n.startTask(n.closeIdleStreams)
	n.startTask(n.maintainAddresses)
	n.startTask(n.runGossip)
	n.startTask(n.checkDuplicates)
	n.startTask(n.maintainPeerFile)
	select {
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	n.Close()
	if err := context.Cause(n.ctx); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

// Close releases the port and waits for all goroutines, running handlers included. It is
// idempotent, and needed only if Run is never called.
func (n *Network) Close() {
	n.taskMutex.Lock()
	n.cancel(ErrClosed)
	n.taskMutex.Unlock()
	// Run calls Close too. A second Close of a socket would return before the first has released the port.
	n.closeOnce.Do(func() { _, _ = n.listener.Close(), n.socket.Close() })
	n.tasks.Wait()
}

// startTask runs task in a goroutine that Close waits for. It returns false after Close.
func (n *Network) startTask(task func()) bool {
	n.taskMutex.Lock()
	defer n.taskMutex.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.tasks.Go(task)
	return true
}

// getTime returns the monotonic time since Listen.
func (n *Network) getTime() time.Duration { return time.Since(n.startedAt) }

// SetPartitionSide emulates a partition: all traffic from nodes with another side is silently
// dropped. The default side is 0. Call it before Run to start on a side.
func (n *Network) SetPartitionSide(side uint64) { n.side.Store(side) }
