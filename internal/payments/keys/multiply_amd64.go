package keys

import "rowena.example/snownet/internal/payments/signature/vector"

// minVectorCount products take about as long one by one as a vector of eight does.
const minVectorCount = 3

func multiplyBasePoint(scalars [][32]byte) {
	if vector.IsSupported() && len(scalars) >= minVectorCount {
		vector.MultiplyBasePoint(scalars)
	} else {
		multiplyEach(scalars)
	}
}
