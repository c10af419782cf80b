// Package httpclient builds HTTP clients whose connection attempts end with their requests.
//
// net/http continues a dial after its request is canceled, so that a later request can use the
// connection. To a host that drops packets, each canceled request then holds a socket for minutes.
package httpclient

import (
	"context"
	"net"
	"net/http"
	"time"
)

// tlsHandshakeTimeout bounds the part of a connection attempt that follows the dial.
const tlsHandshakeTimeout = 10 * time.Second

type requestContextKey struct{}

// New returns a client that uses transport, whose DialContext and TLSHandshakeTimeout it sets.
func New(transport *http.Transport) *http.Client {
	return NewWithDialer(transport, new(net.Dialer))
}

// Dialer is a *net.Dialer or a transport.Host.
type Dialer interface {
	DialContext(ctx context.Context, network, address string) (net.Conn, error)
}

// NewWithDialer is New for connections that dialer opens.
func NewWithDialer(transport *http.Transport, dialer Dialer) *http.Client {
	transport.TLSHandshakeTimeout = tlsHandshakeTimeout
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		// ctx has the values of the request's context, but not its cancellation.
		return dialer.DialContext(ctx.Value(requestContextKey{}).(context.Context), network, address)
	}
	return &http.Client{Transport: contextTransport{transport}}
}

// contextTransport passes each request's context to its dial.
type contextTransport struct{ *http.Transport }

func (t contextTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	return t.Transport.RoundTrip(request.WithContext(context.WithValue(ctx, requestContextKey{}, ctx)))
}
