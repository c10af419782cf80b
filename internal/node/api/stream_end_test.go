package api

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// postEndedStream sends a complete stream request with one transfer, which is never decided.
func (p *pipeServer) postEndedStream() net.Conn {
	line, err := json.Marshal(client.Transfer{Signature: p.signer.Sign(chain.Payment{}).Signature})
	require.NoError(p.t, err)
	return p.writeRequest(fmt.Sprintf("POST /v1/transfers/stream HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n%s\n", len(line)+1, line))
}

func TestEndedStreamAwaitsItsAnswerBeyondTheIdleTimeout(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		connection := p.postEndedStream()
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(2*idleTimeout)))
		_, err := io.Copy(io.Discard, connection)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded, "the stream ended with an answer due")

		// A client that stops reading still loses its connection.
		require.NoError(t, connection.SetReadDeadline(time.Time{}))
		time.Sleep(writeTimeout + time.Second)
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}
