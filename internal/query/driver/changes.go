package driver

import (
	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// changeField identifies a column of a changeList.
type changeField int

// The fields, in the order of their encoding.
const (
	// Every change has a header: the gap from the previous change's extent ID * changeKindCount + its kind.
	fieldHeader changeField = iota

	// The fields of extentGrown are differences from the base.
	fieldAddedBatches
	fieldAddedRecords
	fieldAddedTicks

	// The fields of extentReplaced. The replica count is negative if a copy is incomplete.
	fieldReplicaCount
	fieldFirstReplica
	fieldReplicaOffset
	fieldRetractedCount
	fieldRetractedBound
	fieldBatchCount
	fieldRecordCount
	fieldMinTick
	fieldMaxTick
	// Neighboring extents mostly share their token, so this column has only runs: a token, and then the number of changes with it.
	fieldTokenRuns

	changeFieldCount
)

// changeList holds changes to extents with one column per field, because the
// values of one field resemble each other. They are read in the order of writing.
type changeList struct {
	columns [changeFieldCount][]int64
	// isTruncated states that a read found its column empty.
	isTruncated bool
	// token is the result of the next tokenRunLength calls of readToken.
	token          snapshot.Token
	tokenRunLength int64
}

// encode leaves out the empty columns at the end.
func (l *changeList) encode() []byte {
	var writer wire.Writer
	length := 0
	for _, column := range l.columns {
		if putColumn(&writer, column); len(column) > 0 {
			length = len(writer.Buffer)
		}
	}
	return writer.Buffer[:length]
}

func decodeChangeList(encoded []byte) (*changeList, error) {
	list, reader := new(changeList), wire.NewReader(encoded)
	for field := fieldHeader; field < changeFieldCount && reader.HasMore(); field++ {
		list.columns[field] = readColumn(reader)
	}
	return list, reader.Finish()
}

func (l *changeList) hasMore() bool { return len(l.columns[fieldHeader]) > 0 }

func (l *changeList) putField(field changeField, value int64) {
	l.columns[field] = append(l.columns[field], value)
}

func (l *changeList) readField(field changeField) int64 {
	column := l.columns[field]
	if len(column) == 0 {
		l.isTruncated = true
		return 0
	}
	l.columns[field] = column[1:]
	return column[0]
}

func (l *changeList) putGrowth(before, after *extentView) {
	l.putField(fieldAddedBatches, int64(after.batchCount)-int64(before.batchCount))
	l.putField(fieldAddedRecords, int64(after.recordCount-before.recordCount))
	l.putField(fieldAddedTicks, after.maxTick-before.maxTick)
}

func (l *changeList) readGrowth(extent *extentView) {
	extent.batchCount += snapshot.Sequence(l.readField(fieldAddedBatches))
	extent.recordCount += uint64(l.readField(fieldAddedRecords))
	extent.maxTick += l.readField(fieldAddedTicks)
}

func (l *changeList) putExtent(extent *extentView) {
	if extent.hasIncompleteCopy {
		l.putField(fieldReplicaCount, -int64(len(extent.replicas)))
	} else {
		l.putField(fieldReplicaCount, int64(len(extent.replicas)))
	}
	for index, replica := range extent.replicas {
		if index == 0 {
			l.putField(fieldFirstReplica, int64(replica))
		} else {
			l.putField(fieldReplicaOffset, int64(replica)-int64(extent.replicas[0]))
		}
	}
	l.putField(fieldRetractedCount, int64(len(extent.retracted)))
	for _, span := range extent.retracted {
		l.putField(fieldRetractedBound, int64(span.Start))
		l.putField(fieldRetractedBound, int64(span.End))
	}
	l.putField(fieldBatchCount, int64(extent.batchCount))
	l.putField(fieldRecordCount, int64(extent.recordCount))
	l.putField(fieldMinTick, extent.minTick)
	l.putField(fieldMaxTick, extent.maxTick)
	if runs := l.columns[fieldTokenRuns]; len(runs) > 0 && runs[len(runs)-2] == int64(extent.token) {
		runs[len(runs)-1]++
	} else {
		l.columns[fieldTokenRuns] = append(runs, int64(extent.token), 1)
	}
}

func (l *changeList) readToken() snapshot.Token {
	if l.tokenRunLength == 0 {
		l.token, l.tokenRunLength = snapshot.Token(l.readField(fieldTokenRuns)), l.readField(fieldTokenRuns)
	}
	l.tokenRunLength--
	return l.token
}

func (l *changeList) readExtent(id snapshot.ExtentID) extentView {
	extent := extentView{id: id, token: l.readToken()}
	count := l.readField(fieldReplicaCount)
	extent.hasIncompleteCopy = count < 0
	for count = max(count, -count); count > 0 && !l.isTruncated; count-- {
		if len(extent.replicas) == 0 {
			extent.replicas = append(extent.replicas, snapshot.WorkerID(l.readField(fieldFirstReplica)))
		} else {
			extent.replicas = append(extent.replicas, extent.replicas[0]+snapshot.WorkerID(l.readField(fieldReplicaOffset)))
		}
	}
	for count := l.readField(fieldRetractedCount); count > 0 && !l.isTruncated; count-- {
		start, end := l.readField(fieldRetractedBound), l.readField(fieldRetractedBound)
		extent.retracted = append(extent.retracted, snapshot.Span{Start: snapshot.Sequence(start), End: snapshot.Sequence(end)})
	}
	extent.batchCount, extent.recordCount = snapshot.Sequence(l.readField(fieldBatchCount)), uint64(l.readField(fieldRecordCount))
	extent.minTick, extent.maxTick = l.readField(fieldMinTick), l.readField(fieldMaxTick)
	return extent
}
