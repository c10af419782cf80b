package credential

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"time"
)

const (
	// hostDNSName is the one name that all hosts present to peers and operators, at any address.
	hostDNSName = "member.snownet.invalid"

	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"
)

// KeyPair is a certificate and its PKCS #8 key, both in DER.
type KeyPair struct {
	Certificate []byte `json:"certificate"`
	Key         []byte `json:"key,omitempty"`
}

func (p KeyPair) parse() (tls.Certificate, error) {
	return tls.X509KeyPair(encodeBlock(certificateBlockType, p.Certificate), encodeBlock(privateKeyBlockType, p.Key))
}

func encodeBlock(blockType string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})
}

func newTemplate(subject pkix.Name) *x509.Certificate {
	return &x509.Certificate{
		Subject: subject, KeyUsage: x509.KeyUsageDigitalSignature, BasicConstraintsValid: true,
		NotBefore: time.Date(1950, 1, 1, 0, 0, 0, 0, time.UTC), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
}

// newAuthorityPair returns a self-signed authority. Its name is unique, since a TLS server asks for a certificate by that name.
func newAuthorityPair(purpose string, key crypto.Signer) KeyPair {
	template := newTemplate(pkix.Name{CommonName: "snownet " + purpose + " " + rand.Text()[:10]})
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	return signCertificate(template, key, tls.Certificate{Leaf: template, PrivateKey: key})
}

func signCertificate(template *x509.Certificate, key crypto.Signer, issuer tls.Certificate) KeyPair {
	return KeyPair{
		Certificate: requireValue(x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)),
		Key:         requireValue(x509.MarshalPKCS8PrivateKey(key)),
	}
}

// issueIdentity returns a new key for holder, with a certificate from issuer. Only a host can be a TLS server.
func issueIdentity(issuer KeyPair, holder Holder) KeyPair {
	template := newTemplate(pkix.Name{CommonName: holder.Name, OrganizationalUnit: []string{string(holder.Role)}})
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if holder.Role == Host {
		template.DNSNames, template.ExtKeyUsage = []string{hostDNSName}, append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return signCertificate(template, generateKey(), requireValue(issuer.parse()))
}

// ReadHolder returns the holder that certificate names.
func ReadHolder(certificate *x509.Certificate) Holder {
	if units := certificate.Subject.OrganizationalUnit; len(units) > 0 {
		return Holder{certificate.Subject.CommonName, Role(units[0])}
	}
	return Holder{SharedHostName, legacyRole}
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
		panic(fmt.Sprintf("credential: %v", err))
	}
	return value
}
