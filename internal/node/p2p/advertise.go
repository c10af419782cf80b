package p2p

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"
)

// chooseListenAddress gives a wildcard address the IP version of the advertised one.
func chooseListenAddress(listen, advertised netip.AddrPort) netip.AddrPort {
	switch {
	case !listen.Addr().IsUnspecified():
		return listen
	case advertised.Addr().Is4():
		return netip.AddrPortFrom(netip.IPv4Unspecified(), listen.Port())
	}
	return netip.AddrPortFrom(netip.IPv6Unspecified(), listen.Port())
}

// advertiser chooses the address that a node publishes.
type advertiser struct {
	// configured is a host and a port, as in Config.Self.Address.
	configured string
	bound      netip.AddrPort
	// wasLocal says that the machine had the configured address at the start. Behind NAT it does not.
	wasLocal bool
	// These are replaced in tests.
	resolve        func(context.Context, string) (netip.AddrPort, error)
	isLocal        func(netip.Addr) bool
	findOutboundIP func(peer netip.AddrPort) netip.Addr
}

// chooseAddress resolves the configured address. A node that listens on every interface publishes its
// address on the route to peers instead, if the configured one cannot work: a name that only this
// machine maps to loopback, as Debian does with its own, or an address that the machine has lost.
func (a *advertiser) chooseAddress(ctx context.Context, peers []netip.AddrPort) (netip.AddrPort, error) {
	resolved, err := a.resolve(ctx, a.configured)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("invalid advertised peer address: %w", err)
	}
	ip, port := resolved.Addr(), cmp.Or(resolved.Port(), a.bound.Port())
	_, parseErr := netip.ParseAddrPort(a.configured)
	isLocal := a.isLocal(ip)
	a.wasLocal = a.wasLocal || isLocal
	if isUnusable := parseErr != nil && ip.IsLoopback() || a.wasLocal && !isLocal; isUnusable && a.bound.Addr().IsUnspecified() {
		for _, peer := range peers {
			if outbound := a.findOutboundIP(peer); outbound.IsValid() && !outbound.IsLoopback() && outbound.Is4() == ip.Is4() {
				return netip.AddrPortFrom(outbound, port), nil
			}
		}
	}
	return netip.AddrPortFrom(ip, port), nil
}

// refreshOwnAddress publishes a new record if the node's address has changed. The API's URL follows
// if it has the same IP address.
func (n *Network) refreshOwnAddress(peers []netip.AddrPort) {
	address, err := n.advertiser.chooseAddress(n.ctx, peers)
	previous := netip.MustParseAddrPort(n.GetSelf().Address)
	if err != nil || address == previous || address.Addr().Is4() != previous.Addr().Is4() {
		return
	}
	n.config.Logger.Warn("publishing a new address", "previous", previous, "address", address)
	formatURLHost := func(ip netip.Addr) string { return "//" + net.JoinHostPort(ip.String(), "") }
	n.updateGossip(func(now time.Duration) {
		self := *n.gossip.book.self.record
		self.Address, self.APIURL = address.String(), strings.Replace(self.APIURL, formatURLHost(previous.Addr()), formatURLHost(address.Addr()), 1)
		n.gossip.publishSelf(now, self)
	})
}
