package credential

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"rowena.example/snownet/internal/platform/statefile"
	"rowena.example/snownet/internal/platform/vfs"
)

const contentsBlockType = "SNOWNET CREDENTIAL V2"

var (
	blockTypes       = []string{certificateBlockType, privateKeyBlockType, contentsBlockType}
	legacyBlockTypes = []string{certificateBlockType, certificateBlockType, privateKeyBlockType, "SNOWNET SECRET V1"}
)

// contents is the last block of a credential file.
type contents struct {
	Policy SignedPolicy `json:"policy"`
	// Token is absent if the policy has a secret to derive it from.
	Token       string      `json:"token,omitempty"`
	Authorities []authority `json:"authorities,omitempty"`
}

// Credential admits one holder to one network. It is immutable.
type Credential struct {
	encoded  []byte
	identity KeyPair
	contents contents

	policy      policy
	holder      Holder
	certificate tls.Certificate
	authorities *x509.CertPool
	isRevoked   map[string]bool
	// isValidToken has the SHA-256 of each token that the client API accepts.
	isValidToken map[string]bool
}

// newCredential checks that identity is from the policy's active authority, and that a host has the secrets.
func newCredential(identity KeyPair, stored contents) (*Credential, error) {
	decoded, policyErr := stored.Policy.decode()
	certificate, keyErr := identity.parse()
	if err := errors.Join(policyErr, keyErr); err != nil {
		return nil, err
	}
	c := &Credential{
		identity: identity, contents: stored, policy: decoded, holder: ReadHolder(certificate.Leaf), certificate: certificate,
		authorities: x509.NewCertPool(), isRevoked: map[string]bool{}, isValidToken: map[string]bool{},
		encoded: slices.Concat(encodeBlock(certificateBlockType, identity.Certificate), encodeBlock(privateKeyBlockType, identity.Key),
			encodeBlock(contentsBlockType, requireValue(json.Marshal(stored)))),
	}
	for index, accepted := range decoded.Generations {
		issuer, err := x509.ParseCertificate(accepted.Authority)
		if err == nil && index == 0 {
			err = certificate.Leaf.CheckSignatureFrom(issuer)
		}
		if err != nil {
			return nil, fmt.Errorf("the certificate is not signed by the certificate authority: %w", err)
		}
		c.authorities.AddCert(issuer)
		if len(accepted.Secret) == secretSize {
			c.isValidToken[string(hashToken(deriveToken(accepted.Secret)))] = true
		} else if c.holder.HasRole(Host) || c.IsOwner() {
			return nil, fmt.Errorf("the secret has %d bytes, expected %d", len(accepted.Secret), secretSize)
		}
	}
	for _, grant := range decoded.Grants {
		c.isRevoked[grant.Name], c.isValidToken[string(grant.TokenHash)] = grant.IsRevoked, !grant.IsRevoked
	}
	return c, c.checkAuthorities()
}

// Parse decodes the result of Encode.
func Parse(encoded []byte) (*Credential, error) {
	var types []string
	var blocks [][]byte
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		types, blocks = append(types, block.Type), append(blocks, block.Bytes)
	}
	if slices.Equal(types, legacyBlockTypes) {
		first := policy{Lineage: computeLineage(blocks[1]), Generations: []generation{{Authority: blocks[1], Secret: blocks[3]}}}
		c, err := newCredential(KeyPair{blocks[0], blocks[2]}, contents{Policy: SignedPolicy{Encoded: requireValue(json.Marshal(first))}})
		if err == nil {
			c.encoded = slices.Clone(encoded)
		}
		return c, err
	} else if !slices.Equal(types, blockTypes) {
		return nil, fmt.Errorf("expected the PEM blocks %q, but got %.40q", blockTypes, types)
	}
	var stored contents
	if err := json.Unmarshal(blocks[2], &stored); err != nil {
		return nil, fmt.Errorf("decode the block %s: %w", contentsBlockType, err)
	}
	return newCredential(KeyPair{blocks[0], blocks[1]}, stored)
}

func computeLineage(firstAuthority []byte) string {
	hash := sha256.Sum256(firstAuthority)
	return hex.EncodeToString(hash[:16])
}

// Encode returns the credential as PEM text, secrets included.
func (c *Credential) Encode() []byte { return slices.Clone(c.encoded) }

// Write atomically creates or replaces the file at path, with mode 0600.
func (c *Credential) Write(files vfs.FileSystem, path string) error {
	if err := statefile.Write(files, path, c.encoded); err != nil {
		return fmt.Errorf("write credential %s: %w", path, err)
	}
	return nil
}

// String keeps the secrets out of any message.
func (c *Credential) String() string {
	return fmt.Sprintf("the %s credential %q", c.holder.Role, c.holder.Name)
}

// GetHolder returns whom c was issued to.
func (c *Credential) GetHolder() Holder { return c.holder }

// CheckRole fails unless the holder has one of roles.
func (c *Credential) CheckRole(roles ...Role) error {
	if !c.holder.HasRole(roles...) {
		return fmt.Errorf("expected a credential with the role %s, but got %v", roles[0], c)
	}
	return nil
}

// GetVersion returns the policy's version. It is 0 for the file of releases 1 to 3, and 1 for a new network's.
func (c *Credential) GetVersion() uint64 { return c.policy.Version }

// IsSameLineage reports whether both credentials descend from one authority.
func (c *Credential) IsSameLineage(other *Credential) bool {
	return c.policy.Lineage == other.policy.Lineage
}

// IsNewer reports whether c has a later policy than other, of the same lineage.
func (c *Credential) IsNewer(other *Credential) bool {
	return c.IsSameLineage(other) && c.policy.compareAge(other.policy) > 0
}

// HasSamePolicy reports whether both credentials have the same policy, secrets included.
func (c *Credential) HasSamePolicy(other *Credential) bool {
	return slices.Equal(c.contents.Policy.Encoded, other.contents.Policy.Encoded)
}

// HasSameAuthority reports whether both certificates are from one authority.
func (c *Credential) HasSameAuthority(other *Credential) bool {
	return slices.Equal(c.policy.getActive().Authority, other.policy.getActive().Authority)
}

// ListSecrets returns the accepted datagram secrets of a host. It sends with the first.
func (c *Credential) ListSecrets() (secrets [][]byte) {
	for _, accepted := range c.policy.Generations {
		secrets = append(secrets, accepted.Secret)
	}
	return secrets
}
