package store

import (
	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/interval"
	"rowena.example/snownet/internal/storage/history"
	"rowena.example/snownet/internal/storage/wal"
)

// ReadNewestRules returns the greatest rule version among the readable blocks of a node's log and the last
// block of its history, or 0 if there is no such block. It takes no lock and writes nothing.
func ReadNewestRules(dataDirectory string) (rules chain.RuleVersion) {
	if height, _, _ := history.ReadHead(dataDirectory, interval.All.Last); height > 0 {
		if block, err := history.ReadStoredBlock(dataDirectory, height); err == nil {
			rules = block.Rules
		}
	}
	_ = wal.ScanHeaders(dataDirectory, func(record chain.Record) { // A damaged log still yields its readable records.
		if record.Kind == chain.BlockRecord {
			rules = max(rules, record.Block.Rules)
		}
	})
	return rules
}
