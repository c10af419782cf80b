package vector

// pointVector is eight curve points in extended coordinates (X/Z, Y/Z, with T = XY/Z) and loose limbs.
type pointVector struct{ x, y, z, t fieldVector }

// packedPoint is one lane of a pointVector, indexed by limb and then by coordinate.
type packedPoint [limbCount][4]uint64

// pointEncoding is a compressed point: y in the low 255 bits, and the parity of x in the top bit.
type pointEncoding = [32]byte

const cofactorBits = 3

var (
	identityVector = pointVector{y: fieldOne, z: fieldOne}
	packedIdentity = packedPoint{{0, 1, 1, 0}}

	// negatedBasePoint encodes -B, whose y is 4/5 and whose x is odd.
	negatedBasePoint = pointEncoding{
		0x58, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66,
		0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0x66, 0xe6,
	}
)

// locateLanes returns the address of each element of row.
func locateLanes(row *[laneCount]packedPoint) (pointers [laneCount]*packedPoint) {
	for lane := range row {
		pointers[lane] = &row[lane]
	}
	return pointers
}

// storeLanes packs lane i of p into row[i].
func (p *pointVector) storeLanes(row *[laneCount]packedPoint) {
	pointers := locateLanes(row)
	packPoints(&pointers, p)
}

// addPacked adds sources[i] to lane i of p.
func (p *pointVector) addPacked(sources *[laneCount]*packedPoint) {
	var addend pointVector
	unpackPoints(&addend, sources)
	addPoints(p, p, &addend)
}

// foldLanes sets lane 0 to the sum of all lanes, with lane i multiplied by 2^(i*weightBits).
func (p *pointVector) foldLanes(weightBits int) {
	var row [laneCount]packedPoint
	for distance := laneCount / 2; distance > 0; distance /= 2 {
		upper := *p
		if weightBits > 0 {
			doublePoints(&upper, distance*weightBits)
		}
		upper.storeLanes(&row)
		sources := locateLanes(&row)
		copy(sources[:], sources[distance:])
		p.addPacked(&sources)
	}
}

// storeAddends packs points with tight limbs and Z = 1 in the form that accumulateBuckets adds:
// Y+X, Y-X, 2dT and -2dT.
func (p *pointVector) storeAddends(row *[laneCount]packedPoint) {
	var addends pointVector
	addFields(&addends.x, &p.y, &p.x)
	subtractFields(&addends.y, &p.y, &p.x)
	multiplyFields(&addends.z, &p.t, &twiceCurveD)
	subtractFields(&addends.t, &fieldZero, &addends.z)
	addends.storeLanes(row)
}

// findSmallOrderLanes multiplies p by the cofactor and returns the lanes that are then the identity,
// which is the only point of the prime-order subgroup with x = 0. No point has Z = 0; that test
// makes a vector of zeros fail, should a defect ever produce one.
func (p *pointVector) findSmallOrderLanes() laneMask {
	doublePoints(p, cofactorBits)
	return findZeroLanes(&p.x) &^ findZeroLanes(&p.z)
}
