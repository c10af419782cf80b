package cli

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedOpeningOfABackupIsNoUsageError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err := new(application).runOnBucket(ctx, t.TempDir(), false, "saved", nil)
	require.ErrorIs(t, err, context.Canceled)
	_, hasOwnStatus := errors.AsType[exitError](err)
	require.False(t, hasOwnStatus)
}
