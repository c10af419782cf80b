package p2p

import (
	"net/netip"
	"slices"
)

// ListSilentBootstrapAddresses returns the resolved bootstrap addresses that neither this node nor one of ListPeers publishes.
func (n *Network) ListSilentBootstrapAddresses() []netip.AddrPort {
	addresses := n.listBootstrapAddresses()
	peers := append(n.ListPeers(), n.GetSelf())
	return slices.DeleteFunc(addresses, func(address netip.AddrPort) bool {
		text := address.String()
		return slices.ContainsFunc(peers, func(peer Peer) bool { return peer.Address == text })
	})
}

// ListBootstrapPeers returns those of ListPeers that publish a bootstrap address. isComplete says that
// every bootstrap address is resolved, and belongs to one of them or to this node.
func (n *Network) ListBootstrapPeers() (peers []Peer, isComplete bool) {
	addresses := n.listBootstrapAddresses()
	isComplete = len(addresses) == len(n.config.BootstrapAddresses) && len(n.ListSilentBootstrapAddresses()) == 0
	return slices.DeleteFunc(n.ListPeers(), func(peer Peer) bool {
		return !slices.ContainsFunc(addresses, func(address netip.AddrPort) bool { return address.String() == peer.Address })
	}), isComplete
}

func (n *Network) listBootstrapAddresses() []netip.AddrPort {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	return slices.Clone(n.gossip.bootstrapAddresses)
}
