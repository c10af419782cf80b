package credential

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
)

const (
	// maxGrantCount keeps a policy below 1 MB. A revoked grant still counts.
	maxGrantCount = 4096
	// ownerGrantPrefix has a space, which no issued name has.
	ownerGrantPrefix = OwnerName + " "
)

// authority is a certificate authority that some host may still use. A legacy one has no key.
type authority struct {
	KeyPair
	// Owner is the owner's certificate from it.
	Owner KeyPair `json:"owner"`
	// OutdatedHosts lists the only hosts at which it is trusted once the policy no longer accepts it. See RetainAuthorities.
	OutdatedHosts []string `json:"outdated_hosts,omitempty"`
}

func newAuthority() authority {
	pair := newAuthorityPair("authority", generateKey())
	return authority{KeyPair: pair, Owner: issueIdentity(pair, Holder{OwnerName, Operator})}
}

// buildOwnerGrant returns the grant of the owner's API token. That derives from the authority's key, so the
// replacement of the hosts' secrets leaves it valid in every owner's directory.
func (a authority) buildOwnerGrant() Grant {
	return Grant{Holder: Holder{ownerGrantPrefix + computeLineage(a.Certificate), Operator}, TokenHash: hashToken(deriveToken(a.Key))}
}

func (g Grant) isOwners() bool { return strings.HasPrefix(g.Name, ownerGrantPrefix) }

// addGeneration makes p accept new secrets under issuer.
func (p *policy) addGeneration(issuer authority) {
	var previous generation
	if len(p.Generations) > 0 {
		previous = p.getActive()
	}
	created := generation{Number: previous.Number + 1, Authority: issuer.Certificate, Secret: generateBytes(secretSize), HasOwnerGrant: true}
	created.APIAuthority, created.APIChain = newAPIAuthority(previous)
	p.mergeGrants(issuer.buildOwnerGrant())
	p.Generations = append(p.Generations, created)
}

// NewOwner creates a certificate authority, and returns its owner's credential.
func NewOwner() *Credential {
	issuer := newAuthority()
	first := policy{Lineage: computeLineage(issuer.Certificate), Version: 1, Grants: []Grant{{Holder: Holder{SharedHostName, Host}}}}
	first.addGeneration(issuer)
	return signPolicy(first, []authority{issuer})
}

// signPolicy returns the owner's credential with next. authorities must include its active one.
func signPolicy(next policy, authorities []authority) *Credential {
	signed := SignedPolicy{Encoded: requireValue(json.Marshal(next))}
	for _, held := range authorities {
		if held.Key != nil {
			key := requireValue(held.parse()).PrivateKey.(ed25519.PrivateKey)
			signed.Signatures = append(signed.Signatures, ed25519.Sign(key, append([]byte(policyContext), signed.Encoded...)))
		}
	}
	active, _ := findAuthority(authorities, next.getActive().Authority)
	return requireValue(newCredential(active.Owner, contents{Policy: signed, Authorities: authorities}))
}

func findAuthority(authorities []authority, certificate []byte) (_ authority, isFound bool) {
	for _, held := range authorities {
		if bytes.Equal(held.Certificate, certificate) {
			return held, true
		}
	}
	return authority{}, false
}

// checkAuthorities checks what the owner's methods assume of a file.
func (c *Credential) checkAuthorities() error {
	for _, held := range c.contents.Authorities {
		_, certificateErr := x509.ParseCertificate(held.Certificate)
		_, err := held.Owner.parse()
		if err == nil && held.Key != nil {
			_, err = held.parse()
		}
		if err := errors.Join(certificateErr, err); err != nil {
			return fmt.Errorf("decode a certificate authority: %w", err)
		}
	}
	if c.IsOwner() && !c.holdsAuthoritiesOf(c.policy) {
		return errors.New("the key of a certificate authority is missing")
	}
	return nil
}

func (c *Credential) holdsAuthoritiesOf(other policy) bool {
	return !slices.ContainsFunc(other.Generations, func(accepted generation) bool {
		_, isFound := findAuthority(c.contents.Authorities, accepted.Authority)
		return !isFound
	})
}

// IsOwner reports whether c has the authority's key. The methods below require that, unless they say otherwise.
func (c *Credential) IsOwner() bool { return len(c.contents.Authorities) > 0 }

// IsLegacy reports whether c is the file of releases 1 to 3.
func (c *Credential) IsLegacy() bool { return c.policy.Version == 0 }

// change returns the credential with the next version of the policy, as edit leaves it.
func (c *Credential) change(authorities []authority, edit func(*policy)) *Credential {
	next := c.policy
	next.Version, next.Generations, next.Grants = next.Version+1, slices.Clone(next.Generations), slices.Clone(next.Grants)
	edit(&next)
	return signPolicy(next, authorities)
}

// ListGrants returns the issued credentials, oldest first.
func (c *Credential) ListGrants() []Grant {
	return slices.DeleteFunc(slices.Clone(c.policy.Grants), Grant.isOwners)
}

// Issued is the result of Issue. A Client has no Credential, and a Host no Token of its own.
type Issued struct {
	Credential *Credential
	Token      string
}

// Issue returns the owner's next credential, which records holder, and what holder gets.
func (c *Credential) Issue(holder Holder) (owner *Credential, issued Issued, err error) {
	switch {
	case c.IsRotating():
		return nil, issued, errors.New("a rotation is unfinished: run 'snownet credential rotate' first")
	case holder.Name == OwnerName || c.policy.findGrant(holder.Name) >= 0:
		return nil, issued, fmt.Errorf("the name %q has been used: choose another", holder.Name)
	case len(c.ListGrants()) >= maxGrantCount:
		return nil, issued, fmt.Errorf("the network has issued its limit of %d credentials", maxGrantCount)
	}
	grant := Grant{Holder: holder}
	if holder.Role != Host {
		issued.Token = generateToken()
		grant.TokenHash = hashToken(issued.Token)
	}
	owner = c.change(c.contents.Authorities, func(next *policy) { next.Grants = append(next.Grants, grant) })
	if holder.Role == Host {
		issued.Credential = owner.IssueHost(holder.Name)
	} else if holder.Role != Client {
		public := SignedPolicy{Encoded: requireValue(json.Marshal(owner.policy.removeSecrets()))}
		issued.Credential = requireValue(newCredential(owner.issueActiveIdentity(holder), contents{Policy: public, Token: issued.Token}))
	}
	return owner, issued, nil
}

func (c *Credential) issueActiveIdentity(holder Holder) KeyPair {
	active, _ := findAuthority(c.contents.Authorities, c.policy.getActive().Authority)
	if active.Key == nil {
		return active.Owner
	}
	return issueIdentity(active.KeyPair, holder)
}

// IssueHost returns a new credential for the named host, with the current policy.
func (c *Credential) IssueHost(name string) *Credential {
	return requireValue(newCredential(c.issueActiveIdentity(Holder{name, Host}), contents{Policy: c.contents.Policy}))
}

// Revoke returns the credential whose policy refuses the named holder. A host knows the generation's secrets,
// so NeedsRotation holds after its revocation, and after a rotation that was in progress.
func (c *Credential) Revoke(name string) (*Credential, error) {
	index := c.policy.findGrant(name)
	switch {
	case name == OwnerName:
		return nil, errors.New("the owner's credential cannot be revoked: 'snownet credential rotate' replaces it")
	case index < 0 || c.policy.Grants[index].isOwners():
		return nil, fmt.Errorf("no credential has the name %q: see 'snownet credential list'", name)
	case c.isRevoked[name]:
		return c, nil
	}
	return c.change(c.contents.Authorities, func(next *policy) {
		revoked := next.Grants[index]
		revoked.IsRevoked = true
		next.mergeGrants(revoked)
	}), nil
}

// SetAPITLS returns the credential whose policy has the given UsesAPITLS.
func (c *Credential) SetAPITLS(usesTLS bool) *Credential {
	return c.change(c.contents.Authorities, func(next *policy) { next.UsesAPITLS, next.APITLSVersion = usesTLS, next.APITLSVersion+1 })
}

// IsRotating reports whether the policy accepts two generations. It applies to any holder.
func (c *Credential) IsRotating() bool { return len(c.policy.Generations) > 1 }

// IsReplacingAuthority reports whether the rotation is one that BeginRotation has begun.
func (c *Credential) IsReplacingAuthority() bool {
	return c.IsRotating() && !bytes.Equal(c.policy.Generations[0].Authority, c.policy.Generations[1].Authority)
}

// BeginRotation returns the owner's credential whose policy also accepts a new authority. c is an owner's or a
// legacy one, and must not be rotating.
func (c *Credential) BeginRotation() *Credential {
	authorities, created := c.contents.Authorities, newAuthority()
	if c.IsLegacy() {
		authorities = []authority{{KeyPair: KeyPair{Certificate: c.policy.getActive().Authority}, Owner: c.identity}}
	}
	return c.change(append(slices.Clip(authorities), created), func(next *policy) {
		next.mergeGrants(Grant{Holder: Holder{SharedHostName, Host}})
		next.addGeneration(created)
	})
}

// NeedsRotation reports whether a revoked host may know the active secrets, or a merge has displaced the
// rotation that this directory has begun. c must not be rotating.
func (c *Credential) NeedsRotation() bool {
	return c.policy.getActive().IsExposed || !c.policy.acceptsAuthority(c.getLatestAuthority().Certificate)
}

// BeginNeededRotation returns the credential that has begun the rotation of NeedsRotation.
func (c *Credential) BeginNeededRotation() *Credential {
	return c.change(c.contents.Authorities, func(next *policy) { next.addGeneration(c.getLatestAuthority()) })
}

func (c *Credential) getLatestAuthority() authority {
	return c.contents.Authorities[len(c.contents.Authorities)-1]
}

// AdvanceRotation returns the credential with the rotation's next policy. Holders that lack the policy of c
// cannot talk to those that have it. The end of an authority also ends the tokens of its operators and viewers.
func (c *Credential) AdvanceRotation() *Credential {
	return c.change(c.contents.Authorities, func(next *policy) {
		if next.Generations[1].Number > next.Generations[0].Number {
			slices.Reverse(next.Generations)
			return
		}
		next.Generations = next.Generations[:1]
		for index, grant := range next.Grants {
			isVoided := grant.HasRole(Operator, Viewer) && grant.Name != ownerGrantPrefix+computeLineage(next.getActive().Authority)
			next.Grants[index].IsRevoked = grant.IsRevoked || c.IsReplacingAuthority() && isVoided
		}
	})
}

// RetainAuthorities returns the credential that trusts each authority which the policy no longer accepts only at
// those of hosts at which c does, and that forgets one without any. An entry is an agent's address, or a host name for all its ports.
func (c *Credential) RetainAuthorities(hosts []string) *Credential {
	var kept []authority
	for _, held := range c.contents.Authorities {
		if !c.policy.acceptsAuthority(held.Certificate) && !bytes.Equal(held.Certificate, c.getLatestAuthority().Certificate) {
			remaining := slices.DeleteFunc(slices.Clone(hosts), func(entry string) bool { return held.OutdatedHosts != nil && !held.isTrustedAt(entry) })
			if held.OutdatedHosts = remaining; len(remaining) == 0 {
				continue
			}
		}
		kept = append(kept, held)
	}
	return signPolicy(c.policy, kept)
}

func (a authority) isTrustedAt(address string) bool {
	hostName, _, _ := net.SplitHostPort(address)
	return slices.Contains(a.OutdatedHosts, address) || slices.Contains(a.OutdatedHosts, hostName)
}

// HostState is what the owner knows of a host's credential.
type HostState struct {
	// Name is that of the host's certificate.
	Name   string
	Policy SignedPolicy
	// NodeHolders has the name of the credential of each running node. It differs from Name if the agent has
	// been restarted with another file.
	NodeHolders map[string]string
}

// GetPolicy applies to any holder.
func (c *Credential) GetPolicy() SignedPolicy { return c.contents.Policy }

// GetVersion returns the version of the host's policy.
func (s HostState) GetVersion() uint64 {
	decoded, _ := s.Policy.decode() // A malformed policy counts as the oldest.
	return decoded.Version
}

// BuildUpdate returns what the host with state needs, if anything.
func (c *Credential) BuildUpdate(state HostState) (update Update, isNeeded bool) {
	if update.Policy = c.contents.Policy; bytes.Equal(state.Policy.Encoded, update.Policy.Encoded) {
		return update, false
	}
	if present, err := state.Policy.decode(); err != nil || !bytes.Equal(present.getActive().Authority, c.policy.getActive().Authority) {
		update.Identity = c.issueActiveIdentity(Holder{state.Name, Host})
	}
	return update, true
}
