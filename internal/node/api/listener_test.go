package api

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// net/http looks for this method before it closes a connection whose request it has not read to the end.
func TestAcceptedConnectionCanBeHalfClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { require.NoError(t, dialed.Close()) }()
	accepted, err := (&limitedListener{listener, t.Context(), newConcurrencyLimit("connections", 1, 0)}).Accept()
	require.NoError(t, err)
	defer func() { require.NoError(t, accepted.Close()) }()

	require.NoError(t, accepted.(interface{ CloseWrite() error }).CloseWrite())
	_, err = dialed.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	_, err = dialed.Write([]byte{1})
	require.NoError(t, err)
	_, err = accepted.Read(make([]byte, 1))
	require.NoError(t, err)
}
