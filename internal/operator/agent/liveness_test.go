package agent

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/clock"
)

// pausingAgent sends the header of a download and no body, and answers probes until pausedAt.
type pausingAgent struct{ pausedAt time.Time }

func (a pausingAgent) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	switch isProbe := request.URL.Path == "/"; {
	case isProbe && time.Now().Before(a.pausedAt):
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	case !isProbe && request.Method == http.MethodGet:
		body, writer := io.Pipe()
		context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
		return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
	}
	<-ctx.Done()
	return nil, context.Cause(ctx)
}

func TestCallWithoutADeadlineEndsOnlyOnceTheAgentIsSilent(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Client) error{
		"call": func(ctx context.Context, c *Client) error { return c.RemoveRelease(ctx, "next") },
		"download": func(ctx context.Context, c *Client) error {
			contents, err := c.ReadFile(ctx, host.File{Kind: host.SnapshotFile})
			if err == nil {
				_, err = io.ReadAll(contents)
			}
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			agent := pausingAgent{time.Now().Add(time.Hour)}
			require.ErrorIs(t, call(t.Context(), NewClient(&http.Client{Transport: agent}, "host:1", chain.Hash{})), errAgentSilent, name)
			require.WithinRange(t, time.Now(), agent.pausedAt, agent.pausedAt.Add(80*time.Second), name)
		})
	}
}

// intermittentAgent is paused for 50 s at a time, and runs for runTime in between. It completes a call after an hour.
type intermittentAgent struct {
	startedAt time.Time
	runTime   time.Duration
}

func (a intermittentAgent) RoundTrip(request *http.Request) (*http.Response, error) {
	const pauseTime, connectTimeout = 50 * time.Second, 5 * time.Second
	delay := time.Hour
	if request.URL.Path == "/" {
		delay = pauseTime - time.Since(a.startedAt)%(pauseTime+a.runTime)
		if delay > connectTimeout {
			clock.Sleep(request.Context(), connectTimeout)
			return nil, context.DeadlineExceeded
		}
	}
	if !clock.Sleep(request.Context(), delay) {
		return nil, context.Cause(request.Context())
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestCallOutlastsRepeatedPausesOfItsAgent(t *testing.T) {
	for runTime := 1100 * time.Millisecond; runTime < 10*time.Second; runTime += time.Second {
		synctest.Test(t, func(t *testing.T) {
			agent := NewClient(&http.Client{Transport: intermittentAgent{time.Now(), runTime}}, "host:1", chain.Hash{})
			require.NoError(t, agent.RemoveRelease(t.Context(), "next"), runTime)
		})
	}
}
