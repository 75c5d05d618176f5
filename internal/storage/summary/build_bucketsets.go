package summary

const (
	// maxBucketSetGroupSize keeps a BucketSet small enough for one page. The leaders of a larger group are rarely absent.
	maxBucketSetGroupSize = 1 << 19
	// maxBucketSetRecords limits the groups with a set, which takes about 0.3 bytes per record. It is not
	// a share of the extent, because a large extent has no bytes to spare. See journal/history-queries.md.
	maxBucketSetRecords = 1 << 23
)

// planBucketSets gives sets to the largest of the eligible groups.
func (t *keyTable) planBucketSets() {
	// A set has at most one byte per record.
	const memoryDivisor = 8
	remainingRecords := min(maxBucketSetRecords, int(t.tableBytes/memoryDivisor))
	for _, group := range t.listGroupsBySize() {
		keys, size := t.groups[group], t.groupSizes[group]
		if group != AllRecords && keys != nil && t.isLarge(group) && size <= min(maxBucketSetGroupSize, remainingRecords) {
			keys.usedBuckets, remainingRecords = newBucketSet(keys.bucketShift), remainingRecords-size
		}
	}
}

func (t *keyTable) writeBucketSets() {
	section := t.addGroupSection(newTag(usedBucketsSection, 0, 0))
	for group, keys := range t.groups {
		if keys != nil && keys.usedBuckets.bits != nil {
			section.addPage(Group(group), keys.usedBuckets.encode())
		}
	}
	section.pages.Flush()
}
