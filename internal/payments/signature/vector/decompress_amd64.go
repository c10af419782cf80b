package vector

// decompressionWidth is the most points that one call of decompressPoints decodes.
const decompressionWidth = maxChainCount * laneCount

// decompressPoints decodes encodings into consecutive lanes of 1 to maxChainCount vectors, with tight
// limbs and Z = 1. It returns the lanes that are on the curve; lanes without an encoding are, too.
// As ZIP-215 requires, it accepts y >= p, and x = 0 with either sign bit.
func decompressPoints(points []pointVector, encodings []pointEncoding) (validLanes [maxChainCount]laneMask) {
	var oddLanes [maxChainCount]laneMask
	for chain := range points {
		points[chain].y, points[chain].z = fieldOne, fieldOne
	}
	for index := range encodings {
		chain, lane, words := index/laneCount, index%laneCount, decodeWords(&encodings[index])
		points[chain].y.setLane(lane, &words)
		oddLanes[chain] |= laneMask(words[3]>>63) << lane
	}

	// x^2 = u/v, with u = y^2-1 and v = d*y^2+1. A root, if any, is u*(uv)^((p-5)/8) or i times that.
	var u, v, product, power fieldChains
	for chain := range points {
		multiplyFields(&u[chain], &points[chain].y, &points[chain].y)
		multiplyFields(&v[chain], &u[chain], &curveD)
		subtractFields(&u[chain], &u[chain], &fieldOne)
		addFields(&v[chain], &v[chain], &fieldOne)
		multiplyFields(&product[chain], &u[chain], &v[chain])
	}
	power.setRootPower(&product, len(points))
	for chain := range points {
		point := &points[chain]
		multiplyFields(&point.x, &u[chain], &power[chain])
		validLanes[chain] = correctRoot(&point.x, &u[chain], &v[chain], oddLanes[chain])
		multiplyFields(&point.t, &point.x, &point.y)
	}
	return validLanes
}

// correctRoot turns the candidate x into the square root of u/v that is odd exactly in oddLanes. It
// returns the lanes in which u/v has a square root.
func correctRoot(x, u, v *fieldVector, oddLanes laneMask) laneMask {
	var actualU, difference, sum, alternative fieldVector
	multiplyFields(&actualU, x, x)
	multiplyFields(&alternative, x, &imaginaryUnit)
	multiplyFields(&actualU, &actualU, v)
	subtractFields(&difference, &actualU, u)
	addFields(&sum, &actualU, u)
	rootLanes, negatedSquareLanes := findZeroLanes(&difference), findZeroLanes(&sum)
	copyFieldLanes(x, &alternative, negatedSquareLanes)

	_, actualOddLanes := classifyField(x)
	subtractFields(&alternative, &fieldZero, x)
	copyFieldLanes(x, &alternative, actualOddLanes^oddLanes)
	return rootLanes | negatedSquareLanes
}
