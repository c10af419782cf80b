package memory

import "unsafe"

// Array is a sparse array whose elements are zero until they are set. T must hold no pointer, and fit in pageBytes.
//
// After SetBacking, it keeps only its most recently loaded pages on the heap, and the others in an unnamed file.
// The zero Array is ready for use. After the first Set, copies share their elements and may be used concurrently.
type Array[T any] struct{ cache *pageCache }

// Get returns the element at index.
func (a *Array[T]) Get(index int) (element T) {
	if a.cache == nil {
		return element
	}
	pageLength := pageBytes / int(unsafe.Sizeof(element))
	a.cache.mutex.Lock()
	defer a.cache.mutex.Unlock()
	if found := a.cache.findPage(index / pageLength); found != nil {
		element = unsafe.Slice((*T)(unsafe.Pointer(found.data)), pageLength)[index%pageLength]
	}
	return element
}

// Set replaces the element at index.
func (a *Array[T]) Set(index int, element T) {
	if a.cache == nil {
		a.cache = newPageCache()
	}
	pageLength := pageBytes / int(unsafe.Sizeof(element))
	a.cache.mutex.Lock()
	defer a.cache.mutex.Unlock()
	a.cache.yieldToWriter()
	found := a.cache.findPage(index / pageLength)
	if found == nil {
		found = a.cache.addPage(index / pageLength)
		clear(found.data[:])
	}
	unsafe.Slice((*T)(unsafe.Pointer(found.data)), pageLength)[index%pageLength], found.isDirty = element, true
}
