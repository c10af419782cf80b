package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"rowena.example/snownet/internal/platform/httpclient"
)

// ErrAccessDenied means that most nodes of a Pool refuse its token or have a certificate that it does not
// trust, and that the others are unreachable. A transfer that was sent earlier may still be accepted.
var ErrAccessDenied = errors.New("no node can be used with this token and CA")

// NewHTTPClient returns the client for Client.WithHTTPClient and PoolOptions.HTTPClient if the API requires TLS and
// a token. The arguments are the contents of the files `token` and `ca.pem` from `snownet credential issue --role client`.
// With an empty caPEM it trusts the system's authorities, as for a proxy. It sends the token to https URLs only.
func NewHTTPClient(token string, caPEM []byte) (*http.Client, error) {
	config := &tls.Config{}
	if len(caPEM) > 0 {
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(caPEM) {
			return nil, errors.New("caPEM has no certificate in PEM format")
		}
	}
	if token = strings.TrimSpace(token); token == "" || strings.ContainsAny(token, " \t\r\n") {
		return nil, errors.New("token must be one word")
	}
	transport := newDirectTransport()
	transport.TLSClientConfig = config
	return &http.Client{Transport: httpclient.AddBearerToken(httpclient.New(transport).Transport, token)}, nil
}

// isDenial reports whether err is a refusal of the Pool's token, or a certificate that it does not trust.
func isDenial(err error) bool {
	_, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return isUntrusted || HasCode(err, CodeUnauthorized)
}

// checkAccess returns ErrAccessDenied once it applies. So a node that lacks a new token stops nothing, even while
// the others are down, and a minority that is down hides no denial.
func (p *Pool) checkAccess() error {
	if len(p.streams) > 0 {
		return nil
	}
	var denial error
	denialCount := 0
	for _, target := range p.nodes {
		_, isAPIError := errors.AsType[*Error](target.lastError)
		switch {
		case !target.isCounted():
		case target.deniesAccess:
			denial, denialCount = target.lastError, denialCount+1
		case target.lastError == nil, isAPIError:
			return nil // It may take the token.
		}
	}
	if 2*denialCount <= p.countNodes() {
		return nil
	}
	// An *Error from a Pool would mean that a transfer cannot take effect.
	return fmt.Errorf("%w: %s", ErrAccessDenied, denial.Error())
}
