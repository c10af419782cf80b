package p2p

import (
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"rowena.example/snownet/internal/platform/clock"
	"rowena.example/snownet/internal/platform/credential"
)

// revocationPeriod is the time over which a node closes the streams that a new credential refuses. A rotation
// ends every stream of the network, and their handshakes must not all fall into one block.
const revocationPeriod = 4 * time.Second

// authenticator holds what a Network derives from one credential.
type authenticator struct {
	credential           *credential.Credential
	serverTLS, clientTLS *tls.Config
}

func newAuthenticator(own *credential.Credential) *authenticator {
	created := &authenticator{own, own.ServerTLSConfig(), own.ClientTLSConfig()}
	created.serverTLS.VerifyConnection = own.CheckHost
	return created
}

// SetCredential replaces Config.Credential. Datagrams and new streams use it at once, and the streams
// of peers that it refuses end within revocationPeriod.
func (n *Network) SetCredential(own *credential.Credential) {
	if n.GetCredential() != own {
		n.authenticator.Store(newAuthenticator(own))
		n.startTask(n.closeRefusedStreams)
	}
}

// GetCredential returns the credential in use.
func (n *Network) GetCredential() *credential.Credential { return n.authenticator.Load().credential }

func (n *Network) closeRefusedStreams() {
	own := n.GetCredential()
	n.streams.mutex.Lock()
	streams := n.streams.listLocked()
	n.streams.mutex.Unlock()
	refused := slices.DeleteFunc(streams, func(s *stream) bool { return own.CheckHost(s.tls.ConnectionState()) == nil })
	for _, s := range refused {
		if !clock.Sleep(n.ctx, revocationPeriod/time.Duration(len(refused))) {
			return
		}
		n.streams.closeStream(s)
	}
}

// refreshCodec returns codec, or a new one if the credential has changed.
func (n *Network) refreshCodec(codec *packetCodec) *packetCodec {
	if own := n.GetCredential(); codec == nil || codec.credential != own {
		return newPacketCodec(own, n.config.GenesisHash)
	}
	return codec
}

// requireValue returns value, and panics on an error that only a bug in this package can cause.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("p2p: %v", err))
	}
	return value
}
