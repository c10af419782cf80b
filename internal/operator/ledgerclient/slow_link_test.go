package ledgerclient

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/client"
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
