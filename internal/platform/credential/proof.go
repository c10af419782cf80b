package credential

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"slices"
)

// proofContext separates a proof from the key's signatures in TLS.
const proofContext = "snownet operator proof 1\n"

// Prove returns the proof that the holder makes the request which text describes: a signature and the
// certificate, in base64. It is not secret, and is good for nothing else.
func (c *Credential) Prove(text string) string {
	signature := requireValue(c.certificate.PrivateKey.(crypto.Signer).Sign(nil, []byte(proofContext+text), crypto.Hash(0)))
	return base64.RawURLEncoding.EncodeToString(slices.Concat(signature, c.identity.Certificate))
}

// CheckOperatorProof fails unless proof is the result of Prove(text) by an operator that c accepts.
func (c *Credential) CheckOperatorProof(text, proof string) error {
	decoded, err := base64.RawURLEncoding.DecodeString(proof)
	if err != nil || len(decoded) < ed25519.SignatureSize {
		return errors.New("the proof is malformed")
	}
	certificate, err := x509.ParseCertificate(decoded[ed25519.SignatureSize:])
	if err != nil {
		return err
	}
	chains, err := certificate.Verify(x509.VerifyOptions{Roots: c.authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return err
	}
	if holder, err := c.Identify(chains); err != nil {
		return err
	} else if !holder.HasRole(Operator) {
		return errors.New("the proof is not an operator's")
	}
	return certificate.CheckSignature(x509.PureEd25519, []byte(proofContext+text), decoded[:ed25519.SignatureSize])
}
