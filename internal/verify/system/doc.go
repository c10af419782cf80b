// Package system is a seeded test of the whole product in virtual time. Real nodes, agents, commands and SDK
// clients run in one process, on the computers of package machine.
//
// A run is a series of episodes. Each draws a few commands and faults that overlap, ends the faults, and applies
// the documented remedies that those faults justify. Throughout, the test checks:
//
//	P1 to P5    every answer and read against its own ledger, and the latency while 80% of the roster is up
//	last-copy   that only a fault or a forced command removes the last copy of an accepted block
//	command     that a command which succeeds has had its effect, and that an undisturbed one succeeds
//	resume      that every node votes again, every transfer is answered, and every kept block is served
//
// The scheduler is not seeded, so a seed repeats its draws but not its run. A failure therefore keeps its whole
// record, and prints the end of it. The flags -first-seed, -seeds, -episodes, -actions and -layout select the runs,
// and -keep keeps the record of one that passes.
package system
