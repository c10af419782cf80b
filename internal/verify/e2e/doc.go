// Package e2e holds black-box tests of the built snownet binary, on real validator processes.
//
// The tests use only the command line, the HTTP API, signals and the nodes' files. Each starts its
// own small network on loopback, and checks at the end that none of its processes is left. They
// assert no latency: a slow machine makes them slower, not fail. `go test -short` skips them.
//
// docs/testing.md says what each test shows.
package e2e
