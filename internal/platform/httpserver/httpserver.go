// Package httpserver ties the lifetime of an http.Server to a context, for the node's API and the
// agent. Both stop gracefully, and neither waits indefinitely for a client.
package httpserver

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

// Serve runs server on listener until ctx ends, which also cancels the requests' contexts. Requests
// then get shutdownTimeout to finish before their connections are closed, and Serve returns nil.
func Serve(ctx context.Context, server *http.Server, listener net.Listener, shutdownTimeout time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	var shutdown sync.WaitGroup
	defer shutdown.Wait()
	defer cancel()
	shutdown.Go(func() {
		<-ctx.Done()
		shutdownCtx, cancelShutdown := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancelShutdown()
		if server.Shutdown(shutdownCtx) != nil {
			_ = server.Close() // It can fail only on the listener, which Shutdown has closed.
		}
	})
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
