package ledgerclient

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"rowena.example/snownet/internal/operator/host"
	"rowena.example/snownet/internal/platform/clock"
)

// A command goes on without an agent that is down. A timeout does not prove that, since the time of a call grows with its
// sets of accounts. So an agent counts as down only if it also fails a probe, which has no accounts.
const (
	// A call that is unanswered after hostProbeDelay gets a probe.
	hostProbeDelay   = 500 * time.Millisecond
	hostProbeTimeout = time.Second
	// slowCallTimeout bounds a call to an agent that has answered the probe.
	slowCallTimeout = 15 * time.Second
	// Both timeouts grow by the time of the request at this rate, since it may delay the probe too.
	minRequestBytesPerSecond = 1 << 20
)

// errSlowAgent means that what the agent knows is unknown.
var errSlowAgent = errors.New("is up, but has not answered")

// callHosts returns one response for each address. That of a host which failed is empty. The error is errSlowAgent, or nil.
func callHosts[Request, Response any](ctx context.Context, c *Client, addresses []string, task host.Task[Request, Response], request Request) ([]Response, error) {
	responses, failures := make([]Response, len(addresses)), make([]error, len(addresses))
	if len(addresses) == 0 {
		return nil, nil
	}
	encoded, err := json.Marshal(request)
	if err != nil {
		return responses, err
	}
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			var response Response
			if data, err := c.callHost(ctx, address, task, encoded); err == nil && json.Unmarshal(data, &response) == nil {
				responses[index] = response
			} else if errors.Is(err, errSlowAgent) {
				failures[index] = err
			}
		})
	}
	calls.Wait()
	return responses, cmp.Or(failures...)
}

func (c *Client) callHost(ctx context.Context, address string, task host.AnyTask, request json.RawMessage) (json.RawMessage, error) {
	target, err := c.network.ConnectHost(address)
	if err != nil {
		return nil, err
	}
	transferTime := time.Duration(len(request)) * time.Second / minRequestBytesPerSecond
	timeoutErr := fmt.Errorf("the agent %s %w the task %s within %s", address, errSlowAgent, task.GetName(), (slowCallTimeout + transferTime).Round(time.Second))
	ctx, cancel := context.WithTimeoutCause(ctx, slowCallTimeout+transferTime, timeoutErr)
	var probe sync.WaitGroup
	defer probe.Wait()
	defer cancel()
	probe.Go(func() {
		if clock.Sleep(ctx, hostProbeDelay) {
			probeCtx, cancelProbe := context.WithTimeout(ctx, hostProbeTimeout+transferTime)
			defer cancelProbe()
			if _, err := (leaseTask{Name: leaseTaskName}).Call(probeCtx, target, leaseRequest{}); err != nil {
				<-probeCtx.Done()
				cancel()
			}
		}
	})
	response, err := target.RunTask(ctx, task, request)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return response, nil
}
