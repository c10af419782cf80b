package agent

import (
	"crypto/tls"
	"fmt"
	"net/http"

	"rowena.example/snownet/internal/platform/credential"
)

// The sets of roles that may make a call.
var (
	owners      = []credential.Role{credential.Owner}
	operators   = []credential.Role{credential.Operator}
	readers     = []credential.Role{credential.Operator, credential.Viewer}
	hosts       = []credential.Role{credential.Host}
	fileReaders = []credential.Role{credential.Operator, credential.Viewer, credential.Host}
)

type route struct {
	roles   []credential.Role
	handler http.Handler
}

// routeTable is indexed by an http.ServeMux pattern.
type routeTable map[string]route

// getCredential returns the last credential that was usable, so that a damaged file does not lock the operator out.
func (s *Server) getCredential() *credential.Credential {
	own, _ := s.local.Credential.ReadLatest() // The nodes log the error, and NewServer has read one.
	return own
}

func (s *Server) getTLSConfig(*tls.ClientHelloInfo) (*tls.Config, error) {
	return s.getCredential().ServerTLSConfig(), nil
}

// requireRole checks every request, since a connection may be older than a revocation.
func (s *Server) requireRole(served route) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		holder, err := s.getCredential().Identify(request.TLS.VerifiedChains)
		if err == nil && !holder.HasRole(served.roles...) {
			err = fmt.Errorf("the %s credential %q may not call %s, which needs the role %s", holder.Role, holder.Name, request.URL.Path, served.roles[0])
		}
		if err != nil {
			writeError(writer, err, http.StatusForbidden)
			return
		}
		served.handler.ServeHTTP(writer, request)
	}
}
