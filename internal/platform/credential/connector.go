package credential

import (
	"cmp"
	"net"
	"net/http"
	"sync"

	"rowena.example/snownet/internal/platform/httpclient"
)

// Connector makes clients of the nodes' API. They read Source only for an https URL, so a plain API needs no credential.
// The zero value reaches a plain API through the operating system.
type Connector struct {
	Dialer httpclient.Dialer
	Source *Source
}

// NewHTTPClient returns a client with the settings of template. It uses no proxy.
func (c Connector) NewHTTPClient(template *http.Transport) *http.Client {
	c.Dialer, c.Source = cmp.Or[httpclient.Dialer](c.Dialer, new(net.Dialer)), cmp.Or(c.Source, new(Source))
	encrypted := c.Source.NewTransport(func(own *Credential) http.RoundTripper {
		transport := template.Clone()
		transport.TLSClientConfig = own.APIClientTLSConfig()
		return httpclient.AddBearerToken(httpclient.NewWithDialer(transport, c.Dialer).Transport, own.GetToken())
	})
	return &http.Client{Transport: schemeTransport{httpclient.NewWithDialer(template.Clone(), c.Dialer).Transport, encrypted}}
}

type schemeTransport struct{ plain, encrypted http.RoundTripper }

func (t schemeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "https" {
		return t.encrypted.RoundTrip(request)
	}
	return t.plain.RoundTrip(request)
}

func (t schemeTransport) CloseIdleConnections() {
	httpclient.CloseIdleConnections(t.plain)
	httpclient.CloseIdleConnections(t.encrypted)
}

// NewTransport returns a transport that reads the credential for each request, and calls build whenever
// it has changed. So a command that runs during a rotation never sends on an outdated connection.
func (s *Source) NewTransport(build func(*Credential) http.RoundTripper) http.RoundTripper {
	return &followingTransport{source: s, build: build}
}

type followingTransport struct {
	source *Source
	build  func(*Credential) http.RoundTripper

	mutex      sync.Mutex
	credential *Credential
	current    http.RoundTripper
}

func (t *followingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	own, err := t.source.Read()
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close() // http.RoundTripper requires it.
		}
		return nil, err
	}
	t.mutex.Lock()
	if own != t.credential {
		httpclient.CloseIdleConnections(t.current)
		t.credential, t.current = own, t.build(own)
	}
	current := t.current
	t.mutex.Unlock()
	return current.RoundTrip(request)
}

func (t *followingTransport) CloseIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	httpclient.CloseIdleConnections(t.current)
}
