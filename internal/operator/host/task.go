package host

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	jsonv2 "github.com/go-json-experiment/json"
)

// Task is a typed call that another package adds to Host, such as sending a share of the load. An
// agent runs only the tasks that are compiled into it. Request and Response must survive JSON, and
// Run must validate the request.
type Task[Request, Response any] struct {
	Name string
	Run  func(ctx context.Context, local *Local, request Request) (Response, error)
}

// InputTask is a Task that also reads a stream of any length from its caller.
type InputTask[Request, Response any] struct {
	Name string
	Run  func(ctx context.Context, local *Local, request Request, input io.Reader) (Response, error)
}

// AnyTask is a Task or an InputTask of any type.
type AnyTask interface {
	GetName() string
	runEncoded(ctx context.Context, local *Local, request json.RawMessage, input io.Reader) (json.RawMessage, error)
}

// Call runs the task on target. Canceling ctx cancels it there.
func (t Task[Request, Response]) Call(ctx context.Context, target Host, request Request) (Response, error) {
	return callEncoded[Response](t.Name, request, func(encoded json.RawMessage) (json.RawMessage, error) { return target.RunTask(ctx, t, encoded) })
}

// Call runs the task on target, which need not read all of input. Canceling ctx cancels it there.
func (t InputTask[Request, Response]) Call(ctx context.Context, target Host, request Request, input io.Reader) (Response, error) {
	return callEncoded[Response](t.Name, request, func(encoded json.RawMessage) (json.RawMessage, error) {
		return target.RunInputTask(ctx, t, encoded, input)
	})
}

func callEncoded[Response any](taskName string, request any, call func(json.RawMessage) (json.RawMessage, error)) (response Response, err error) {
	encodedRequest, err := json.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode request of task %s: %w", taskName, err)
	}
	encodedResponse, err := call(encodedRequest)
	if err != nil {
		return response, err
	}
	if err := decodeResponse(encodedResponse, &response); err != nil {
		return response, fmt.Errorf("decode response of task %s: %w", taskName, err)
	}
	return response, nil
}

// decodeResponse is json.Unmarshal. It takes a []byte, such as the blocks of a backup, through the faster
// decoder, whose rules differ only for other types.
func decodeResponse(encoded json.RawMessage, response any) error {
	if _, isBytes := response.(*[]byte); isBytes {
		return jsonv2.Unmarshal(encoded, response)
	}
	return json.Unmarshal(encoded, response)
}

// GetName returns Name.
func (t Task[Request, Response]) GetName() string { return t.Name }

// GetName returns Name.
func (t InputTask[Request, Response]) GetName() string { return t.Name }

func (t Task[Request, Response]) runEncoded(ctx context.Context, local *Local, encodedRequest json.RawMessage, _ io.Reader) (json.RawMessage, error) {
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

func (t InputTask[Request, Response]) runEncoded(ctx context.Context, local *Local, encodedRequest json.RawMessage, input io.Reader) (json.RawMessage, error) {
	return Task[Request, Response]{t.Name, func(ctx context.Context, local *Local, request Request) (Response, error) {
		return t.Run(ctx, local, request, input)
	}}.runEncoded(ctx, local, encodedRequest, nil)
}

// RunTask implements Host.
func (l *Local) RunTask(ctx context.Context, task AnyTask, request json.RawMessage) (json.RawMessage, error) {
	return task.runEncoded(ctx, l, request, http.NoBody)
}

// RunInputTask implements Host.
func (l *Local) RunInputTask(ctx context.Context, task AnyTask, request json.RawMessage, input io.Reader) (json.RawMessage, error) {
	return task.runEncoded(ctx, l, request, input)
}
