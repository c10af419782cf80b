package store

import "rowena.example/snownet/internal/chain"

// ReadNewestRules returns the greatest rule version among the readable blocks of a node's log and the last
// block of its history, or 0 if there is no such block. It takes no lock and writes nothing.
func ReadNewestRules(dataDirectory string) (rules chain.RuleVersion) {
	if height, _, _ := ReadHistoryHead(dataDirectory, AllHeights.Last); height > 0 {
		if block, err := readStoredBlock(dataDirectory, height); err == nil {
			rules = block.Rules
		}
	}
	_ = scanLogHeaders(dataDirectory, func(record chain.Record) { // A damaged log still yields its readable records.
		if record.Kind == chain.BlockRecord {
			rules = max(rules, record.Block.Rules)
		}
	})
	return rules
}
