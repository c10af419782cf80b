package credential

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/platform/vfs"
)

// newLegacy returns a credential as releases 1 to 3 wrote it.
func newLegacy() *Credential {
	issuer, template := newAuthorityPair("certificate authority", generateKey()), newTemplate(pkix.Name{CommonName: hostDNSName})
	template.DNSNames, template.ExtKeyUsage = []string{hostDNSName}, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	member := signCertificate(template, generateKey(), requireValue(issuer.parse()))
	var encoded []byte
	for index, data := range [][]byte{member.Certificate, issuer.Certificate, member.Key, generateBytes(secretSize)} {
		encoded = append(encoded, encodeBlock(legacyBlockTypes[index], data)...)
	}
	return requireValue(Parse(encoded))
}

// runHandshake returns the errors of both ends.
func runHandshake(clientConfig, serverConfig *tls.Config) error {
	serverEnd, clientEnd := net.Pipe()
	var client sync.WaitGroup
	var clientErr error
	client.Go(func() {
		connection := tls.Client(clientEnd, clientConfig)
		clientErr = connection.Handshake()
		_, _ = io.Copy(io.Discard, clientEnd)
	})
	// A pipe has no buffer, so an alert would otherwise wait for the other end's write.
	reader, writer := requireValues(os.Pipe())
	client.Go(func() { _, _ = io.Copy(writer, serverEnd); _ = writer.Close() })
	err := errors.Join(tls.Server(bufferedConn{serverEnd, reader}, serverConfig).Handshake(), serverEnd.Close())
	client.Wait()
	return errors.Join(err, clientErr, reader.Close())
}

func requireValues[A, B any](first A, second B, err error) (A, B) {
	return requireValue(first, err), second
}

type bufferedConn struct {
	net.Conn
	reader io.Reader
}

func (c bufferedConn) Read(data []byte) (int, error) { return c.reader.Read(data) }

func connectPeers(client, server *Credential) error {
	config := server.ServerTLSConfig()
	config.VerifyConnection = server.CheckHost
	return runHandshake(client.ClientTLSConfig(), config)
}

func sendUpdate(owner, host *Credential) (*Credential, error) {
	if err := runHandshake(owner.AgentTLSConfig("host:1", true), host.ServerTLSConfig()); err != nil {
		return nil, err
	}
	update, _ := owner.BuildUpdate(getState(host))
	return host.ApplyUpdate(update)
}

func getState(host *Credential) HostState {
	return HostState{Name: host.holder.Name, Policy: host.GetPolicy()}
}

func issue(owner *Credential, name string, role Role) (*Credential, Issued) {
	return requireValues(owner.Issue(Holder{name, role}))
}

func rotate(owner *Credential) *Credential {
	return owner.BeginRotation().AdvanceRotation().AdvanceRotation()
}

func TestEachStepOfARotationTalksToThePreviousOne(t *testing.T) {
	withHost, _ := issue(NewOwner(), "lost", Host)
	legacy, revoking := newLegacy(), requireValue(withHost.Revoke("lost")).BeginNeededRotation()
	for name, test := range map[string]struct{ host, owner *Credential }{
		"rotation":   {withHost.IssueHost(SharedHostName), withHost.BeginRotation()},
		"revocation": {withHost.IssueHost(SharedHostName), revoking},
		"migration":  {legacy, legacy.BeginRotation()},
	} {
		host, owner := test.host, test.owner
		for {
			owner = requireValue(Parse(owner.Encode()))
			updated := requireValue(sendUpdate(owner, host))
			for _, pair := range [][2]*Credential{{host, updated}, {updated, host}} {
				require.NoError(t, connectPeers(pair[0], pair[1]), name)
				require.Contains(t, pair[1].ListSecrets(), pair[0].ListSecrets()[0], name)
				require.True(t, pair[1].AcceptsToken(pair[0].GetToken()), name)
				require.NoError(t, pair[1].CheckOperatorProof("text", owner.Prove("text")), name)
			}
			if host = updated; !owner.IsRotating() {
				break
			}
			owner = owner.AdvanceRotation()
		}
		require.NotContains(t, host.ListSecrets(), test.host.ListSecrets()[0], name)
		require.False(t, host.AcceptsToken(test.host.GetToken()), name)
		require.Equal(t, Holder{SharedHostName, Host}, host.GetHolder(), name)
		require.Equal(t, name == "revocation", connectPeers(test.host, host) == nil, name)
	}
}

func TestHostThatMissedRotationsIsReachedUntilTheOwnerForgets(t *testing.T) {
	legacy := newLegacy()
	migrated := rotate(legacy)
	owner := rotate(rotate(migrated))
	for _, host := range []*Credential{legacy, migrated.IssueHost(SharedHostName)} {
		require.NoError(t, connectPeers(requireValue(sendUpdate(owner, host)), owner.IssueHost(SharedHostName)))
		_, err := sendUpdate(owner.RetainAuthorities(nil), host)
		require.Error(t, err)
	}
}

func TestRevokedHostGetsNoUpdateAndIsNoPeer(t *testing.T) {
	owner, lost := issue(NewOwner(), "lost", Host)
	owner = requireValue(owner.Revoke("lost"))
	_, err := sendUpdate(owner, lost.Credential)
	require.ErrorIs(t, err, ErrRevoked)
	require.ErrorIs(t, connectPeers(lost.Credential, owner.IssueHost(SharedHostName)), ErrRevoked)
	require.ErrorIs(t, connectPeers(owner.IssueHost(SharedHostName), lost.Credential), ErrRevoked)
	_, err = owner.Revoke(OwnerName)
	require.ErrorContains(t, err, "cannot be revoked")
}

func TestOnlyOperatorsProveAndOnlyHostsArePeers(t *testing.T) {
	owner, viewer := issue(NewOwner(), "dana", Viewer)
	owner, operator := issue(owner, "omar", Operator)
	host := owner.IssueHost(SharedHostName)
	require.NoError(t, host.CheckOperatorProof("drain", operator.Credential.Prove("drain")))
	for _, proof := range []string{"", "x", host.Prove("drain"), viewer.Credential.Prove("drain"), owner.Prove("other"), NewOwner().Prove("drain")} {
		require.Error(t, host.CheckOperatorProof("drain", proof))
	}
	revoked := requireValue(owner.Revoke("omar")).IssueHost(SharedHostName)
	require.ErrorIs(t, revoked.CheckOperatorProof("drain", operator.Credential.Prove("drain")), ErrRevoked)
	for _, other := range []*Credential{owner, viewer.Credential, operator.Credential} {
		require.Error(t, connectPeers(other, host))
		require.Error(t, connectPeers(host, other))
	}
	for _, other := range []*Credential{viewer.Credential, operator.Credential} {
		require.Equal(t, [][]byte{nil}, other.ListSecrets())
		require.Nil(t, other.policy.getActive().APIAuthority.Key)
	}
	require.False(t, host.IsOwner() || operator.Credential.IsOwner())
	require.Equal(t, `the operator credential "owner"`, fmt.Sprint(owner))
}

func TestHostRefusesAnUpdateThatIsForeignOrUndoesAChange(t *testing.T) {
	first, _ := issue(NewOwner(), "dana", Viewer)
	revoked := requireValue(first.Revoke("dana"))
	host := revoked.IssueHost(SharedHostName)
	rival, _ := issue(first, "shop", Client)
	laterRival, _ := issue(rival, "bank", Client)
	for _, other := range []*Credential{first, rival, laterRival} {
		_, err := sendUpdate(other, host)
		require.ErrorIs(t, err, ErrOutdated)
		merged := requireValue(sendUpdate(requireValue(other.MergePolicies([]HostState{getState(host)}, false)), host))
		require.True(t, merged.isRevoked["dana"])
		require.Len(t, merged.policy.Grants, len(other.policy.Grants))
	}

	other := NewOwner()
	foreign := other.change(other.contents.Authorities, func(next *policy) { next.Lineage, next.Version = host.policy.Lineage, 100 })
	update, _ := foreign.BuildUpdate(getState(host))
	_, err := host.ApplyUpdate(update)
	require.ErrorContains(t, err, "not signed")
	require.Equal(t, revoked.Encode(), requireValue(revoked.MergePolicies([]HostState{getState(foreign)}, false)).Encode())
}

func TestAnotherDirectorysRotationIsAbandonedOnlyOnRequest(t *testing.T) {
	owner := NewOwner()
	host := requireValue(sendUpdate(owner.BeginRotation(), owner.IssueHost(SharedHostName)))
	_, err := owner.MergePolicies([]HostState{getState(host)}, false)
	require.ErrorIs(t, err, ErrForeignRotation)
	require.False(t, requireValue(sendUpdate(requireValue(owner.MergePolicies([]HostState{getState(host)}, true)), host)).IsRotating())
}

func TestClientKeepsItsTokenAndCAOverRotations(t *testing.T) {
	first, shop := issue(NewOwner(), "shop", Client)
	first, viewer := issue(first, "dana", Viewer)
	connectAPI := func(client, server *Credential, name string) error {
		config := client.APIClientTLSConfig()
		config.ServerName = name
		certificate := requireValue(server.IssueAPICertificate([]string{"192.0.2.1", "a.example"}))
		return runHandshake(config, &tls.Config{Certificates: []tls.Certificate{*certificate}, SessionTicketsDisabled: true})
	}
	owner := first
	for range maxAPIChainLength {
		owner = rotate(owner)
		require.NoError(t, errors.Join(connectAPI(first, owner, "192.0.2.1"), connectAPI(owner, owner, "a.example")))
	}
	require.Error(t, connectAPI(owner, first, "192.0.2.1"))
	require.Error(t, connectAPI(owner, owner, "b.example"))
	require.True(t, owner.AcceptsToken(shop.Token) && first.AcceptsToken(viewer.Credential.GetToken()))
	require.False(t, owner.AcceptsToken(viewer.Token) || owner.AcceptsToken("") || requireValue(owner.Revoke("shop")).AcceptsToken(shop.Token))
}

func TestSourceTakesTheNewerFileAndKeepsTheLastUsableOne(t *testing.T) {
	directory := t.TempDir()
	path, updatePath := filepath.Join(directory, "installed"), filepath.Join(directory, "update")
	source := NewSource(path, updatePath)
	writeAndRead := func(path string, own *Credential) (*Credential, error) {
		require.NoError(t, own.Write(vfs.OS{}, path))
		return source.ReadLatest()
	}
	first := NewOwner()
	_, err := writeAndRead(path, first)
	require.ErrorContains(t, err, "expected a credential with the role host")
	require.EqualValues(t, 1, requireValue(writeAndRead(path, first.IssueHost(SharedHostName))).GetVersion())
	second, own := issue(first, "own", Host)
	third, _ := issue(second, "shop", Client)
	require.EqualValues(t, 3, requireValue(writeAndRead(updatePath, third.IssueHost(SharedHostName))).GetVersion())
	latest := requireValue(writeAndRead(path, own.Credential))
	require.True(t, latest.HasSamePolicy(third) && latest.GetHolder().Name == "own")

	for _, damage := range []func() error{
		func() error { return os.WriteFile(updatePath, latest.Encode()[:900], 0o600) },
		func() error { return os.Remove(updatePath) },
		func() error { return NewOwner().IssueHost(SharedHostName).Write(vfs.OS{}, path) },
	} {
		require.NoError(t, damage())
		kept, err := source.ReadLatest()
		require.ErrorContains(t, err, directory)
		require.Same(t, latest, kept)
	}
}

func TestFileMustBePrivateAndWhole(t *testing.T) {
	path, own := filepath.Join(t.TempDir(), "credential.pem"), NewOwner()
	require.NoError(t, own.Write(vfs.OS{}, path))
	require.Equal(t, os.FileMode(0o600), requireValue(os.Stat(path)).Mode().Perm())
	require.Equal(t, own.Encode(), requireValue(Read(path)).Encode())
	for _, mode := range []os.FileMode{0o644, 0o640, 0o602} {
		require.NoError(t, os.Chmod(path, mode))
		_, err := Read(path)
		require.ErrorContains(t, err, "chmod 600 "+path)
	}
	require.NoError(t, errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, own.Encode()[:900], 0o600)))
	_, err := Read(path)
	require.ErrorContains(t, err, path)
}

func FuzzParse(f *testing.F) {
	f.Add(NewOwner().Encode())
	f.Add(newLegacy().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := Parse(data); err == nil && parsed.holder.HasRole(Host) {
			require.False(t, slices.ContainsFunc(parsed.ListSecrets(), func(secret []byte) bool { return len(secret) != secretSize }))
		}
	})
}

// BenchmarkPeerHandshake times both ends. "shared" has the certificate and the checks of releases 1 to 3.
func BenchmarkPeerHandshake(b *testing.B) {
	for _, name := range []string{"shared", "roles", "rotating"} {
		own := map[string]*Credential{"shared": newLegacy(), "roles": NewOwner().IssueHost(SharedHostName), "rotating": NewOwner().BeginRotation().IssueHost(SharedHostName)}[name]
		clientConfig, serverConfig := own.ClientTLSConfig(), own.ServerTLSConfig()
		if serverConfig.VerifyConnection = own.CheckHost; name == "shared" {
			clientConfig.VerifyConnection, serverConfig.VerifyConnection = nil, nil
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, runHandshake(clientConfig, serverConfig))
			}
		})
	}
}
