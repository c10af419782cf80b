package agent

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"rowena.example/snownet/internal/platform/clock"
)

const (
	// livenessProbeInterval is both the period of the probes during a long call and their timeout. So one is
	// outstanding whenever a paused agent resumes.
	livenessProbeInterval = 10 * time.Second
	maxFailedProbeCount   = 7
	// probeRetryDelay separates the attempts of one probe, whose connection may time out long before it does.
	probeRetryDelay = 500 * time.Millisecond
)

var errAgentSilent = fmt.Errorf("the agent has answered none of %d probes during the call", maxFailedProbeCount)

// watchLiveness returns the context of one call, which ends once the agent answers no probes. A paused
// agent keeps its connections open, and no fixed timeout suits a call that copies or generates a chain.
func (c *Client) watchLiveness(ctx context.Context) (_ context.Context, endWatch func()) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for failedCount, startedAt := 0, time.Now(); clock.Sleep(ctx, livenessProbeInterval-time.Since(startedAt)); {
			startedAt = time.Now()
			if failedCount++; c.probeAgent(ctx) {
				failedCount = 0
			} else if failedCount == maxFailedProbeCount {
				cancel(errAgentSilent)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// probeAgent reports whether the agent sends a response. Its status does not matter.
func (c *Client) probeAgent(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, livenessProbeInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.address+"/", nil)
	if err != nil {
		return false
	}
	response, err := c.httpClient.Do(request)
	for ; err != nil; response, err = c.httpClient.Do(request) {
		if !clock.Sleep(ctx, probeRetryDelay) {
			return false
		}
	}
	_, _ = io.Copy(io.Discard, response.Body) // Reading it lets the next probe reuse the connection.
	_ = response.Body.Close()
	return true
}

// watchedBody ends the watch of its call when it is closed.
type watchedBody struct {
	io.ReadCloser
	endWatch func()
}

func (b watchedBody) Close() error {
	defer b.endWatch()
	return b.ReadCloser.Close()
}
