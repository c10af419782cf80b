package execution

import "rowena.example/snownet/internal/payments/ledger"

// Observer sees each block that a State builds or executes, also one whose header carries another digest
// than result. It must not keep overlay, which holds the block's changes.
type Observer func(result *Result, overlay *ledger.Overlay)

// SetObserver sets the observer of s. Clones have none.
func (s *State) SetObserver(observer Observer) { s.observer = observer }
