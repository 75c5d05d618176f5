package pagecache

// sharedSlot holds a value that is derived from the files of many owners, and so has an owner of its own.
type sharedSlot[T any] struct {
	Slot[T]
	owner *Owner
}

// LoadShared returns the only value of type T in the cache of owner, and calls create if that is not cached. It returns false if owner
// is nil, or if costBytes exceeds the capacity divided by minCapacityRatio, so that the value would displace too much.
func LoadShared[T any](owner *Owner, access *Access, costBytes, minCapacityRatio int, create func() T) (value T, isLoaded bool) {
	if owner == nil || access.IsBypassing() {
		return value, false
	}
	cache, key := owner.cache, (*T)(nil)
	found, isFound := cache.sharedSlots.Load(key)
	if !isFound {
		found, _ = cache.sharedSlots.LoadOrStore(key, &sharedSlot[T]{owner: cache.NewOwner()})
	}
	slot := found.(*sharedSlot[T])
	if value, isCached := slot.Find(access); isCached {
		return value, true
	}
	if int64(costBytes)*int64(minCapacityRatio) > cache.GetStats().CapacityBytes {
		return value, false
	}
	value, err := slot.Load(slot.owner, access, func() (T, int, error) { return create(), costBytes, nil })
	return value, err == nil
}
