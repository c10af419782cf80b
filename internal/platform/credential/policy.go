package credential

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// Role says what a credential's holder may do.
type Role string

const (
	// Host runs validators, and reads the shared files of other agents.
	Host Role = "host"
	// Operator makes every call to an agent.
	Operator Role = "operator"
	// Viewer makes the calls to an agent that change nothing.
	Viewer Role = "viewer"
	// Client has a token for the client API, and no certificate.
	Client Role = "client"

	// Owner is not in any certificate. HasRole gives it to the Operator with OwnerName, which alone changes credentials.
	Owner Role = "owner"

	// legacyRole is that of the certificate of releases 1 to 3.
	legacyRole Role = "legacy"
)

const (
	// OwnerName is the holder of the authority's key.
	OwnerName = "owner"
	// SharedHostName is the holder of the host credential that any number of hosts may use.
	SharedHostName = "hosts"

	secretSize = 32
	// policyContext separates a policy's signature from the authority's other ones.
	policyContext = "snownet policy 1\n"
)

// Holder is whom a credential was issued to. A name is never reused.
type Holder struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
}

// HasRole reports whether h has one of roles.
func (h Holder) HasRole(roles ...Role) bool {
	return slices.ContainsFunc(roles, func(role Role) bool {
		if h.Role == legacyRole {
			return role == Host || role == Operator || role == Owner
		}
		return role == h.Role || role == Owner && h == Holder{OwnerName, Operator}
	})
}

// Grant records one issued credential.
type Grant struct {
	Holder
	// TokenHash is the SHA-256 of the holder's API token.
	TokenHash []byte `json:"token_hash,omitempty"`
	IsRevoked bool   `json:"revoked,omitempty"`
}

// generation is what a rotation replaces.
type generation struct {
	Number    uint64 `json:"number"`
	Authority []byte `json:"authority"`
	// Secret authenticates datagrams, and the hosts' calls to the client API.
	Secret []byte `json:"secret,omitempty"`
	// APIAuthority signs the certificates of the client API. In APIChain each earlier one, newest first, signs its successor.
	APIAuthority KeyPair  `json:"api_authority,omitzero"`
	APIChain     [][]byte `json:"api_chain,omitempty"`
	// IsExposed means that a revoked host may know the secrets, so another rotation must follow.
	IsExposed bool `json:"exposed,omitempty"`
	// HasOwnerGrant means that every policy which accepts the generation has the result of buildOwnerGrant.
	HasOwnerGrant bool `json:"owner_grant,omitempty"`
}

// policy is the state that all hosts of a network share. Only hosts and the owner have its secrets.
type policy struct {
	// Lineage identifies the first authority, and survives rotations.
	Lineage string `json:"lineage"`
	Version uint64 `json:"version"`
	// Generations are all accepted. The first is the active one, with which the holder sends.
	Generations []generation `json:"generations"`
	Grants      []Grant      `json:"grants,omitempty"`
	UsesAPITLS  bool         `json:"api_tls,omitempty"`
	// APITLSVersion counts the changes of UsesAPITLS. Release 4 leaves it at 0.
	APITLSVersion uint64 `json:"api_tls_version,omitempty"`
}

// SignedPolicy is an encoded policy with a signature from each of the owner's authorities, so that a host
// which has missed rotations can check it too.
type SignedPolicy struct {
	Encoded    []byte   `json:"encoded"`
	Signatures [][]byte `json:"signatures,omitempty"`
}

func (s SignedPolicy) decode() (decoded policy, err error) {
	if err := json.Unmarshal(s.Encoded, &decoded); err != nil {
		return decoded, fmt.Errorf("decode the policy: %w", err)
	}
	if count := len(decoded.Generations); count < 1 || count > 2 {
		return decoded, fmt.Errorf("the policy has %d generations, expected 1 or 2", count)
	}
	return decoded, nil
}

func (s SignedPolicy) isSignedBy(authority []byte) bool {
	certificate, err := x509.ParseCertificate(authority)
	return err == nil && slices.ContainsFunc(s.Signatures, func(signature []byte) bool {
		return certificate.CheckSignature(x509.PureEd25519, append([]byte(policyContext), s.Encoded...), signature) == nil
	})
}

func (p policy) getActive() generation { return p.Generations[0] }

// getLatest returns the generation that is active, or that the rotation makes so.
func (p policy) getLatest() generation {
	return slices.MaxFunc(p.Generations, func(a, b generation) int { return cmp.Compare(a.Number, b.Number) })
}

// compareAge is positive if p is newer than other. The active generation counts first, so that of two
// concurrent rotations the one that holders already send with prevails.
func (p policy) compareAge(other policy) int {
	return cmp.Or(cmp.Compare(p.getActive().Number, other.getActive().Number), cmp.Compare(p.Version, other.Version))
}

func (p policy) findGrant(name string) (index int) {
	return slices.IndexFunc(p.Grants, func(grant Grant) bool { return grant.Name == name })
}

func (p policy) acceptsAuthority(authority []byte) bool {
	return slices.ContainsFunc(p.Generations, func(accepted generation) bool { return bytes.Equal(accepted.Authority, authority) })
}

func (p policy) listRevocations() []Grant {
	return slices.DeleteFunc(slices.Clone(p.Grants), func(grant Grant) bool { return !grant.IsRevoked })
}

// mergeGrants adds the grants and revocations that p lacks, and reports whether there were any. If two directories
// have issued one name, both grants count, and one revocation ends both. A host whose revocation is new to p may have
// received any of its generations.
func (p *policy) mergeGrants(grants ...Grant) (isChanged bool) {
	p.Grants, p.Generations = slices.Clone(p.Grants), slices.Clone(p.Generations)
	for _, grant := range grants {
		if !slices.ContainsFunc(p.Grants, func(held Grant) bool {
			return held.Holder == grant.Holder && bytes.Equal(held.TokenHash, grant.TokenHash)
		}) {
			p.Grants, isChanged = append(p.Grants, Grant{Holder: grant.Holder, TokenHash: grant.TokenHash}), true
		}
	}
	isRevoked := map[string]bool{}
	for _, grant := range slices.Concat(p.Grants, grants) {
		isRevoked[grant.Name] = isRevoked[grant.Name] || grant.IsRevoked
	}
	for index, grant := range p.Grants {
		if isRevoked[grant.Name] && !grant.IsRevoked {
			p.Grants[index].IsRevoked, isChanged = true, true
			for index := range p.Generations {
				p.Generations[index].IsExposed = p.Generations[index].IsExposed || grant.Role == Host
			}
		}
	}
	return isChanged
}

// undoes reports whether p lacks a change that previous has.
func (p policy) undoes(previous policy) bool {
	required := previous.listRevocations()
	// The owner takes no grant from a policy of an earlier generation, whose authority may have leaked.
	if p.getActive().Number == previous.getActive().Number {
		required = append(required, slices.DeleteFunc(slices.Clone(previous.Grants), Grant.isOwners)...)
	}
	return p.compareAge(previous) <= 0 || p.UsesAPITLS != previous.UsesAPITLS && p.APITLSVersion < previous.APITLSVersion || p.mergeGrants(required...)
}

// Summary says how current a host's policy is. It has no secret.
type Summary struct {
	Version          uint64 `json:"version"`
	ActiveGeneration uint64 `json:"active_generation"`
	LatestGeneration uint64 `json:"latest_generation"`
	RevocationCount  int    `json:"revocation_count"`
	UsesAPITLS       bool   `json:"api_tls"`
	APITLSVersion    uint64 `json:"api_tls_version"`
}

// Summarize applies to any holder, but only the policy of a host or the owner has all revocations.
func (c *Credential) Summarize() Summary {
	p := c.policy
	return Summary{p.Version, p.getActive().Number, p.getLatest().Number, len(p.listRevocations()), p.UsesAPITLS, p.APITLSVersion}
}

// CompareAge is positive if s is newer than other.
func (s Summary) CompareAge(other Summary) int {
	return cmp.Or(cmp.Compare(s.ActiveGeneration, other.ActiveGeneration), cmp.Compare(s.Version, other.Version))
}

// CanServeBeside reports whether a node with s can talk to one with newest, and refuses what that one does.
func (s Summary) CanServeBeside(newest Summary) bool {
	return s.LatestGeneration >= newest.ActiveGeneration && s.RevocationCount >= newest.RevocationCount && s.UsesAPITLS == newest.UsesAPITLS
}

// removeSecrets returns the policy for a holder that is not a host.
func (p policy) removeSecrets() policy {
	p.Generations, p.Grants = slices.Clone(p.Generations), slices.DeleteFunc(p.listRevocations(), func(grant Grant) bool { return grant.Role != Host })
	for index := range p.Generations {
		p.Generations[index].Secret, p.Generations[index].APIAuthority.Key = nil, nil
	}
	return p
}

// ErrOutdated is the cause of the error for a policy that lacks a change which another directory has made.
var ErrOutdated = errors.New("another operator's directory has changed the credentials: run the command again")

// Update brings a host's credential up to the owner's.
type Update struct {
	Policy SignedPolicy `json:"policy"`
	// Identity is absent if the host's certificate is from the active authority.
	Identity KeyPair `json:"identity,omitzero"`
	// MissedHosts are the addresses of agents that the owner has not reached. The receiver offers them its policy.
	MissedHosts []string `json:"missed_hosts,omitempty"`
}

// ApplyUpdate returns the host credential that follows c. It refuses an update that c's authority has not
// signed, or that would undo a change.
func (c *Credential) ApplyUpdate(update Update) (*Credential, error) {
	if bytes.Equal(update.Policy.Encoded, c.contents.Policy.Encoded) {
		return c, nil
	}
	next, err := update.Policy.decode()
	switch {
	case err != nil:
		return nil, err
	// The key of a legacy authority was discarded, and each of its holders is an operator.
	case next.Lineage != c.policy.Lineage || c.holder.Role != legacyRole && !update.Policy.isSignedBy(c.policy.getActive().Authority):
		return nil, errors.New("the policy is not signed by the host's certificate authority")
	case next.undoes(c.policy):
		return nil, fmt.Errorf("the host has policy version %d, and got version %d: %w", c.policy.Version, next.Version, ErrOutdated)
	}
	if update.Identity.Certificate == nil {
		update.Identity = c.identity
	}
	updated, err := newCredential(update.Identity, contents{Policy: update.Policy})
	if err != nil {
		return nil, err
	}
	return updated, updated.CheckRole(Host)
}
