package collections

import "sync"

// GenerationalMap keeps the values that were stored last, with a total weight of one to two times GenerationWeight.
// It is safe for concurrent use.
type GenerationalMap[Key comparable, Value any] struct {
	GenerationWeight int

	mutex             sync.Mutex
	current, previous map[Key]Value
	currentWeight     int
}

// FindValue returns the value that was last stored for key, if the map still has it.
func (m *GenerationalMap[Key, Value]) FindValue(key Key) (value Value, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if value, isFound = m.current[key]; !isFound {
		value, isFound = m.previous[key]
	}
	return value, isFound
}

// StoreValue sets the value of key. weight also counts if it replaces another value.
func (m *GenerationalMap[Key, Value]) StoreValue(key Key, value Value, weight int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.current == nil || m.currentWeight >= m.GenerationWeight {
		m.current, m.previous, m.currentWeight = map[Key]Value{}, m.current, 0
	}
	m.current[key], m.currentWeight = value, m.currentWeight+weight
}
