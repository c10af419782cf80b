//go:build !amd64

package keys

func multiplyBasePoint(scalars [][32]byte) { multiplyEach(scalars) }
