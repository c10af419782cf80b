package credential

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"fmt"
	"net"
	"slices"
	"strings"
)

const (
	// maxAPIChainLength is the number of rotations after which a client needs a newer CA file.
	maxAPIChainLength = 8
	// tokenPrefix lets a secret scanner find a token.
	tokenPrefix = "snownet_"
)

// newAPIAuthority returns the authority of the client API that follows that of previous, and the chain by which
// clients with an earlier CA file verify it. It uses P-256, which every TLS library supports.
func newAPIAuthority(previous generation) (created KeyPair, chain [][]byte) {
	key := requireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	created = newAuthorityPair("API authority", key)
	if issuer, err := previous.APIAuthority.parse(); err == nil { // A first or a legacy generation has none.
		template := requireValue(x509.ParseCertificate(created.Certificate))
		template.SerialNumber = nil
		chain = append([][]byte{signCertificate(template, key, issuer).Certificate}, previous.APIChain...)
	}
	return created, chain[:min(len(chain), maxAPIChainLength)]
}

func deriveToken(secret []byte) string {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte("snownet API token 1"))
	return tokenPrefix + hex.EncodeToString(mac.Sum(nil))
}

func generateToken() string { return tokenPrefix + hex.EncodeToString(generateBytes(secretSize)) }

func hashToken(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

// UsesAPITLS reports whether the client API requires TLS and a token.
func (c *Credential) UsesAPITLS() bool { return c.policy.UsesAPITLS }

// GetAPIScheme returns the URL scheme of the client API.
func (c *Credential) GetAPIScheme() string {
	if c.policy.UsesAPITLS {
		return "https"
	}
	return "http"
}

// FormatAPIURL returns the URL of the client API at address, which is host:port. With TLS it omits a host name's trailing dot:
// Python and Node.js would send that as the server name, which RFC 6066 forbids and crypto/tls refuses.
func (c *Credential) FormatAPIURL(address string) string {
	if c.policy.UsesAPITLS {
		address = strings.Replace(address, ".:", ":", 1)
	}
	return c.GetAPIScheme() + "://" + address
}

// GetToken returns the holder's bearer token for the client API.
func (c *Credential) GetToken() string {
	active := c.policy.getActive()
	if held, isOwner := findAuthority(c.contents.Authorities, active.Authority); isOwner && active.HasOwnerGrant {
		return deriveToken(held.Key)
	} else if len(active.Secret) > 0 {
		return deriveToken(active.Secret)
	}
	return c.contents.Token
}

// AcceptsToken reports whether the client API serves token. It compares hashes, so its time reveals nothing.
func (c *Credential) AcceptsToken(token string) bool { return c.isValidToken[string(hashToken(token))] }

// EncodeAPIAuthorities returns the PEM certificates with which a client verifies the client API.
func (c *Credential) EncodeAPIAuthorities() (encoded []byte) {
	for _, accepted := range c.policy.Generations {
		if certificate := accepted.APIAuthority.Certificate; certificate != nil {
			encoded = append(encoded, encodeBlock(certificateBlockType, certificate)...)
		}
	}
	return encoded
}

// APIClientTLSConfig returns a new configuration that accepts the client API of any of the network's nodes, at any address.
func (c *Credential) APIClientTLSConfig() *tls.Config {
	config := &tls.Config{ServerName: hostDNSName, RootCAs: x509.NewCertPool(), CurvePreferences: []tls.CurveID{tls.X25519}}
	config.RootCAs.AppendCertsFromPEM(c.EncodeAPIAuthorities())
	return config
}

// IssueAPICertificate returns a host's new certificate for the client API at hostNames, which are names or IP addresses.
func (c *Credential) IssueAPICertificate(hostNames []string) (*tls.Certificate, error) {
	active := c.policy.getActive()
	issuer, err := active.APIAuthority.parse()
	if err != nil {
		return nil, fmt.Errorf("%v has no authority for the client API: %w", c, err)
	}
	template := newTemplate(pkix.Name{CommonName: "snownet node"})
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, name := range slices.Concat(hostNames, []string{hostDNSName}) {
		if ip := net.ParseIP(name); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, strings.TrimSuffix(name, "."))
		}
	}
	key := requireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	leaf, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("issue a certificate for %q: %w", hostNames, err)
	}
	return &tls.Certificate{Certificate: append([][]byte{leaf}, active.APIChain...), PrivateKey: key}, nil
}
