package agent

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/operator/host"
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
			require.WithinRange(t, time.Now(), agent.pausedAt, agent.pausedAt.Add(2*maxFailedProbeCount*livenessProbeInterval), name)
		})
	}
}
