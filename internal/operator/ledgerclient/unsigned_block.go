package ledgerclient

import (
	"cmp"
	"errors"
	"fmt"

	"rowena.example/snownet/client"
	"rowena.example/snownet/internal/chain"
)

// maxProposerPosition exceeds the size of any roster, and so any chain.Header.Position.
const maxProposerPosition = 1 << 16

// findSignature returns the signature of the transfer at transferIndex. A node of
// release 1 omits the signatures, but the block's ID covers them. The candidates are then
// ownSignature and the deterministic Ed25519 signature. It fails if neither yields the ID, which
// also happens if the block has a roster change or another randomized signature.
func (c *Client) findSignature(block client.Block, transferIndex int, ownSignature client.Signature) (client.Signature, error) {
	if signature := block.Transfers[transferIndex].Signature; signature != nil {
		return *signature, nil
	}
	signer, signerErr := c.NewSigner()
	header, id, headerErr := parseRules1Header(block.BlockHeader)
	if err := errors.Join(signerErr, headerErr); err != nil {
		return client.Signature{}, err
	}
	transfers := make([]chain.Transfer, len(block.Transfers))
	for index, transfer := range block.Transfers {
		transfers[index] = signer.Sign(chain.Payment(transfer.Payment))
	}
	for _, candidate := range []client.Signature{ownSignature, transfers[transferIndex].Signature} {
		transfers[transferIndex].Signature = candidate
		header.BodyHash = chain.NewBlock(header, nil, transfers).BodyHash
		for header.Position = range uint32(maxProposerPosition) {
			if chain.ComputeHash(header.AppendEncoded(nil)) == id {
				return candidate, nil
			}
		}
	}
	return client.Signature{}, fmt.Errorf("the node runs release 1, which omits the signatures of block %d; upgrade the nodes, or choose nonces with --nonce", block.Height)
}

// parseRules1Header leaves Position and BodyHash zero, since the API omits them.
func parseRules1Header(listed client.BlockHeader) (header chain.Header, id chain.Hash, err error) {
	header = chain.Header{Rules: chain.Rules1, Height: listed.Height, Epoch: listed.Epoch}
	err = errors.Join(
		id.UnmarshalText([]byte(listed.ID)),
		header.Proposer.UnmarshalText([]byte(listed.Proposer)),
		header.Parent.UnmarshalText([]byte(listed.ParentID)),
		header.Digest.UnmarshalText([]byte(listed.Digest)),
		header.SnapshotHash.UnmarshalText([]byte(cmp.Or(listed.SnapshotHash, chain.Hash{}.String()))),
	)
	return header, id, err
}
