package cluster

// nameCounterCopyCount hosts get the settings from each Add, besides those of its nodes. All hosts
// would be too many, because each copy carries the genesis.
const nameCounterCopyCount = 3
