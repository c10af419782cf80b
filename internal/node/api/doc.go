// Package api serves a node's HTTP API, which docs/api.md and /openapi.json describe.
//
// The Server pulls data from a Backend, and the node pushes two kinds of event into it:
// Server.PublishState and Server.PublishDecisions. Neither blocks on a client. The Server checks
// every transfer before the Backend sees it, and never reports an outcome that was not published
// or returned by the Backend.
//
// Clients are untrusted. limits.go lists the cap and the overflow rule of everything they can grow.
// waiterTable, checkBudget and concurrencyLimit share the caps out, so that no client can exhaust one.
package api
