package history

import "rowena.example/snownet/internal/chain"

// VerifyLinks checks the parent links of the segment that holds height, once for each sealed file that Open found.
// A proof covers a segment through those links, and an interrupted copy over a file can leave frames of two chains in it.
func (h *History) VerifyLinks(height uint64) error {
	_, err := readAtHeight(h, height, func(stored *segment, _ int) (struct{}, error) { return struct{}{}, stored.verifyLinks() })
	return err
}

// verifyLinks reads only the headers, since the hash in each one's child checks it.
func (s *segment) verifyLinks() error {
	if !s.hasUnverifiedLinks.Load() {
		return nil
	} else if s.isStub() {
		return s.verifyStubFrames()
	}
	var previous *chain.Block
	blockCount, _ := s.getExtent()
	for ordinal := range blockCount {
		block := new(chain.Block)
		at, _ := s.locateFrame(ordinal)
		if block.Header, block.ID = s.readUncheckedHeader(ordinal); block.ID.IsZero() { // The whole frame tells damage from a pruned file.
			executed, err := s.readBlock(ordinal)
			if err != nil {
				return err
			}
			block = executed.Block
		}
		if err := s.checkLink(previous, block, at.Offset); err != nil {
			return err
		}
		previous = block
	}
	s.hasUnverifiedLinks.Store(false)
	return nil
}
