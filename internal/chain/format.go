package chain

// FormatVersion numbers the encoding of blocks and the contents of the chain's state. It is independent of
// RuleVersion, whose numbers from 3 up belong to the network's users. A block's format is never below its
// parent's, and any block may raise it.
type FormatVersion uint8

const (
	// Format0 has untagged transfers without references, and a state of the ledger, the roster and the rule schedule.
	Format0 FormatVersion = iota
	// Format1 has tagged transactions, and adds the archive set and the ancestry to the state.
	Format1

	// CurrentFormat is the format of every block that this release proposes.
	CurrentFormat = Format1
)

// FormatMarker is the first byte of a block from Format1 on, and the FormatVersion follows it. A Format0
// block begins with its RuleVersion, which is never 0.
const FormatMarker = 0
