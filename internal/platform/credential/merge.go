package credential

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
)

// ErrForeignRotation is the error for a rotation whose new authority only another directory has.
var ErrForeignRotation = errors.New("another operator's directory has begun a rotation: finish it there and attach its operator.json, or abandon it with 'snownet credential rotate --force'")

// MergePolicies returns the credential with every change that another owner's directory has sent to the hosts
// with states. With abandonsRotation, it undoes the beginning of that directory's rotation instead of failing
// with ErrForeignRotation.
//
// Each part of a policy has its own order, so that no part is lost because another is older: the generations
// follow compareAge, the TLS setting follows APITLSVersion, and the grants and revocations are a union.
func (c *Credential) MergePolicies(states []HostState, abandonsRotation bool) (*Credential, error) {
	current, retired, isPublished := c.decodeHostPolicies(states)
	// MaxFunc returns the first of equals. A policy that no host has yields to one that nodes may use.
	policies := append(slices.Clone(current), c.policy)
	if isPublished {
		policies = append([]policy{c.policy}, current...)
	}
	base := slices.MaxFunc(policies, policy.compareAge)
	merged := base
	needsVersion := len(slices.DeleteFunc(slices.Clone(policies), func(other policy) bool { return other.compareAge(base) < 0 })) > 1

	setting := c.chooseAPITLS(current)
	merged.UsesAPITLS, merged.APITLSVersion = setting.UsesAPITLS, setting.APITLSVersion
	for _, other := range policies {
		needsVersion = merged.mergeGrants(other.Grants...) || needsVersion
	}
	for _, other := range retired {
		// A retired authority may have leaked, so its policies can only restrict access. The exception is a rotation
		// that began without hosts and has reached none, which starts from their policy as any other would have.
		isInForce := len(current) == 0 && !isPublished && other.signer.OutdatedHosts == nil
		isIgnored := func(grant Grant) bool { return !grant.IsRevoked && (!isInForce || !grant.HasRole(Client, Host)) }
		needsVersion = merged.mergeGrants(slices.DeleteFunc(other.Grants, isIgnored)...) || needsVersion
		// Another directory has replaced the secrets under that authority, and its hosts take only a later generation.
		if number, ownNumber := other.getActive().Number, merged.getActive().Number; number >= ownNumber {
			merged.Generations, needsVersion = slices.Clone(merged.Generations), true
			for index := range merged.Generations {
				merged.Generations[index].Number += number - ownNumber + 1
			}
		}
		if other.APITLSVersion > merged.APITLSVersion {
			merged.UsesAPITLS, merged.APITLSVersion = other.UsesAPITLS || merged.UsesAPITLS && !isInForce, other.APITLSVersion
		}
	}
	if !c.holdsAuthoritiesOf(merged) {
		if merged.Generations = merged.Generations[:1]; !abandonsRotation || !c.holdsAuthoritiesOf(merged) {
			return nil, ErrForeignRotation
		}
		needsVersion = true
	}
	if needsVersion || merged.UsesAPITLS != base.UsesAPITLS || merged.APITLSVersion != base.APITLSVersion {
		merged.Version = slices.MaxFunc(policies, func(a, b policy) int { return cmp.Compare(a.Version, b.Version) }).Version + 1
	}
	return signPolicy(merged, c.contents.Authorities), nil
}

type retiredPolicy struct {
	policy
	signer authority
}

// decodeHostPolicies returns the policies other than that of c: those that the active authority has signed, and
// those that only an earlier one of c has. isPublished reports whether a host has the policy of c.
func (c *Credential) decodeHostPolicies(states []HostState) (current []policy, retired []retiredPolicy, isPublished bool) {
	active, _ := findAuthority(c.contents.Authorities, c.policy.getActive().Authority)
	isSeen := map[string]bool{}
	for _, state := range states {
		if isSeen[string(state.Policy.Encoded)] {
			continue
		} else if bytes.Equal(state.Policy.Encoded, c.contents.Policy.Encoded) {
			isPublished = true
			continue
		}
		decoded, err := state.Policy.decode()
		if err != nil { // The host gets an update like any other.
			continue
		}
		signer, isHeld := findAuthority(c.contents.Authorities, decoded.getActive().Authority)
		switch {
		case state.Policy.isSignedBy(active.Certificate):
			current = append(current, decoded)
		case active.Key == nil: // A legacy authority signs nothing, so the policy only shows another directory's rotation.
			decoded.Grants, decoded.UsesAPITLS, decoded.APITLSVersion = c.policy.Grants, c.policy.UsesAPITLS, c.policy.APITLSVersion
			current = append(current, decoded)
		case isHeld && state.Policy.isSignedBy(signer.Certificate):
			retired = append(retired, retiredPolicy{decoded, signer})
		default:
			continue
		}
		isSeen[string(state.Policy.Encoded)] = true
	}
	return current, retired, isPublished
}

// chooseAPITLS returns the policy with the latest TLS setting, among that of c and hostPolicies.
func (c *Credential) chooseAPITLS(hostPolicies []policy) policy {
	if len(hostPolicies) == 0 {
		return c.policy
	}
	latest := slices.MaxFunc(hostPolicies, func(a, b policy) int { return cmp.Or(cmp.Compare(a.APITLSVersion, b.APITLSVersion), a.compareAge(b)) })
	// Equal versions have different settings only in policies of release 4, where a newer one may still lack the change.
	if order := cmp.Compare(c.policy.APITLSVersion, latest.APITLSVersion); order > 0 || order == 0 && c.policy.UsesAPITLS && c.policy.compareAge(latest) >= 0 {
		return c.policy
	}
	return latest
}
