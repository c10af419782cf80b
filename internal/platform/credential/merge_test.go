package credential

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func mergeHosts(owner *Credential, hosts ...*Credential) (*Credential, error) {
	var states []HostState
	for _, host := range hosts {
		states = append(states, getState(host))
	}
	return owner.MergePolicies(states, false)
}

// setAPITLSAsRelease4 leaves APITLSVersion at 0.
func setAPITLSAsRelease4(owner *Credential, usesTLS bool) *Credential {
	return owner.change(owner.contents.Authorities, func(next *policy) { next.UsesAPITLS, next.APITLSVersion = usesTLS, 0 })
}

func addVersions(owner *Credential) *Credential {
	for _, name := range []string{"a", "b", "c"} {
		owner, _ = issue(owner, name, Viewer)
	}
	return owner
}

func TestMergeKeepsTheLatestTLSSetting(t *testing.T) {
	plain := NewOwner()
	encrypted, release4 := plain.SetAPITLS(true), setAPITLSAsRelease4(plain, true)
	for name, test := range map[string]struct {
		owner, host *Credential
		expectsTLS  bool
	}{
		"outdated owner with a higher version":       {addVersions(plain), encrypted, true},
		"outdated owner after a switch to plain":     {addVersions(encrypted), encrypted.SetAPITLS(false), false},
		"outdated host with a higher version":        {encrypted, addVersions(plain), true},
		"outdated owner that has rotated":            {rotate(plain), encrypted, true},
		"retired authority cannot switch to plain":   {rotate(encrypted).RetainAuthorities([]string{"host:1"}), encrypted.SetAPITLS(false), true},
		"rotation without hosts, switch to plain":    {rotate(encrypted), encrypted.SetAPITLS(false), false},
		"release 4: outdated owner":                  {addVersions(plain), release4, true},
		"release 4: outdated host":                   {release4, plain, true},
		"release 4: outdated owner, switch to plain": {release4, setAPITLSAsRelease4(release4, false), false},
	} {
		host := test.host.IssueHost(SharedHostName)
		merged := requireValue(mergeHosts(test.owner, host))
		require.Equal(t, test.expectsTLS, requireValue(sendUpdate(merged, host)).UsesAPITLS(), name)
	}
	_, err := sendUpdate(addVersions(plain), encrypted.IssueHost(SharedHostName))
	require.ErrorIs(t, err, ErrOutdated, "the host checks it too")
}

func TestHostRefusesARotationThatDropsARevocation(t *testing.T) {
	first, shop := issue(rotate(NewOwner()).RetainAuthorities([]string{"other:1"}), "shop", Client)
	revoking, bank := issue(requireValue(first.Revoke("shop")), "bank", Client)
	host, rotated := revoking.IssueHost(SharedHostName), rotate(first)
	_, err := sendUpdate(rotated, host)
	require.ErrorIs(t, err, ErrOutdated)
	for owner, isInForce := range map[*Credential]bool{rotated: true, rotated.RetainAuthorities([]string{"host:1"}): false} {
		updated := requireValue(sendUpdate(requireValue(mergeHosts(owner, host)), host))
		require.False(t, updated.AcceptsToken(shop.Token))
		require.Equal(t, isInForce, updated.AcceptsToken(bank.Token), "an authority grants nothing once the hosts have retired it")
	}
}

func TestRotationWithoutHostsSupersedesTheirLaterSecrets(t *testing.T) {
	first, _ := issue(NewOwner(), "lost", Host)
	host := requireValue(first.Revoke("lost")).BeginNeededRotation().AdvanceRotation().AdvanceRotation().IssueHost(SharedHostName)
	merged := requireValue(mergeHosts(rotate(first), host))
	require.True(t, requireValue(sendUpdate(merged, host)).HasSameAuthority(merged))
}

func TestTwoGrantsOfOneNameAreValidAndRevokedTogether(t *testing.T) {
	owner := NewOwner()
	published, first := issue(owner, "shop", Client)
	offline, second := issue(owner, "shop", Client)
	host := published.IssueHost(SharedHostName)
	merged := requireValue(mergeHosts(addVersions(offline), host))
	host = requireValue(sendUpdate(merged, host))
	require.True(t, host.AcceptsToken(first.Token) && host.AcceptsToken(second.Token))
	host = requireValue(sendUpdate(requireValue(merged.Revoke("shop")), host))
	require.False(t, host.AcceptsToken(first.Token) || host.AcceptsToken(second.Token))
}

func TestMergeResumesTheRotationThatItDisplaces(t *testing.T) {
	first := NewOwner()
	merged := requireValue(mergeHosts(first.BeginRotation(), addVersions(first).IssueHost(SharedHostName))).RetainAuthorities(nil)
	require.True(t, !merged.IsRotating() && merged.NeedsRotation())
	finished := merged.BeginNeededRotation().AdvanceRotation().AdvanceRotation()
	require.False(t, finished.HasSameAuthority(first) || finished.NeedsRotation())
}

func TestRivalFirstRotationsEnd(t *testing.T) {
	legacy := newLegacy()
	first, second := legacy.BeginRotation(), legacy.BeginRotation()
	firstHost, secondHost := requireValue(sendUpdate(first, legacy)), requireValue(sendUpdate(second, legacy))
	_, err := mergeHosts(second, firstHost, legacy)
	require.ErrorIs(t, err, ErrForeignRotation)
	forced := requireValue(second.MergePolicies([]HostState{getState(firstHost)}, true))
	require.True(t, forced.NeedsRotation())

	for _, owner := range []*Credential{requireValue(mergeHosts(first, firstHost, secondHost)), forced.BeginNeededRotation()} {
		for _, host := range []*Credential{firstHost, secondHost} {
			for _, step := range []*Credential{owner, owner.AdvanceRotation(), owner.AdvanceRotation().AdvanceRotation()} {
				host = requireValue(sendUpdate(step, host))
			}
			require.Error(t, connectPeers(legacy, host))
		}
	}
}

func TestOwnersTokenOutlastsTheHostsSecretsButNotItsAuthority(t *testing.T) {
	owner, lost := issue(NewOwner(), "lost", Host)
	revoked := requireValue(owner.Revoke("lost")).BeginNeededRotation().AdvanceRotation().AdvanceRotation()
	require.True(t, revoked.AcceptsToken(owner.GetToken()))
	require.False(t, revoked.AcceptsToken(lost.Credential.GetToken()))
	rotated := rotate(revoked)
	require.True(t, rotated.AcceptsToken(rotated.GetToken()))
	require.False(t, rotated.AcceptsToken(owner.GetToken()))
	require.Len(t, rotated.ListGrants(), 2)

	_, operator := issue(revoked, "omar", Operator)
	require.ErrorIs(t, runHandshake(operator.Credential.AgentTLSConfig("host:1", false), lost.Credential.ServerTLSConfig()), ErrRevoked)
}

func TestRetiredAuthorityIsTrustedOnlyAtOutdatedHosts(t *testing.T) {
	first := NewOwner()
	host, owner := first.IssueHost(SharedHostName), rotate(first).RetainAuthorities([]string{"late:1", "synced:1", "unlisted"})
	owner = requireValue(Parse(owner.RetainAuthorities([]string{"late:1", "lost:1", "unlisted:2"}).Encode()))
	for address, isTrusted := range map[string]bool{"late:1": true, "unlisted:2": true, "late:2": false, "synced:1": false, "lost:1": false} {
		require.Equal(t, isTrusted, runHandshake(owner.AgentTLSConfig(address, true), host.ServerTLSConfig()) == nil, address)
	}
}

func TestNodeWhoseInstalledCredentialIsRevokedUsesItsAgents(t *testing.T) {
	first := NewOwner()
	owner, _ := issue(first, "own", Host)
	update := requireValue(owner.Revoke(SharedHostName)).IssueHost("own")
	require.Equal(t, "own", requireValue(mergeUpdate(first.IssueHost(SharedHostName), update.Encode())).GetHolder().Name)
}
