package agent

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptrace"

	"rowena.example/snownet/internal/platform/credential"
)

// The sets of roles that may make a call.
var (
	owners      = []credential.Role{credential.Owner}
	operators   = []credential.Role{credential.Operator}
	readers     = []credential.Role{credential.Operator, credential.Viewer}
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

func (s *Server) readCredential(context.Context, struct{}) (credential.SignedPolicy, error) {
	return s.getCredential().GetPolicy(), nil
}

// updateCredential stores the update before it uses it. The nodes read the same file.
func (s *Server) updateCredential(_ context.Context, update credential.Update) (struct{}, error) {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	updated, err := s.getCredential().ApplyUpdate(update)
	if err == nil {
		err = s.local.WriteCredentialUpdate(updated)
	}
	if err == nil {
		s.logger.Info("credential changed", "version", updated.GetVersion())
		_, err = s.local.Credential.ReadLatest()
	}
	return struct{}{}, err
}

// ReadCredential returns the agent's policy, and the name that its certificate proves.
func (c *Client) ReadCredential(ctx context.Context) (state credential.HostState, err error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		state.Name = credential.ReadHolder(info.Conn.(*tls.Conn).ConnectionState().PeerCertificates[0]).Name
	}})
	policy, err := postJSON[credential.SignedPolicy](ctx, c, "calls/"+callReadCredential, struct{}{})
	state.Policy = policy
	return state, err
}

// UpdateCredential makes the agent and its nodes apply update.
func (c *Client) UpdateCredential(ctx context.Context, update credential.Update) error {
	_, err := postJSON[struct{}](ctx, c, "calls/"+callUpdateCredential, update)
	return err
}
