package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
)

const (
	coordinateCount = 4
	pointSize       = coordinateCount * elementSize
	// A packed point holds the four coordinates' first limbs, then their second limbs, and so on.
	packedLimbSize = coordinateCount * wordSize
	packedSize     = limbCount * packedLimbSize
)

// point is the address of one point for each lane, in extended coordinates, with loose limbs.
type point struct{ x, y, z, t operand.Mem }

// factors is the address of the tight values E, F, G and H of RFC 8032, section 5.1.4. Both addition
// and doubling end by multiplying them in pairs.
type factors struct{ e, f, g, h operand.Mem }

func locatePoint(base operand.Mem) point {
	return point{base, base.Offset(elementSize), base.Offset(2 * elementSize), base.Offset(3 * elementSize)}
}

func locateFactors(base operand.Mem) factors {
	slots := locatePoint(base)
	return factors{slots.x, slots.y, slots.z, slots.t}
}

func (p point) locateLimb(limb int) [coordinateCount]operand.Mem {
	offset := limb * vectorSize
	return [...]operand.Mem{p.x.Offset(offset), p.y.Offset(offset), p.z.Offset(offset), p.t.Offset(offset)}
}

func (f field) loadTight(source operand.Mem) element { return f.carryLimbs(loadElement(source)) }

func (f field) storeProduct(destination, a, b operand.Mem) {
	storeElement(destination, f.multiplyElements(loadElement(a), loadElement(b)))
}

// storeSumAndDifference stores a+b and a-b with tight limbs.
func (f field) storeSumAndDifference(sum, difference operand.Mem, a, b element) {
	storeElement(sum, f.carryLimbs(addElements(a, b)))
	storeElement(difference, f.carryLimbs(subtractElements(a, b)))
}

// storeXYZ multiplies the factors into every coordinate but T, which doubling does not read.
func (f field) storeXYZ(out point, in factors) {
	f.storeProduct(out.x, in.e, in.f)
	f.storeProduct(out.y, in.g, in.h)
	f.storeProduct(out.z, in.f, in.g)
}

// addend loads the second operand of an addition in the form that the formula multiplies by.
type addend struct {
	loadDifference, loadSum, loadScaledT func() element // tight Y-X, Y+X and 2dT
	multiplyZ                            func() element // the loose product of both operands' Z
}

// addPoint stores p+q in out, which may be p. The formula is complete: it holds for equal points,
// for the identity and for points of small order.
func (f field) addPoint(out, p point, q addend, scratch factors) {
	f.storeSumAndDifference(scratch.h, scratch.e, loadElement(p.y), loadElement(p.x))
	c := retainElement(f.multiplyElements(q.loadScaledT(), f.loadTight(p.t)))
	halfD := q.multiplyZ()
	f.storeSumAndDifference(scratch.g, scratch.f, addElements(halfD, halfD), c)
	a := retainElement(f.multiplyElements(loadElement(scratch.e), q.loadDifference()))
	b := f.multiplyElements(loadElement(scratch.h), q.loadSum())
	f.storeSumAndDifference(scratch.h, scratch.e, b, a)
	f.storeProduct(out.z, scratch.f, scratch.g)
	f.storeProduct(out.x, scratch.e, scratch.f)
	f.storeProduct(out.y, scratch.g, scratch.h)
	f.storeProduct(out.t, scratch.e, scratch.h)
}

func emitAddPoints() {
	f, p, q := newField(), locatePoint(loadLanes("p")), locatePoint(loadLanes("q"))
	twiceD := locateGlobal("twiceCurveD")
	f.addPoint(locatePoint(loadLanes("out")), p, addend{
		loadDifference: func() element { return f.carryLimbs(subtractElements(loadElement(q.y), loadElement(q.x))) },
		loadSum:        func() element { return f.carryLimbs(addElements(loadElement(q.y), loadElement(q.x))) },
		loadScaledT:    func() element { return f.carryLimbs(f.multiplyElements(f.loadTight(q.t), loadElement(twiceD))) },
		multiplyZ:      func() element { return f.multiplyElements(f.loadTight(p.z), f.loadTight(q.z)) },
	}, locateFactors(allocateScratch(pointSize)))
}

func emitDoublePoints() {
	f, p, scratch := newField(), locatePoint(loadLanes("p")), locateFactors(allocateScratch(pointSize))
	emitLoop("nextDoubling", loadInteger("count"), func() {
		a, b := retainElement(f.squareElement(f.loadTight(p.x))), f.squareElement(f.loadTight(p.y))
		f.storeSumAndDifference(scratch.h, scratch.g, a, b)
		squaredSum := f.squareElement(f.carryLimbs(addElements(loadElement(p.x), loadElement(p.y))))
		storeElement(scratch.e, f.carryLimbs(subtractElements(loadElement(scratch.h), squaredSum)))
		halfC := f.squareElement(f.loadTight(p.z))
		storeElement(scratch.f, f.carryLimbs(addElements(addElements(halfC, halfC), loadElement(scratch.g))))
		f.storeXYZ(p, scratch)
	})
	f.storeProduct(p.t, scratch.e, scratch.h)
}

// laneAddresses holds the address of one packed point for each lane of a register.
type laneAddresses []operand.Mem

func loadLaneAddresses(pointers operand.Mem) laneAddresses {
	addresses := make(laneAddresses, target.getLaneCount())
	for lane := range addresses {
		addresses[lane].Base = asm.GP64()
		asm.MOVQ(pointers.Offset(lane*wordSize), addresses[lane].Base)
	}
	return addresses
}

func (a laneAddresses) locateLimb(limb int) (lanes []operand.Mem) {
	for _, address := range a {
		lanes = append(lanes, address.Offset(limb*packedLimbSize))
	}
	return lanes
}

// interleaveInstructions pair the even words, and the odd words, of two registers.
var interleaveInstructions = [...]func(...operand.Op){asm.VPUNPCKLQDQ, asm.VPUNPCKHQDQ}

// unpackPoints transposes packed points into out. This is several times faster than the gather
// instructions, which AMD processors run in microcode.
func unpackPoints(out point, addresses laneAddresses) {
	for limb := range limbCount {
		target.unpackLimb(out.locateLimb(limb), addresses.locateLimb(limb))
	}
}

// packPoints reverses unpackPoints.
func packPoints(addresses laneAddresses, in point) {
	for limb := range limbCount {
		target.packLimb(addresses.locateLimb(limb), in.locateLimb(limb))
	}
}

func definePointKernels() {
	defineKernel("addPoints", "func(out, p, q *byte)", emitAddPoints)
	defineKernel("doublePoints", "func(p *byte, count int)", emitDoublePoints)
	defineKernel("unpackPoints", "func(out, sources *byte)", func() {
		unpackPoints(locatePoint(loadLanes("out")), loadLaneAddresses(loadLanes("sources")))
	})
	defineKernel("packPoints", "func(destinations, p *byte)", func() {
		packPoints(loadLaneAddresses(loadLanes("destinations")), locatePoint(loadLanes("p")))
	})
}
