package collections

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGenerationalMapKeepsOneToTwoGenerations(t *testing.T) {
	const keysPerGeneration, weight = 3, 10
	values := GenerationalMap[int, int]{GenerationWeight: keysPerGeneration * weight}
	for lastKey := range 20 {
		values.StoreValue(lastKey, -lastKey, weight)
		for key := range lastKey + 1 {
			value, isFound := values.FindValue(key)
			require.Equal(t, lastKey/keysPerGeneration-key/keysPerGeneration < 2, isFound, "key %d after key %d", key, lastKey)
			require.True(t, !isFound || value == -key)
		}
	}
}
