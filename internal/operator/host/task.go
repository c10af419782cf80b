package host

import (
	"context"
	"encoding/json"
	"fmt"
)

// Task is a typed call that another package adds to Host, such as sending a share of the load. An
// agent runs only the tasks that are compiled into it. Request and Response must survive JSON, and
// Run must validate the request.
type Task[Request, Response any] struct {
	Name string
	Run  func(ctx context.Context, local *Local, request Request) (Response, error)
}

// AnyTask is a Task of any type.
type AnyTask interface {
	GetName() string
	runEncoded(ctx context.Context, local *Local, request json.RawMessage) (json.RawMessage, error)
}

// Call runs the task on target. Canceling ctx cancels it there.
func (t Task[Request, Response]) Call(ctx context.Context, target Host, request Request) (Response, error) {
	var response Response
	encodedRequest, err := json.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode request of task %s: %w", t.Name, err)
	}
	encodedResponse, err := target.RunTask(ctx, t, encodedRequest)
	if err != nil {
		return response, err
	}
	if err := json.Unmarshal(encodedResponse, &response); err != nil {
		return response, fmt.Errorf("decode response of task %s: %w", t.Name, err)
	}
	return response, nil
}

// GetName returns Name.
func (t Task[Request, Response]) GetName() string { return t.Name }

func (t Task[Request, Response]) runEncoded(ctx context.Context, local *Local, encodedRequest json.RawMessage) (json.RawMessage, error) {
	var request Request
	if err := json.Unmarshal(encodedRequest, &request); err != nil {
		return nil, fmt.Errorf("decode request of task %s: %w", t.Name, err)
	}
	response, err := t.Run(ctx, local, request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(response)
}

// RunTask implements Host.
func (l *Local) RunTask(ctx context.Context, task AnyTask, request json.RawMessage) (json.RawMessage, error) {
	return task.runEncoded(ctx, l, request)
}
