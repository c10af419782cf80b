package p2p

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDialsToDifferentPeersShareOneLocalPort(t *testing.T) {
	first, second := listenNode(t, newTestConfig(1)), listenNode(t, newTestConfig(2))
	connection, err := dialTCP(t.Context(), new(net.Dialer), getBoundAddress(first.listener))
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
	other, err := dialTCP(t.Context(), &dialer, getBoundAddress(second.listener))
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("IP_LOCAL_PORT_RANGE needs Linux 6.3")
	}
	require.NoError(t, err)
	defer func() { require.NoError(t, other.Close()) }()
	require.Equal(t, connection.LocalAddr().String(), other.LocalAddr().String())
}
