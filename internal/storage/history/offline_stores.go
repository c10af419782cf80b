package history

import (
	"context"
	"slices"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/vfs"
	"rowena.example/snownet/internal/storage/objectstore"
)

// ListStoreObjects returns the objects with blocks in the store at url, of any chain. It fails unless the listing is proven
// to be the store's: by the marker with id or, if id is "", by any marker or object.
func ListStoreObjects(ctx context.Context, url, id string) (objects []BlockObject, err error) {
	store, err := newObjectStore(vfs.OS{}, url, id)
	if err != nil {
		return nil, err
	}
	listed, err := store.listObjects(ctx)
	for _, entry := range listed {
		if object, isValid := ParseBlockObject(entry.Key); isValid {
			objects = append(objects, object)
		}
	}
	if id == "" && len(objects)+len(store.markerIDs) > 0 {
		return objects, nil
	}
	return objects, err
}

// ReadStoreObject returns the contents of an object that ListStoreObjects has listed, or nil if it is damaged.
func ReadStoreObject(ctx context.Context, url, id, key string) ([]byte, error) {
	store, err := newObjectStore(vfs.OS{}, url, id)
	if err != nil {
		return nil, err
	}
	data, err := store.readObject(ctx, key, false)
	if objectstore.IsRepairable(err) {
		return nil, nil
	}
	return data, err
}

// DecodeContents returns the blocks in data, in ascending order. It checks that they are those that the key of o states.
func (o BlockObject) DecodeContents(data []byte) ([]chain.ExecutedBlock, error) {
	if _, err := o.splitContents(data); err != nil {
		return nil, err
	}
	blocks, err := DecodeBlocks(data)
	slices.Reverse(blocks)
	return blocks, err
}
