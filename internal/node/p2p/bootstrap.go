package p2p

import (
	"net/netip"
	"slices"
)

// ListSilentBootstrapAddresses returns the resolved bootstrap addresses that neither this node nor one of ListPeers publishes.
func (n *Network) ListSilentBootstrapAddresses() []netip.AddrPort {
	n.gossipMutex.Lock()
	addresses := slices.Clone(n.gossip.bootstrapAddresses)
	n.gossipMutex.Unlock()
	peers := append(n.ListPeers(), n.GetSelf())
	return slices.DeleteFunc(addresses, func(address netip.AddrPort) bool {
		text := address.String()
		return slices.ContainsFunc(peers, func(peer Peer) bool { return peer.Address == text })
	})
}
