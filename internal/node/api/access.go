package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync"

	"rowena.example/snownet/client"
)

// Access decides who may call the API. Its answers may change, and its methods must be safe for concurrent use.
type Access interface {
	GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error)
	AcceptsToken(token string) bool
}

// authorizedRequests maps the *connection of each request in progress to its token.
type authorizedRequests struct{ sync.Map }

// applyTLS offers only HTTP/1.1, since the limits count one request for each connection.
func (s *Server) applyTLS(listener net.Listener) net.Listener {
	if s.access == nil {
		return listener
	}
	return tls.NewListener(listener, &tls.Config{
		GetCertificate: s.access.GetCertificate, NextProtos: []string{"http/1.1"}, CurvePreferences: []tls.CurveID{tls.X25519, tls.CurveP256},
	})
}

// authorizeRequest checks the bearer token. The probes of a load balancer need none. Unless it fails, the
// caller must call endRequest.
func (s *Server) authorizeRequest(writer http.ResponseWriter, request *http.Request) (endRequest func(), err error) {
	if s.access == nil || request.URL.Path == "/healthz" || request.URL.Path == "/readyz" {
		return func() {}, nil
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	token, carrier := strings.TrimSpace(token), getConnection(request.Context())
	// The entry precedes the check, so that EndRefusedRequests cannot miss it.
	s.authorized.Store(carrier, token)
	if strings.EqualFold(scheme, "Bearer") && s.access.AcceptsToken(token) {
		return func() { s.authorized.Delete(carrier) }, nil
	}
	s.authorized.Delete(carrier)
	writer.Header().Set("WWW-Authenticate", "Bearer")
	return nil, newError(http.StatusUnauthorized, client.CodeUnauthorized,
		"the header 'Authorization: Bearer TOKEN' is missing, or its token is unknown or revoked; 'snownet credential issue --role client' makes one")
}

// EndRefusedRequests closes the connections of the streams and other requests whose token is no longer accepted.
func (s *Server) EndRefusedRequests() {
	for carrier, token := range s.authorized.Range {
		if !s.access.AcceptsToken(token.(string)) {
			_ = carrier.(*connection).Close() // It may have ended by itself.
		}
	}
}
