package p2p

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"
)

const resolveTimeout = 5 * time.Second

// splitAddress parses host:port. An empty host stands for all IPv4 interfaces.
func splitAddress(address string) (host string, port uint16, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, err
	}
	number, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return "", 0, fmt.Errorf("address %s: expected a port from 0 to 65535", address)
	}
	return cmp.Or(host, "0.0.0.0"), uint16(number), nil
}

// resolveAddress resolves host:port, preferring IPv4 and, within it, an address that is not loopback.
func (c Config) resolveAddress(ctx context.Context, address string) (netip.AddrPort, error) {
	host, port, err := splitAddress(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	candidates, err := c.Transport.LookupIP(ctx, host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	getRank := func(ip netip.Addr) int {
		if ip.IsLoopback() {
			return ip.Unmap().BitLen() + 1
		}
		return ip.Unmap().BitLen()
	}
	best := slices.MinFunc(candidates, func(a, b netip.Addr) int { return getRank(a) - getRank(b) })
	return netip.AddrPortFrom(best.Unmap(), port), nil
}
