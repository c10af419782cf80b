package signature

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"rowena.example/snownet/internal/chain"
)

// coefficientSize gives an invalid batch a chance of 2^-128 to pass.
const coefficientSize = 16

var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// portableVerifier uses curve25519-voi, whose batch of one is slower than its single check.
type portableVerifier struct {
	genesisHash chain.Hash
	accounts    chain.Accounts
}

func (v portableVerifier) verifyAll(transfers []chain.Transfer) bool {
	if len(transfers) == 1 {
		return ed25519.VerifyWithOptions(v.getArguments(&transfers[0]))
	}
	return len(transfers) == 0 || v.verifyEquation(transfers)
}

func (v portableVerifier) findInvalid(transfers []chain.Transfer) (invalid []int) {
	if v.verifyAll(transfers) {
		return nil
	}
	for index := range transfers {
		if len(transfers) == 1 || !v.verifyAll(transfers[index:index+1]) {
			invalid = append(invalid, index)
		}
	}
	return invalid
}

// verifyEquation reports whether sum(z*R) + sum(z*k*A) - sum(z*s)*B has small order, for random
// coefficients z. Unlike the library's BatchVerifier, it has one term for each distinct sender.
func (v portableVerifier) verifyEquation(transfers []chain.Transfer) bool {
	randomBytes := make([]byte, coefficientSize*len(transfers))
	_, _ = rand.Read(randomBytes) // It never fails.
	var equation termList
	baseSum, keySums := scalar.New(), make(map[signer]*scalar.Scalar, len(transfers))
	for index := range transfers {
		key, message, signature, _ := v.getArguments(&transfers[index])
		encodedR, encodedS := signature[:curve.CompressedPointSize], signature[curve.CompressedPointSize:]
		sender := signer{transfers[index].From, transfers[index].SenderKey}
		if keySums[sender] == nil {
			keySums[sender] = equation.addTerm(key)
		}
		var s, k scalar.Scalar
		z, keySum := equation.addTerm(encodedR), keySums[sender]
		if _, err := s.SetCanonicalBytes(encodedS); err != nil || z == nil || keySum == nil {
			return false
		}
		var coefficient [scalar.ScalarSize]byte
		copy(coefficient[:coefficientSize], randomBytes[index*coefficientSize:])
		challenge := sha512.Sum512(slices.Concat(encodedR, key, message))
		// Both setters fail only for another length.
		_, _ = z.SetBits(coefficient[:])
		_, _ = k.SetBytesModOrderWide(challenge[:])
		keySum.Add(keySum, k.Mul(&k, z))
		baseSum.Add(baseSum, s.Mul(&s, z))
	}
	scalars, points := append(equation.scalars, baseSum.Neg(baseSum)), append(equation.points, curve.ED25519_BASEPOINT_POINT)
	return curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points).IsSmallOrder()
}

// signer identifies one key of one account.
type signer struct {
	account uint32
	key     chain.PublicKey
}

// termList holds the terms of a multiscalar multiplication.
type termList struct {
	scalars []*scalar.Scalar
	points  []*curve.EdwardsPoint
}

// addTerm adds a point and returns its scalar, which is 0. It returns nil if encoding is off the curve.
func (t *termList) addTerm(encoding []byte) *scalar.Scalar {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(encoding))
	if err != nil {
		return nil
	}
	t.scalars, t.points = append(t.scalars, scalar.New()), append(t.points, point)
	return t.scalars[len(t.scalars)-1]
}

func (v portableVerifier) getArguments(transfer *chain.Transfer) (key ed25519.PublicKey, message, signature []byte, options *ed25519.Options) {
	signedBytes, senderKey := transfer.SignedBytes(v.genesisHash), transfer.GetSenderKey(v.accounts)
	return senderKey[:], signedBytes[:], transfer.Signature[:], zip215
}
