// Package plan decides which nodes to start, stop, drain and delete. Every function is pure: it gets the goal, an
// inventory.Inventory and any time or randomness as arguments, and returns steps or a typed refusal.
//
// What was not observed is unknown, and nothing is stopped or deleted on the strength of an unknown.
package plan
