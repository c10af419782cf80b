package ledger

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestPagedArrayClonesAreIndependent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		length := rapid.IntRange(1, 3*pageLength+1).Draw(t, "length")
		arrays, models := []pagedArray[int]{newPagedArray[int](length)}, [][]int{make([]int, length)}
		for value := range 100 {
			chosen := rapid.IntRange(0, len(arrays)-1).Draw(t, "array")
			if value%10 == 9 {
				arrays, models = append(arrays, arrays[chosen].clone()), append(models, slices.Clone(models[chosen]))
			}
			index := rapid.IntRange(0, length-1).Draw(t, "index")
			*arrays[chosen].getWritable(index), models[chosen][index] = value, value
		}
		for number, model := range models {
			for index, expected := range model {
				if value := arrays[number].getValue(index); value != expected {
					t.Fatalf("array %d has %d at index %d, expected %d", number, value, index, expected)
				}
			}
		}
	})
}
