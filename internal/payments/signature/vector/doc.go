// Package vector verifies Ed25519 signatures under ZIP-215, eight lanes at a time.
//
// It exists on amd64 only, and callers must check IsSupported first. Verification handles only public data,
// so it does not run in constant time. MultiplyBasePoint, for signers, does.
//
// A batch check draws a secret 128-bit coefficient z for each signature (R, s) with key A and challenge
// k = SHA-512(R, A, message), and tests one equation:
//
//	8 * (sum(z*R) + sum(z*k*A) - sum(z*s)*B) = identity
//
// Signatures with the same key share one term. What a lane holds depends on the stage:
//
//	challenge_amd64.go   SHA-512                 one signature in each lane
//	decompress_amd64.go  square roots            one point in each lane
//	multiscalar_amd64.go Pippenger's algorithm   one window of the same scalar in each lane
//	individual_amd64.go  3 to 8 signatures       one signature's own equation in each lane
//	segments_amd64.go    1 or 2 signatures       one 32-bit segment of the same scalar in each lane
//
// The last two also identify the invalid signatures of a batch that failed.
//
// kernels_amd64.s is the output of ./generator. Each kernel has two backends, which the Go code does
// not distinguish: AVX-512 IFMA, and AVX2 with FMA, which processes four lanes twice.
package vector

//go:generate go run -C generator . -out ../kernels_amd64.s -pkg vector
