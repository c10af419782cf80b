package p2p

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// probeVersion is the version of a probe's hello. It is the only one that a peer of every version answers.
	probeVersion = 1
	probeTimeout = 2 * time.Second
	// findingExpiry outlasts the interval between two probes.
	findingExpiry = 10 * time.Second
)

// finding is a message for the operator that expires unless it is repeated.
type finding struct{ latest atomic.Pointer[timedText] }

type timedText struct {
	text    string
	foundAt time.Duration
}

func (f *finding) setText(now time.Duration, text string) { f.latest.Store(&timedText{text, now}) }

func (f *finding) getText(now time.Duration) string {
	if latest := f.latest.Load(); latest != nil && now-latest.foundAt < findingExpiry {
		return latest.text
	}
	return ""
}

// GetVersionConflict names a peer of this network with another ProtocolVersion, or returns "".
func (n *Network) GetVersionConflict() string { return n.versionConflict.getText(n.getTime()) }

// GetIsolationCause says why the node hears from no peer. It returns "" if the node hears from one, or
// if the cause is unknown.
func (n *Network) GetIsolationCause() string {
	if !n.isIsolated() {
		return ""
	}
	return n.isolationCause.getText(n.getTime())
}

// GetIPVersionConflict names a bootstrap address that this node cannot reach with its IP version, or returns "".
func (n *Network) GetIPVersionConflict() string { return n.ipVersionConflict.getText(n.getTime()) }

// describeIPVersionConflict returns "" if all addresses have this node's IP version.
func (n *Network) describeIPVersionConflict(addresses ...netip.AddrPort) string {
	self := netip.MustParseAddrPort(n.GetSelf().Address)
	for _, address := range addresses {
		if address.Addr().Is4() != self.Addr().Is4() {
			return fmt.Sprintf("the peer address %s and this node's address %s are of different IP versions", address, self)
		}
	}
	return ""
}

// suspectVersionConflict takes the source of a datagram of another version, which cannot be
// authenticated. If that is a known peer's address, a stream confirms it, at most once in probeTimeout.
func (n *Network) suspectVersionConflict(address netip.AddrPort) {
	if n.getTime() < n.nextVersionProbeAt {
		return
	}
	n.nextVersionProbeAt = n.getTime() + probeTimeout
	n.gossipMutex.Lock()
	isKnown := slices.ContainsFunc(n.gossip.book.entries, func(known *entry) bool { return known.route.address == address })
	n.gossipMutex.Unlock()
	if isKnown {
		n.startTask(func() { n.confirmVersionConflict(address) })
	}
}

func (n *Network) confirmVersionConflict(address netip.AddrPort) {
	if answer, _, err := n.probeAddress(address); err == nil && answer.genesisHash == n.config.GenesisHash && answer.version != ProtocolVersion {
		n.reportVersionConflict(address, answer.version)
	}
}

func (n *Network) reportVersionConflict(address netip.AddrPort, version uint8) {
	text := fmt.Sprintf("the peer at %s has protocol version %d and this node has version %d, which cannot run together: "+
		"run 'snownet down', then 'snownet up --to-release' with one release", address, version, ProtocolVersion)
	if n.GetVersionConflict() == "" {
		n.config.Logger.Warn(text)
	}
	n.versionConflict.setText(n.getTime(), text)
}

// diagnoseSilence probes one of addresses, from which no datagram has come. Datagrams that a peer
// cannot authenticate get no answer, but a stream shows the cause.
func (n *Network) diagnoseSilence(addresses []netip.AddrPort) {
	if len(addresses) == 0 || n.inboundLink.Load() != nil || n.outboundLink.Load() != nil {
		return
	}
	address := addresses[rand.IntN(len(addresses))]
	self := netip.MustParseAddrPort(n.GetSelf().Address)
	answer, side, err := n.probeAddress(address)
	_, isOtherCredential := errors.AsType[*tls.CertificateVerificationError](err)
	cause := n.describeIPVersionConflict(address)
	switch {
	case cause != "":
	case isOtherCredential:
		cause = fmt.Sprintf("the peer at %s has another credential", address)
	case err != nil:
		cause = fmt.Sprintf("no peer answers, such as %s: %v", address, err)
	case answer.genesisHash != n.config.GenesisHash:
		cause = fmt.Sprintf("the peer at %s has genesis %.16s, and this node has %.16s", address, answer.genesisHash, n.config.GenesisHash)
	case answer.version != ProtocolVersion:
		n.reportVersionConflict(address, answer.version)
	case side != n.side.Load() || answer.sender.ID == n.id:
	case self.Addr().IsLoopback() && !address.Addr().IsLoopback():
		cause = fmt.Sprintf("this node publishes the loopback address %s, which the peer at %s cannot reach: set the host to advertise", self, address)
	default:
		cause = fmt.Sprintf("the peer at %s answers over TCP but not over UDP: firewalls must pass both, and peers must reach this node at %s", address, self)
	}
	n.reportIsolationCause(cause)
}

// reportIsolationCause also logs cause, once for each isolation: a node that was started by hand is in
// no status report until it has joined.
func (n *Network) reportIsolationCause(cause string) {
	if cause != "" && n.isIsolated() && n.isolationCause.getText(n.getTime()) == "" {
		n.config.Logger.Warn("this node hears from no peer", "cause", cause)
	}
	n.isolationCause.setText(n.getTime(), cause)
}

// probeAddress returns the hello and the partition side of the node at address. That node refuses the
// stream, since it is for no validator.
func (n *Network) probeAddress(address netip.AddrPort) (answer *hello, side uint64, err error) {
	ctx, cancel := n.config.withProbeTimeout(n.ctx, probeTimeout)
	defer cancel()
	connection, err := n.config.Transport.DialStream(ctx, address)
	if err != nil {
		return nil, 0, err
	}
	s := n.newStream(connection, tls.Client, n.authenticator.Load().clientTLS)
	defer s.close()
	defer context.AfterFunc(ctx, s.close)()
	probe := hello{version: probeVersion, genesisHash: n.config.GenesisHash, purpose: purposeCall, sender: *n.getOwnRecord()}
	var first frame
	if err = s.tls.HandshakeContext(ctx); err == nil {
		err = n.writeToStream(s, probeTimeout, probe.encode())
	}
	if err == nil {
		first, err = readFrame(s.tls, maxHelloSize)
	}
	if err != nil {
		return nil, 0, cmp.Or(ctx.Err(), err)
	}
	answer, err = parseHello(first.body)
	return answer, first.side, err
}
