package transport

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func listenOnLoopback(t *testing.T) netip.AddrPort {
	listener, err := OS{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	return GetBoundAddress(listener)
}

func TestDialsToDifferentPeersShareOneLocalPort(t *testing.T) {
	first, second := listenOnLoopback(t), listenOnLoopback(t)
	connection, err := dialTCP(t.Context(), new(net.Dialer), first)
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close()) }()

	// The second socket may use only the port of the first, as on a machine without a free one.
	port := connection.LocalAddr().(*net.TCPAddr).Port
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) (optionErr error) {
		err := raw.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, port<<16|port)
		})
		return errors.Join(err, optionErr)
	}}
	other, err := dialTCP(t.Context(), &dialer, second)
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("IP_LOCAL_PORT_RANGE needs Linux 6.3")
	}
	require.NoError(t, err)
	defer func() { require.NoError(t, other.Close()) }()
	require.Equal(t, connection.LocalAddr().String(), other.LocalAddr().String())
}
