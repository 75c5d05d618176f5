package loader

import (
	"fmt"

	"github.com/shardstat/shardstat/client"
)

// hasFilteredCopy reports whether view has every record of the sample of load, and those in the backlog have times and
// minDistinctiveRecords different numbers, and as many different texts. The health checks and scanners that two sites share
// get few different response sizes, or request few different targets.
func (f *fileLoad) hasFilteredCopy(view inputView, load client.Load) (bool, error) {
	missingKeys, distinctNumbers, distinctTexts := map[uint32]bool{}, map[string]bool{}, map[string]bool{}
	for _, key := range decodeRecordSet(load.Sample).keys {
		missingKeys[key] = true
	}
	content := f.newSample(client.Load{})
	err := f.readRecords(view, uint64(f.head.parser.GetHeaderLength()), func(offset uint64, record []byte) (isDone bool, err error) {
		previousCount := content.set.recordCount
		content.addRecord(record)
		if key := computeKey(content.lastHashes[sampleWindowRecords-1]); content.set.recordCount > previousCount && missingKeys[key] {
			delete(missingKeys, key)
			if rows := f.head.listTaggedRows([][]byte{record}); len(rows) > 0 && offset >= f.stored.Offset {
				distinctNumbers[rows[0].numbers], distinctTexts[fmt.Sprint(rows[0].texts)] = true, true
			}
		}
		return len(missingKeys) == 0, nil
	})
	return len(missingKeys) == 0 && min(len(distinctNumbers), len(distinctTexts)) >= minDistinctiveRecords, err
}
