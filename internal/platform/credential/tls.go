package credential

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
)

// ErrRevoked is the cause of the error for a certificate that was revoked, or that a rotation has replaced.
var ErrRevoked = errors.New("it is revoked")

// Identify returns the holder of a certificate that TLS has verified, possibly under an earlier policy. It verifies no signature.
func (c *Credential) Identify(verifiedChains [][]*x509.Certificate) (Holder, error) {
	if len(verifiedChains) == 0 {
		return Holder{}, errors.New("the connection has no verified certificate")
	}
	chain := verifiedChains[0]
	holder := ReadHolder(chain[0])
	if c.isRevoked[holder.Name] || !c.policy.acceptsAuthority(chain[len(chain)-1].Raw) {
		return Holder{}, fmt.Errorf("the %s credential %q is refused: %w", holder.Role, holder.Name, ErrRevoked)
	}
	return holder, nil
}

// CheckHost fails unless the other end of a connection is a host that c accepts.
func (c *Credential) CheckHost(state tls.ConnectionState) error {
	holder, err := c.Identify(state.VerifiedChains)
	if err == nil && !holder.HasRole(Host) {
		return fmt.Errorf("the credential %q has the role %s, expected %s", holder.Name, holder.Role, Host)
	}
	return err
}

// ServerTLSConfig returns a new configuration that accepts any certificate of an accepted authority. The
// caller must still call Identify or CheckHost.
func (c *Credential) ServerTLSConfig() *tls.Config {
	config := c.newTLSConfig()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, c.authorities
	return config
}

// ClientTLSConfig returns a new configuration that accepts only the network's hosts, at any address.
func (c *Credential) ClientTLSConfig() *tls.Config {
	config := c.newTLSConfig()
	config.ServerName, config.RootCAs, config.VerifyConnection = hostDNSName, c.authorities, c.CheckHost
	return config
}

func (c *Credential) newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{c.certificate},
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// AgentTLSConfig is the ClientTLSConfig for the agent at address. The owner's also reaches it if it has missed
// rotations: through the authorities that are retained for it and, if hostsAreUnknown, those that RetainAuthorities has not restricted yet.
func (c *Credential) AgentTLSConfig(address string, hostsAreUnknown bool) *tls.Config {
	config := c.ClientTLSConfig()
	for _, held := range c.contents.Authorities {
		if c.policy.acceptsAuthority(held.Certificate) || held.isTrustedAt(address) || hostsAreUnknown && held.OutdatedHosts == nil {
			config.RootCAs = config.RootCAs.Clone()
			config.RootCAs.AddCert(requireValue(x509.ParseCertificate(held.Certificate)))
			config.Certificates = append(config.Certificates, requireValue(held.Owner.parse()))
		}
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if holder := ReadHolder(state.PeerCertificates[0]); c.isRevoked[holder.Name] {
			return fmt.Errorf("the host's credential %q is refused: %w", holder.Name, ErrRevoked)
		}
		return nil // Only a host's certificate has hostDNSName.
	}
	return config
}
