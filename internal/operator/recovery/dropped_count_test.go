package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDroppedBlocksAreCountedFromAnswersAndTruncatedDisks(t *testing.T) {
	plan := Plan{Height: 11, Truncated: []string{"n0"}}
	assert.Zero(t, plan.countDroppedBlocks(nil, 3))
	assert.Zero(t, plan.countDroppedBlocks(nil, 10))
	assert.EqualValues(t, 1, plan.countDroppedBlocks(nil, 11))
	assert.EqualValues(t, 5, plan.countDroppedBlocks([]Node{{Name: "n0", Survey: Survey{StoredHeight: 15}}}, 11))
}
