package virtual

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"

	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/transport"
)

const firstEphemeralPort, ephemeralPortCount = 32768, 28000

// Host is a transport.Host with one IP address and no DNS.
type Host struct {
	network *Network
	ip      netip.Addr
	// assignedPortCount is guarded by the Network's mutex.
	assignedPortCount int
}

// NewHost returns the machine with the address ip. Call it once for each address.
func (n *Network) NewHost(ip netip.Addr) *Host { return &Host{network: n, ip: ip} }

// GetIP returns the machine's address.
func (h *Host) GetIP() netip.Addr { return h.ip }

// IsLocalIP implements transport.Host.
func (h *Host) IsLocalIP(ip netip.Addr) bool { return ip == h.ip || ip.IsUnspecified() }

// FindOutboundIP implements transport.Host.
func (h *Host) FindOutboundIP(netip.AddrPort) netip.Addr { return h.ip }

// LookupIP implements transport.Host.
func (h *Host) LookupIP(_ context.Context, hostName string) ([]netip.Addr, error) {
	ip, err := netip.ParseAddr(hostName)
	return []netip.Addr{ip}, err
}

// assignPort returns an ephemeral address at which nothing listens. The caller holds the mutex.
func (h *Host) assignPort() netip.AddrPort {
	for {
		h.assignedPortCount++
		if address := netip.AddrPortFrom(h.ip, uint16(firstEphemeralPort+h.assignedPortCount%ephemeralPortCount)); !h.isBound(address) {
			return address
		}
	}
}

func (h *Host) isBound(address netip.AddrPort) bool {
	return h.network.listeners[address] != nil || h.network.sockets[address] != nil
}

// addListener binds a TCP port. The caller holds the mutex.
func (h *Host) addListener(requested netip.AddrPort) (*listener, error) {
	address := netip.AddrPortFrom(h.ip, requested.Port())
	switch {
	case !h.IsLocalIP(requested.Addr()):
		return nil, newSocketError("listen", requested, syscall.EADDRNOTAVAIL)
	case h.isBound(address):
		return nil, newSocketError("listen", requested, syscall.EADDRINUSE)
	case address.Port() == 0:
		address = h.assignPort()
	}
	h.network.listeners[address] = &listener{network: h.network, address: address, changed: sync.NewCond(&h.network.mutex)}
	return h.network.listeners[address], nil
}

// Listen implements transport.Host.
func (h *Host) Listen(address string) (net.Listener, error) {
	requested, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	added, err := h.addListener(requested)
	if err != nil {
		return nil, err
	}
	return added, nil
}

// BindPort implements transport.Host.
func (h *Host) BindPort(address netip.AddrPort) (transport.StreamListener, transport.PacketSocket, error) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	added, err := h.addListener(address)
	if err != nil {
		return nil, nil, err
	}
	socket := &packetSocket{network: h.network, address: added.address, changed: sync.NewCond(&h.network.mutex)}
	h.network.sockets[added.address] = socket
	return added, socket, nil
}

// DialContext implements transport.Host.
func (h *Host) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	remote, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	return h.DialStream(ctx, remote)
}

// DialStream implements transport.Host. It takes one round trip.
func (h *Host) DialStream(ctx context.Context, remote netip.AddrPort) (transport.Stream, error) {
	n := h.network
	for isCut := true; isCut; {
		n.mutex.Lock()
		outbound, inbound := n.getLink(h.ip, remote.Addr()), n.getLink(remote.Addr(), h.ip)
		n.mutex.Unlock()
		delay := outbound.Delay + inbound.Delay
		if isCut = outbound.IsCut || inbound.IsCut; isCut {
			delay = retransmissionInterval
		}
		if !clock.Sleep(ctx, delay) {
			return nil, newSocketError("dial", remote, ctx.Err())
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	target := n.listeners[remote]
	if target == nil {
		return nil, newSocketError("dial", remote, syscall.ECONNREFUSED)
	}
	dialed, accepted := n.newStreamPair(h.assignPort(), remote)
	target.backlog = append(target.backlog, accepted)
	target.changed.Broadcast()
	return dialed, nil
}

func newSocketError(operation string, address netip.AddrPort, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: net.TCPAddrFromAddrPort(address), Err: cause}
}
