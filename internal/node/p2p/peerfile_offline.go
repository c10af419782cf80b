package p2p

import (
	"os"

	"rowena.example/snownet/internal/chain"
)

// ReadPeerFile returns the peers that a node of the network with genesisHash has cached at path.
func ReadPeerFile(path string, genesisHash chain.Hash) (peers []Peer, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	records, err := parsePeerFile(data, genesisHash)
	for _, cached := range records {
		peers = append(peers, cached.Peer)
	}
	return peers, err
}
