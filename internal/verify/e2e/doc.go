// Package e2e holds black-box tests of the built snownet binary, on real validator processes.
//
// The tests use only the command line, the HTTP API, signals and the nodes' files. Each starts its
// own small network on loopback, and checks at the end that none of its processes is left. They
// assert no latency: a slow machine makes them slower, not fail. `go test -short` skips them.
//
// For each earlier release, testdata has its source (scripts/store-source.sh) and a network that it ran until
// it was killed under load (scripts/store-network.sh). So the upgrade tests need no Git history.
package e2e
