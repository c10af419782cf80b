package p2p

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"syscall"
	"time"
)

const (
	// batchSize is the most datagrams that one system call sends or receives.
	batchSize = 32
	// socketBufferSize holds about a second of the reference traffic. The kernel may grant less.
	socketBufferSize = 1 << 20
	// maxBindAttempts bounds the search for a port that is free for both protocols.
	maxBindAttempts = 32
	resolveTimeout  = 5 * time.Second
)

// rawPacket is the bytes of one datagram and its source or destination.
type rawPacket struct {
	address netip.AddrPort
	data    []byte
}

// batchHandler takes received datagrams and the mean time that they have waited in the socket.
type batchHandler func(batch []rawPacket, queueTime time.Duration)

// newPacketBatch allocates buffers one byte longer than a packet, which reveals truncation.
func newPacketBatch() []rawPacket {
	batch := make([]rawPacket, batchSize)
	for index := range batch {
		batch[index].data = make([]byte, maxPacketSize+1)
	}
	return batch
}

// bindPort binds the same port for TCP and UDP. For port 0 it finds one that is free for both.
func bindPort(address netip.AddrPort) (*net.TCPListener, *net.UDPConn, error) {
	family := "6"
	if address.Addr().Is4() {
		family = "4"
	}
	for attempt := 1; ; attempt++ {
		listener, err := net.ListenTCP("tcp"+family, net.TCPAddrFromAddrPort(address))
		if err != nil {
			return nil, nil, err
		}
		connection, err := net.ListenUDP("udp"+family, net.UDPAddrFromAddrPort(getBoundAddress(listener)))
		if err == nil {
			// Default buffer sizes only cost datagrams in bursts.
			_, _ = connection.SetReadBuffer(socketBufferSize), connection.SetWriteBuffer(socketBufferSize)
			return listener, connection, nil
		}
		_ = listener.Close()
		if address.Port() != 0 || attempt == maxBindAttempts || !errors.Is(err, syscall.EADDRINUSE) {
			return nil, nil, err
		}
	}
}

func getBoundAddress(listener *net.TCPListener) netip.AddrPort {
	return unmapAddress(listener.Addr().(*net.TCPAddr).AddrPort())
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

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
func resolveAddress(ctx context.Context, address string) (netip.AddrPort, error) {
	host, port, err := splitAddress(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	candidates, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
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
