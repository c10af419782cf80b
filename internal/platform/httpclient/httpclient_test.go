package httpclient

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDialEndsWithItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dialErrors := make(chan error, 1)
		// The dial blocks as it does while a host drops its packets.
		client := NewWithDialer(new(http.Transport), &net.Dialer{Timeout: time.Hour, ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
			<-ctx.Done()
			dialErrors <- ctx.Err()
			return ctx.Err()
		}})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1:1", nil)
		require.NoError(t, err)
		_, err = client.Do(request) //nolint:bodyclose // There is no response.
		require.ErrorIs(t, err, context.DeadlineExceeded)
		synctest.Wait()
		require.Len(t, dialErrors, 1)
	})
}
