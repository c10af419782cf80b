package p2p

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"time"

	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const (
	secretSize = 32
	// certificateName is the one name that all members present, whatever their host.
	certificateName = "member.snownet.invalid"
)

// credentialBlockTypes lists the PEM blocks of a credential file: the member certificate, the CA
// certificate, the member's key and the datagram secret. The last type versions the format.
var credentialBlockTypes = [...]string{"CERTIFICATE", "CERTIFICATE", "PRIVATE KEY", "SNOWNET SECRET V1"}

// Credential admits its holder to one network, as a peer, an agent or an operator. It is immutable.
type Credential struct {
	encoded     []byte
	certificate tls.Certificate
	authorities *x509.CertPool
	secret      []byte
}

// NewCredential creates a certificate authority, one certificate signed by it and a random secret.
// The authority's key is discarded. It panics only if the standard library refuses a fixed template.
func NewCredential() *Credential {
	authorityKey, memberKey := generateKey(), generateKey()
	authority := newCertificateTemplate("snownet certificate authority")
	authority.IsCA, authority.KeyUsage = true, x509.KeyUsageCertSign
	member := newCertificateTemplate(certificateName)
	member.DNSNames, member.KeyUsage = []string{certificateName}, x509.KeyUsageDigitalSignature
	member.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

	blocks := [len(credentialBlockTypes)][]byte{
		requireValue(x509.CreateCertificate(rand.Reader, member, authority, memberKey.Public(), authorityKey)),
		requireValue(x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)),
		requireValue(x509.MarshalPKCS8PrivateKey(memberKey)),
		generateBytes(secretSize),
	}
	var encoded []byte
	for index, data := range blocks {
		encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: credentialBlockTypes[index], Bytes: data})...)
	}
	return requireValue(ParseCredential(encoded))
}

// newCertificateTemplate returns a template that is valid at any reading of a wall clock.
func newCertificateTemplate(commonName string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Date(1950, 1, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		BasicConstraintsValid: true,
	}
}

func generateKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(generateBytes(ed25519.SeedSize)) }

func generateBytes(length int) []byte {
	data := make([]byte, length)
	requireValue(rand.Read(data))
	return data
}

// requireValue returns value, and panics on an error that only a bug in this package can cause.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("p2p: %v", err))
	}
	return value
}

// ReadCredential reads a file written by Credential.Write. It refuses one that other users can access.
func ReadCredential(path string) (*Credential, error) {
	encoded, err := statefile.ReadSecret(path)
	if err != nil {
		return nil, fmt.Errorf("read credential: %w", err)
	}
	credential, err := ParseCredential(encoded)
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w; copy the file again from the network directory", path, err)
	}
	return credential, nil
}

// ParseCredential decodes the result of Credential.Encode.
func ParseCredential(encoded []byte) (*Credential, error) {
	var blocks [len(credentialBlockTypes)]*pem.Block
	rest := encoded
	for index, expectedType := range credentialBlockTypes {
		if blocks[index], rest = pem.Decode(rest); blocks[index] == nil || blocks[index].Type != expectedType {
			return nil, fmt.Errorf("expected PEM block %d to have type %q", index+1, expectedType)
		}
	}
	member, authorityBlock, key, secret := blocks[0], blocks[1], blocks[2], blocks[3].Bytes
	if len(secret) != secretSize {
		return nil, fmt.Errorf("secret has %d bytes, expected %d", len(secret), secretSize)
	}
	certificate, keyErr := tls.X509KeyPair(pem.EncodeToMemory(member), pem.EncodeToMemory(key))
	authority, authorityErr := x509.ParseCertificate(authorityBlock.Bytes)
	if err := errors.Join(keyErr, authorityErr); err != nil {
		return nil, err
	}
	if err := certificate.Leaf.CheckSignatureFrom(authority); err != nil {
		return nil, fmt.Errorf("member certificate is not signed by the CA certificate: %w", err)
	}
	authorities := x509.NewCertPool()
	authorities.AddCert(authority)
	return &Credential{encoded: encoded, certificate: certificate, authorities: authorities, secret: secret}, nil
}

// Encode returns the credential as PEM text, secrets included.
func (c *Credential) Encode() []byte { return append([]byte(nil), c.encoded...) }

// Write atomically creates or replaces the file at path, with mode 0600.
func (c *Credential) Write(path string) error {
	if err := statefile.Write(vfs.OS{}, path, c.encoded); err != nil {
		return fmt.Errorf("write credential %s: %w", path, err)
	}
	return nil
}

// ServerTLSConfig returns a new configuration that accepts only clients with this credential.
func (c *Credential) ServerTLSConfig() *tls.Config {
	config := c.newTLSConfig()
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, c.authorities
	return config
}

// ClientTLSConfig returns a new configuration that accepts only servers with this credential, at
// any address.
func (c *Credential) ClientTLSConfig() *tls.Config {
	config := c.newTLSConfig()
	config.ServerName, config.RootCAs = certificateName, c.authorities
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
