package httpserver

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyOldestUnusedConnectionIsClosed(t *testing.T) {
	observeState := LimitUnusedConnections(2)
	var connections [4]net.Conn
	for index := range connections {
		connections[index], _ = net.Pipe()
		observeState(connections[index], http.StateNew)
		if index == 0 {
			observeState(connections[index], http.StateActive)
		}
	}
	for index, expected := range []error{nil, io.ErrClosedPipe, nil, nil} {
		require.Equal(t, expected, connections[index].SetDeadline(time.Time{}), "connection %d", index)
	}
}
