package ledgerclient

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/payments/accountset"
	"rowena.example/snownet/internal/platform/clock"
)

// slowTransport delivers an account's 20 bytes, each after this delay.
type slowTransport time.Duration

func (t slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		for character := range strings.SplitSeq(`{"balance":"123456"}`, "") {
			if !clock.Sleep(request.Context(), time.Duration(t)) {
				break
			}
			_, _ = io.WriteString(writer, character) // The client may have closed the body.
		}
		writer.CloseWithError(context.Cause(request.Context()))
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestReadTimesOutOnlyWithoutProgress(t *testing.T) {
	for name, test := range map[string]struct {
		byteDelays  []time.Duration
		expected    error
		maxDuration time.Duration
	}{
		"slow link":      {[]time.Duration{time.Second / 2}, nil, 10 * time.Second},
		"very slow link": {[]time.Duration{2 * time.Second}, nil, time.Minute},
		"one slow node":  {[]time.Duration{4 * time.Second, time.Millisecond}, nil, readTimeout + time.Second},
		"silent node":    {[]time.Duration{time.Hour}, context.DeadlineExceeded, readTimeout + time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			reader, startedAt := &Reader{}, time.Now()
			for _, delay := range test.byteDelays {
				reader.nodes = append(reader.nodes, probedNode{Client: client.New("http://127.0.0.1").WithHTTPClient(&http.Client{Transport: idleTransport{slowTransport(delay)}})})
			}
			_, err := reader.ReadAccount(t.Context(), 0)
			require.ErrorIs(t, err, test.expected, name)
			require.LessOrEqual(t, time.Since(startedAt), test.maxDuration, name)
		})
	}
}

// congestedTransport answers a request for a page only if no other is in flight a second later.
type congestedTransport struct{ requestCount atomic.Int32 }

func (t *congestedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.requestCount.Add(1)
	defer t.requestCount.Add(-1)
	if time.Sleep(time.Second); t.requestCount.Load() > 1 {
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	}
	recorder, zeros := httptest.NewRecorder(), slices.Repeat([]string{"0"}, accountPageSize)
	from, _ := strconv.Atoi(request.URL.Query().Get("from"))
	err := json.NewEncoder(recorder).Encode(client.AccountPage{From: uint32(from), Balances: zeros, NextNonces: zeros})
	return recorder.Result(), err
}

func TestPagesThatStarveEachOtherAreReadInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := &Reader{nodes: []probedNode{{Client: client.New("http://127.0.0.1").WithHTTPClient(&http.Client{Transport: &congestedTransport{}})}}}
		_, err := reader.ReadAccounts(t.Context(), accountset.NewPrefix(2*accountPageSize))
		require.NoError(t, err)
	})
}
