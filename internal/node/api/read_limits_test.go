package api

import (
	"bufio"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

func (stalledBackend) GetStatus() client.Status { return client.Status{} }
func (stalledBackend) HasRelease4Peer() bool    { return false }

// ExtendStatement fills each page from a block that never ends.
func (stalledBackend) ExtendStatement(_ context.Context, statement *chain.Statement) error {
	statement.Entries = make([]chain.StatementEntry, statement.Limit)
	for index := range statement.Entries {
		statement.Entries[index].Outcome = chain.Accepted
	}
	return nil
}

func TestStatusHasACPUBudgetOfItsOwn(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		for _, test := range []struct {
			spent     *checkBudget
			isDelayed bool
		}{{p.readBudget, false}, {p.statusBudget.turns, true}} {
			startedAt := time.Now()
			for range 2 {
				test.spent.cpuTime.ReserveN(startedAt, int(checkBurst))
			}
			statusCode, err := p.readResponse(p.writeRequest("GET /v1/status HTTP/1.1\r\nHost: node\r\n\r\n"))
			require.Equal(t, []any{http.StatusOK, nil, test.isDelayed}, []any{statusCode, err, time.Since(startedAt) > 0})
		}
	})
}

func TestFewUnreadStatementStreamsHoldALargePage(t *testing.T) {
	runWithPipeServer(t, func(t *testing.T, p *pipeServer) {
		p.PublishState(State{AcceptedHeight: 1, Health: client.HealthServing, ServesReads: true})
		// followStatement returns the sizes of two pages. The node then waits for the client to read the third.
		followStatement := func() (connection net.Conn, sizes [2]int) {
			connection = p.writeRequest("GET /v1/accounts/0/transfers?follow=true&limit=200 HTTP/1.1\r\nHost: node\r\n\r\n")
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			decoder := json.NewDecoder(response.Body)
			for index := range sizes {
				var page struct{ Transfers []json.RawMessage }
				require.NoError(t, decoder.Decode(&page))
				sizes[index] = len(page.Transfers)
			}
			time.Sleep(time.Millisecond)
			return connection, sizes
		}
		var holder net.Conn
		var sizes [2]int
		for range maxLargePages {
			holder, sizes = followStatement()
			require.Equal(t, [2]int{smallPageSize, 200}, sizes)
		}
		_, sizes = followStatement()
		require.Equal(t, [2]int{smallPageSize, smallPageSize}, sizes)

		require.NoError(t, holder.Close())
		time.Sleep(time.Millisecond)
		_, sizes = followStatement()
		require.Equal(t, [2]int{smallPageSize, 200}, sizes)
	})
}
