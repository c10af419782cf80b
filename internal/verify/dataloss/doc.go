// Package dataloss is a seeded random test of backups, restores, recoveries, pruning and disks that
// disappear and return. It operates real processes through the command line, under load, and checks:
//
//  1. Every block and answer that a node serves is from the chain of the serving head.
//  2. No unforced command, and no node, removes the last copy of an accepted block.
//  3. A lost answer is reported as chain_replaced, and every other answer stays the same.
//  4. After the faults end, the documented remedies bring the network back.
//
// The checker builds its own block tree from the nodes' files. It shares only the decoders of frames
// and blocks with the product. The flags -seed, -seeds and -steps select other runs, -artifacts keeps
// a failed seed's disks and logs, and -binary tests another build.
package dataloss
