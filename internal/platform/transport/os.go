package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
)

const (
	// socketBufferSize holds about a second of the reference traffic. The kernel may grant less.
	socketBufferSize = 1 << 20
	// maxBindAttempts bounds the search for a port that is free for both protocols.
	maxBindAttempts = 32
	// keepAliveDisabled is a value of net.Dialer.KeepAlive and net.ListenConfig.KeepAlive.
	keepAliveDisabled = -1
)

// OS is the Host that uses the operating system's sockets.
type OS struct{}

// Listen implements Host.
func (OS) Listen(address string) (net.Listener, error) { return net.Listen("tcp", address) }

// DialContext implements Host.
func (OS) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, address)
}

// BindPort implements Host.
func (OS) BindPort(address netip.AddrPort) (StreamListener, PacketSocket, error) {
	family := "6"
	if address.Addr().Is4() {
		family = "4"
	}
	for attempt := 1; ; attempt++ {
		listener, err := (&net.ListenConfig{KeepAlive: keepAliveDisabled}).Listen(context.Background(), "tcp"+family, address.String())
		if err != nil {
			return nil, nil, err
		}
		socket, err := listenForPackets("udp"+family, GetBoundAddress(listener))
		if err == nil {
			return tcpListener{listener.(*net.TCPListener)}, socket, nil
		}
		_ = listener.Close()
		if address.Port() != 0 || attempt == maxBindAttempts || !errors.Is(err, syscall.EADDRINUSE) {
			return nil, nil, err
		}
	}
}

func listenForPackets(network string, address netip.AddrPort) (*packetSocket, error) {
	connection, err := net.ListenUDP(network, net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	// Default buffer sizes only cost datagrams in bursts.
	_, _ = connection.SetReadBuffer(socketBufferSize), connection.SetWriteBuffer(socketBufferSize)
	return newPacketSocket(connection)
}

// DialStream implements Host.
func (OS) DialStream(ctx context.Context, address netip.AddrPort) (Stream, error) {
	return dialTCP(ctx, &net.Dialer{KeepAlive: keepAliveDisabled}, address)
}

// dialTCP lets connect choose the local port, which connections to different addresses then share.
// Dialer.DialTCP would bind one first, even for the zero address, and a machine has about 28,000.
func dialTCP(ctx context.Context, dialer *net.Dialer, address netip.AddrPort) (Stream, error) {
	connection, err := dialer.DialContext(ctx, "tcp", address.String())
	if err != nil {
		return nil, err
	}
	return tcpStream{connection.(*net.TCPConn)}, nil
}

// LookupIP implements Host.
func (OS) LookupIP(ctx context.Context, hostName string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", hostName)
}

// IsLocalIP implements Host.
func (OS) IsLocalIP(ip netip.Addr) bool {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0)))
	return err == nil && socket.Close() == nil
}

// FindOutboundIP implements Host.
func (OS) FindOutboundIP(peer netip.AddrPort) netip.Addr {
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(peer))
	if err != nil {
		return netip.Addr{}
	}
	defer func() { _ = socket.Close() }()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

type tcpListener struct{ *net.TCPListener }

func (l tcpListener) AcceptStream() (Stream, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return tcpStream{connection}, nil
}

type tcpStream struct{ *net.TCPConn }

func (s tcpStream) HasUnreadData() (isUnread bool) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // A closed connection has no data.
			length, _, _ := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
			isUnread = length > 0
		})
	}
	return isUnread
}
