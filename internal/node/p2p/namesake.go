package p2p

// TakeNamesake returns the latest record that has this node's name but another address, and forgets
// it. It comes from an earlier process of the node or, if it keeps returning, from a second one.
func (n *Network) TakeNamesake() (namesake Peer, found bool) {
	n.gossipMutex.Lock()
	defer n.gossipMutex.Unlock()
	namesake, n.gossip.book.namesake = n.gossip.book.namesake, Peer{}
	return namesake, namesake.Name != ""
}
