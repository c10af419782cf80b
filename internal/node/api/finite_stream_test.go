package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/node/api/apitest"
)

// A node that had sent its header before it read the body could not refuse it.
func TestFiniteStreamIsReadBeforeItsResponseHeader(t *testing.T) {
	address := strings.TrimPrefix(apitest.StartForTest(t, 1).Nodes[0].URL, "http://")
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer func() { _ = connection.Close() }()
	_, err = fmt.Fprintf(connection, "POST /v1/transfers/stream HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n\r\n\n", address, 1<<20)
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusBadRequest, response.StatusCode)
}
