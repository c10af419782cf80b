package httpclient

import "net/http"

// AddBearerToken returns a transport that sends token with each request. It sends none in plain text, and none after a redirect.
func AddBearerToken(transport http.RoundTripper, token string) http.RoundTripper {
	return tokenTransport{transport, "Bearer " + token}
}

type tokenTransport struct {
	transport http.RoundTripper
	header    string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "https" && request.Response == nil {
		request = request.Clone(request.Context())
		request.Header.Set("Authorization", t.header)
	}
	return t.transport.RoundTrip(request)
}

func (t tokenTransport) CloseIdleConnections() { CloseIdleConnections(t.transport) }

// CloseIdleConnections is http.Client.CloseIdleConnections for a transport, which may be nil.
func CloseIdleConnections(transport http.RoundTripper) {
	if closer, ok := transport.(interface{ CloseIdleConnections() }); ok {
		closer.CloseIdleConnections()
	}
}
