// Package virtual is a network inside one process. It waits only on timers and sync.Cond, so that
// testing/synctest can advance the time. Create a Network inside the bubble that uses it.
//
// A cut link drops datagrams, and holds the data of streams until it is restored, as TCP would.
package virtual

import (
	"net/netip"
	"sync"
	"time"
)

// retransmissionInterval is how often a stream or a dial tries a cut link again.
const retransmissionInterval = 200 * time.Millisecond

// Link is the condition of the traffic from one IP address to another.
type Link struct {
	Delay time.Duration
	IsCut bool
}

// Network connects Hosts. It is safe for concurrent use.
type Network struct {
	defaultDelay time.Duration

	// mutex guards the fields below, and all sockets of the Network.
	mutex     sync.Mutex
	links     map[[2]netip.Addr]Link
	listeners map[netip.AddrPort]*listener
	sockets   map[netip.AddrPort]*packetSocket
}

// NewNetwork returns a Network whose links between different addresses have a one-way delay of defaultDelay.
func NewNetwork(defaultDelay time.Duration) *Network {
	return &Network{
		defaultDelay: defaultDelay, links: map[[2]netip.Addr]Link{},
		listeners: map[netip.AddrPort]*listener{}, sockets: map[netip.AddrPort]*packetSocket{},
	}
}

// SetLink changes the traffic in one direction.
func (n *Network) SetLink(from, to netip.Addr, link Link) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links[[2]netip.Addr{from, to}] = link
}

func (n *Network) getLink(from, to netip.Addr) Link {
	link, isSet := n.links[[2]netip.Addr{from, to}]
	if !isSet && from != to {
		link.Delay = n.defaultDelay
	}
	return link
}

// runAfter calls action with the mutex held.
func (n *Network) runAfter(delay time.Duration, action func()) *time.Timer {
	return time.AfterFunc(delay, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		action()
	})
}

// waitForChange waits for a broadcast of changed or for deadline, unless that is zero. The caller holds the mutex.
func (n *Network) waitForChange(changed *sync.Cond, deadline time.Time) {
	if !deadline.IsZero() {
		defer n.runAfter(time.Until(deadline), changed.Broadcast).Stop()
	}
	changed.Wait()
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && time.Until(deadline) <= 0 }
