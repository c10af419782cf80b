package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"rowena.example/snownet/internal/node/api"
	"rowena.example/snownet/internal/node/nodeconfig"
	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/credential"
)

// credentialInterval separates two reads of the credential's files. Each of a rotation's three steps waits for one.
const credentialInterval = time.Second

// ErrAPISchemeChanged ends a node that gets a policy with another TLS setting. Its agent starts it again.
var ErrAPISchemeChanged = errors.New("the client API needs a restart")

// accessControl holds the credential in use, and implements api.Access with it.
type accessControl struct {
	source *credential.Source
	// hostNames are those in the certificate of the client API.
	hostNames   []string
	credential  atomic.Pointer[credential.Credential]
	certificate atomic.Pointer[tls.Certificate]
}

func newAccessControl(config nodeconfig.Config) (*accessControl, error) {
	advertisedHost, _, _ := net.SplitHostPort(config.FormatAdvertisedAddress(config.APIAddress))
	access := &accessControl{
		source: credential.NewSource(config.CredentialFile, config.CredentialUpdateFile), hostNames: []string{advertisedHost, "localhost", "127.0.0.1", "::1"},
	}
	own, err := access.source.ReadLatest()
	if err != nil {
		return nil, err
	}
	return access, access.setCredential(own)
}

func (a *accessControl) setCredential(own *credential.Credential) error {
	if own.UsesAPITLS() {
		certificate, err := own.IssueAPICertificate(a.hostNames)
		if err != nil {
			return err
		}
		a.certificate.Store(certificate)
	}
	a.credential.Store(own)
	return nil
}

func (a *accessControl) getCredential() *credential.Credential { return a.credential.Load() }

// getAPIAccess returns nil if the client API is open.
func (a *accessControl) getAPIAccess() api.Access {
	if !a.getCredential().UsesAPITLS() {
		return nil
	}
	return a
}

// GetCertificate implements api.Access.
func (a *accessControl) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return a.certificate.Load(), nil
}

// AcceptsToken implements api.Access.
func (a *accessControl) AcceptsToken(token string) bool { return a.getCredential().AcceptsToken(token) }

// followCredential applies each change of the credential's files until ctx ends.
func (n *Node) followCredential(ctx context.Context) error {
	var hasFailed bool
	for clock.Sleep(ctx, credentialInterval) {
		latest, err := n.access.source.ReadLatest()
		if err != nil && !hasFailed {
			n.logger.Warn("keeping the credential in use", "error", err)
		}
		hasFailed = err != nil
		if previous := n.access.getCredential(); latest.UsesAPITLS() != previous.UsesAPITLS() {
			return fmt.Errorf("%w: it now uses %s", ErrAPISchemeChanged, latest.GetAPIScheme())
		} else if latest != previous {
			if err := n.access.setCredential(latest); err != nil {
				return err
			}
			n.logger.Info("credential changed", "version", latest.GetVersion())
			n.server.EndRefusedRequests()
		}
		// This also covers a session that began during an earlier change.
		if s := n.currentSession.Load(); s != nil {
			s.network.SetCredential(latest)
		}
	}
	return nil
}

// getCredentialVersion returns the policy version that both the API and the peer network use.
func (n *Node) getCredentialVersion() uint64 {
	if s := n.currentSession.Load(); s != nil {
		return s.network.GetCredential().GetVersion()
	}
	return n.access.getCredential().GetVersion()
}

// checkOperatorProof returns api.ErrForbidden unless an operator has signed text.
func (n *Node) checkOperatorProof(text, proof string) error {
	if err := n.access.getCredential().CheckOperatorProof(text, proof); err != nil {
		return fmt.Errorf("%w: %w", api.ErrForbidden, err)
	}
	return nil
}
