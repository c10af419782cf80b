package signature

import (
	"errors"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// CheckPublicKey fails unless an Ed25519 private key can have encoded as its public key. Nobody could spend from an
// account with a key off the curve, and anybody could with one of small order.
func CheckPublicKey(encoded [32]byte) error {
	compressed := curve.CompressedEdwardsY(encoded)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	switch {
	case err != nil:
		return errors.New("it is not a point of the Ed25519 curve")
	case point.IsSmallOrder() || !point.IsTorsionFree() || !compressed.IsCanonicalVartime():
		return errors.New("no Ed25519 private key has this public key")
	}
	return nil
}
