package poll

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/protocol/step"
)

// A cost that is rounded down lets one more query through than the rate allows.
func TestQueryCostIsNeverBelowItsShareOfASecond(t *testing.T) {
	parameters := chain.DefaultParameters()
	b := budget{step: &step.Context{Parameters: &parameters}}
	for queryCount := 1; queryCount <= 30; queryCount++ {
		require.GreaterOrEqual(t, b.getCost(queryCount)*time.Duration(parameters.QueryRate), time.Duration(queryCount)*time.Second)
	}
}
