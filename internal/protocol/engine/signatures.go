package engine

import "rowena.example/snownet/internal/chain"

// SetSignatureCheck must precede Restore, which calls areValid only for a block over whose signatures the node has diverged.
func (e *Engine) SetSignatureCheck(areValid func([]chain.Transfer) bool) {
	e.chain.SetSignatureCheck(areValid)
}

// GetMaxGroupSize returns the size of the group that the driver should join. Below 2 it joins none. See package sharing.
func (e *Engine) GetMaxGroupSize() int { return e.verifier.GetMaxGroupSize() }
