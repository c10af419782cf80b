package ledgerclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

var errIdle = fmt.Errorf("the node sent nothing for %s: %w", attemptTimeout, context.DeadlineExceeded)

type idleTimerKey struct{}

// withIdleTimeout returns a context that ends once its requests have received nothing for
// attemptTimeout, and the timer that ends it. The requests must use an idleTransport.
func withIdleTimeout(ctx context.Context) (context.Context, *time.Timer, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(attemptTimeout, func() { cancel(errIdle) })
	return context.WithValue(ctx, idleTimerKey{}, timer), timer, func() {
		timer.Stop()
		cancel(nil)
	}
}

// idleTransport restarts the timer of withIdleTimeout whenever a part of a response's body arrives.
type idleTransport struct{ http.RoundTripper }

func (t idleTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if timer, hasTimer := request.Context().Value(idleTimerKey{}).(*time.Timer); hasTimer && err == nil {
		response.Body = idleBody{response.Body, timer}
	}
	return response, err
}

type idleBody struct {
	io.ReadCloser
	timer *time.Timer
}

func (b idleBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.timer.Reset(attemptTimeout)
	}
	return count, err
}
