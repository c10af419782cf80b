// Package signaturetest builds Ed25519 signatures on which verification rules disagree, for the
// tests of every verifier.
package signaturetest

import (
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Case is a signature and its result under ZIP-215.
type Case struct {
	Name      string
	PublicKey [32]byte
	Signature [64]byte
	IsValid   bool
}

// GetFieldOrder returns p = 2^255-19.
func GetFieldOrder() *big.Int {
	return new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
}

// GetGroupOrder returns L, the order of the base point.
func GetGroupOrder() *big.Int {
	order, _ := new(big.Int).SetString("27742317777372353535851937790883648493", 10)
	return order.SetBit(order, 252, 1)
}

// EncodeInteger returns value as 32 little-endian bytes.
func EncodeInteger(value *big.Int) (encoding [32]byte) {
	slices.Reverse(value.FillBytes(encoding[:]))
	return encoding
}

// DecodeInteger reads little-endian bytes.
func DecodeInteger(encoding []byte) *big.Int {
	bigEndian := slices.Clone(encoding)
	slices.Reverse(bigEndian)
	return new(big.Int).SetBytes(bigEndian)
}

func encodePoint(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

// listSmallOrderEncodings returns all 14 encodings of the 8 points of small order: the canonical
// ones, those with y+p in place of y, and those with the sign bit set although x = 0.
func listSmallOrderEncodings() (encodings [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		canonical := encodePoint(point)
		y := DecodeInteger(canonical[:])
		for y.SetBit(y, 255, 0); y.BitLen() <= 255; y.Add(y, GetFieldOrder()) {
			for signBit := range uint(2) {
				if encoding := EncodeInteger(new(big.Int).SetBit(y, 255, signBit)); !slices.Contains(encodings, encoding) {
					encodings = append(encodings, encoding)
				}
			}
		}
	}
	return encodings
}

// secretPoint is an encoding that stands for secret*B, apart from a component of small order.
type secretPoint struct {
	secret   uint64
	encoding [32]byte
}

func newSecretPoint(secret uint64, torsion *curve.EdwardsPoint) secretPoint {
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, scalar.NewFromUint64(secret))
	return secretPoint{secret, encodePoint(point.Add(point, torsion))}
}

// buildCase signs message with s = r + k*a + addend, where only the first two terms are reduced.
func buildCase(name string, key, r secretPoint, message []byte, addend *big.Int, isValid bool) Case {
	digest := sha512.Sum512(slices.Concat(r.encoding[:], key.encoding[:], message))
	s := DecodeInteger(digest[:])
	s.Mul(s, new(big.Int).SetUint64(key.secret)).Add(s, new(big.Int).SetUint64(r.secret)).Mod(s, GetGroupOrder())
	encodedS := EncodeInteger(s.Add(s, addend))
	return Case{
		Name:      fmt.Sprintf("%s: A=%x R=%x", name, key.encoding, r.encoding),
		PublicKey: key.encoding, Signature: [64]byte(slices.Concat(r.encoding[:], encodedS[:])), IsValid: isValid,
	}
}

// ListCases returns signatures of message with every pair of small-order and mixed-order points as
// A and R, which include the 196 pairs of ZIP-215; with s+1, s+L and s+2^255 in place of s; and with
// points that are not on the curve.
func ListCases(message []byte) (cases []Case) {
	var points []secretPoint
	for _, encoding := range listSmallOrderEncodings() {
		points = append(points, secretPoint{0, encoding})
	}
	for index, torsion := range curve.EIGHT_TORSION {
		points = append(points, newSecretPoint(uint64(1000+index), torsion))
	}
	offCurve, zero := secretPoint{0, [32]byte{2}}, new(big.Int) // no x exists for y = 2
	for _, point := range points {
		for _, r := range points {
			cases = append(cases, buildCase("correct s", point, r, message, zero, true))
		}
		cases = append(cases,
			buildCase("s+1", point, point, message, big.NewInt(1), false),
			buildCase("s+L", point, point, message, GetGroupOrder(), false),
			buildCase("s+2^255", point, point, message, new(big.Int).Lsh(big.NewInt(1), 255), false),
			buildCase("R off the curve", point, offCurve, message, zero, false),
			buildCase("A off the curve", offCurve, point, message, zero, false))
	}
	return cases
}
