package history

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// Table is one of the tables of a run. All have the columns in ColumnDefinitions.
type Table string

// The tables of a run.
const (
	// Events takes the concurrent writes and retractions.
	Events Table = "events"
	// Bulk has Zipfian objects and near-uniform amounts. Its stream 0 is loaded before the first fault.
	Bulk Table = "bulk"
	// Expiring has a retention, whose cutoff passes the batches of ExpiredStream during the run.
	Expiring Table = "expiring"
	// Followed is loaded from a growing file. Each line is a batch of one record.
	Followed Table = "followed"
	// Consumed is loaded from a Kafka topic. Each message is a batch.
	Consumed Table = "consumed"
	// Uploaded is loaded from the objects of a bucket. Each version of an object adds a batch.
	Uploaded Table = "uploaded"
)

// Tables lists every Table.
var Tables = []Table{Events, Bulk, Expiring, Followed, Consumed, Uploaded}

// The schema and the domains of the generated records.
const (
	ColumnDefinitions = "ts timestamptz, batch bigint, object text, amount bigint, customer text"
	CustomerCount     = 4
	BulkBatchRecords  = 25_000
	// PastTime and FutureTime are Unix times, in 2024 and 2100, at which record times start.
	PastTime   = 1_704_067_200
	FutureTime = 4_102_444_800
	// TimeSpread is the length in seconds of the interval that one batch's times fall in.
	TimeSpread = 600
	// ExpiredStream is the stream of Expiring with times in the past. The others are in the future.
	// All records of one of its batches have the time PastTime plus its index, so that they expire together.
	ExpiredStream = 0

	streamLength  = 1_000_000
	maxBatchSize  = 100
	leaderCount   = 2
	eventKeyCount = 2_000
	bulkKeyCount  = 1 << 20
	nullObject    = -1
)

// BatchNumber is the value of the column "batch": a stream and an index in it.
type BatchNumber int64

// NewBatchNumber returns the number of the index-th batch of a stream.
func NewBatchNumber(stream, index int) BatchNumber { return BatchNumber(stream*streamLength + index) }

func (n BatchNumber) getStream() int { return int(n / streamLength) }
func (n BatchNumber) getIndex() int  { return int(n % streamLength) }

// Batch identifies generated records. With the seed, it determines them.
type Batch struct {
	Table  Table
	Number BatchNumber
}

func (b Batch) String() string { return fmt.Sprintf("%s/%d", b.Table, b.Number) }

// CountRecords returns the size of the batch. It is constant within a stream,
// which keeps the contents of a snapshot to a few BatchRun values.
func (b Batch) CountRecords() int {
	switch b.Table {
	case Bulk:
		if b.Number.getStream() == 0 {
			return BulkBatchRecords
		}
		return 500
	case Followed:
		return 1
	default:
		sizes := [...]int{7, 2, maxBatchSize, 3, 20, 4, 5, 2}
		return sizes[b.Number.getStream()%len(sizes)]
	}
}

func (b Batch) canExpire() bool { return b.Table == Expiring && b.Number.getStream() == ExpiredStream }

// Record is one generated row.
type Record struct {
	UnixTime, Amount int64
	// Object is nullObject for NULL. Customer is from 1 to CustomerCount.
	Object, Customer int32
}

// GenerateBatch returns the records of a batch.
//
// Outside Bulk, the data makes one lost or repeated batch visible. Amounts are
// distinct and each batch has its own range of them, so it moves the median.
// The batches of a stream alternate between two leading objects, so the mode
// is tied or decided by a few batches.
func GenerateBatch(seed uint64, batch Batch) []Record {
	random := rand.New(rand.NewPCG(seed, uint64(batch.Number)))
	zipf := rand.NewZipf(random, 1.1, 1, bulkKeyCount-1)
	startTime := int64(PastTime + batch.Number.getIndex())
	if batch.Table == Expiring && !batch.canExpire() {
		startTime += FutureTime - PastTime
	}
	records := make([]Record, batch.CountRecords())
	for index := range records {
		record := Record{
			UnixTime: startTime + random.Int64N(TimeSpread),
			Amount:   int64(batch.Number)*maxBatchSize + int64(index),
			Object:   leaderCount + random.Int32N(eventKeyCount),
			Customer: 1 + random.Int32N(CustomerCount),
		}
		if batch.canExpire() {
			record.UnixTime = startTime
		}
		switch {
		case batch.Table == Bulk:
			record.Object, record.Amount = int32(zipf.Uint64()), random.Int64N(bulkKeyCount)
		case index == 0:
			record.Object = int32(batch.Number % leaderCount)
		case random.IntN(20) == 0:
			record.Object = nullObject
		}
		records[index] = record
	}
	return records
}

// FormatFields returns the record's values in column order, with Null for NULL.
func (r Record) FormatFields(number BatchNumber) []string {
	return []string{formatTime(r.UnixTime), formatInteger(int64(number)), formatObject(int64(r.Object)), formatInteger(r.Amount), formatCustomer(int64(r.Customer))}
}

// countRawBytes follows the definition of raw_bytes: 8 per number or timestamp, plus each text.
func (r Record) countRawBytes() int {
	byteCount := 3*8 + len(formatCustomer(int64(r.Customer)))
	if r.Object != nullObject {
		byteCount += len(formatObject(int64(r.Object)))
	}
	return byteCount
}

// formatObject pads with zeros, so that byte order equals numeric order.
func formatObject(object int64) string {
	if object == nullObject {
		return Null
	}
	return fmt.Sprintf("/assets/images/%07d/original.jpg", object)
}

func formatCustomer(customer int64) string { return fmt.Sprintf("customer-%d", customer) }
func formatInteger(number int64) string    { return fmt.Sprint(number) }
func formatTime(unixTime int64) string     { return time.Unix(unixTime, 0).UTC().Format(time.RFC3339) }
