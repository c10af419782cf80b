// Package mutation shows that the tests can fail. Its test plants one known bug at a time in the
// source, through the compiler's overlay, and expects a named test to catch it:
//
//	go test -tags mutation ./internal/verify/mutation
package mutation
