package workload

import (
	"fmt"
	"math"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
)

const (
	logCustomerCount = 5000
	commonPathCount  = 1000
	// burstObjectCount objects are popular in each minute, and in no other.
	burstObjectCount = 100

	// The shares of a CDNTable's requests, which come on top of Spec.SingletonShare.
	commonPathShare = 0.03
	burstShare      = 0.03
	archiveShare    = 0.02
	// One object in resizedObjectDivisor of a CDNTable has another size every resizeInterval.
	resizedObjectDivisor = 16
	resizeInterval       = 5 * Hour
)

// The classes of objects, which are the top bits of an object ID.
const (
	popularObject = iota << 38
	commonPathObject
	burstObject
	archiveObject
	oneHitObject = 1 << 41
)

// The codes of CacheStatusColumn.
const (
	cacheHit = iota
	cacheMiss
	cacheExpired
)

var (
	cacheStatuses = []string{"HIT", "MISS", "EXPIRED"}
	pops          = strings.Fields("iad fra lhr bom gru nrt cdg yyz syd ams mad mxp qro icn cgk waw")
)

// requestLog holds the distributions and the texts of every table but a NarrowTable.
type requestLog struct {
	objectSampler, commonPathSampler, burstSampler *zipfSampler
	sizeQuantiles                                  [len(contentTypes)][]int64
	// owners holds the name of each customer, and then that of commonOwner.
	owners []string
	// clients is nil for a CDNTable.
	clients *clientModel
}

func newRequestLog(spec *Spec) *requestLog {
	log := &requestLog{
		objectSampler:     newPowerLawSampler(spec.KeyCount, spec.Exponent),
		commonPathSampler: newPowerLawSampler(commonPathCount, 1),
		burstSampler:      newPowerLawSampler(burstObjectCount, 1),
		owners: append(listTexts(logCustomerCount, func(customer int) string {
			return fmt.Sprintf("%04x-c%04d", uint16(scramble(uint64(customer+1))), customer)
		}), "common"),
	}
	for index, content := range contentTypes {
		log.sizeQuantiles[index] = newLogNormalQuantiles(content.logMean, content.logSigma)
	}
	if spec.Table != CDNTable {
		log.clients = newClientModel()
	}
	return log
}

func (l *requestLog) listColumns(kind TableKind) []Column {
	columns := []Column{
		newNumberColumn(TimeColumn, "ts", value.Timestamp),
		newTextColumn(KeyColumn, "url", l.appendURL, parseURL),
		newNumberColumn(ValueColumn, "response_bytes", value.Bigint),
		newEnumeratedColumn(CustomerColumn, "customer", l.owners[:logCustomerCount]),
		newNumberColumn(StatusColumn, "status", value.Bigint),
		newEnumeratedColumn(CacheStatusColumn, "cache_status", cacheStatuses),
		newEnumeratedColumn(PopColumn, "pop", pops),
	}
	if kind != CDNTable {
		columns = append(columns, listClientColumns()...)
	}
	if kind == CDNClientTable {
		return columns[:ClientIPColumn]
	}
	return columns
}

// convertToFraction maps 32 random bits to [0, 1).
func convertToFraction(random uint32) float64 { return float64(random) / (1 << 32) }

func (d *Dataset) fillRequestLog(records *Records, shard, startRow int) {
	d.fillLogTimes(records[TimeColumn], shard, startRow)
	seed := d.getColumnSeed(shard, keyStream)
	for index, timestamp := range records[TimeColumn] {
		row := uint64(startRow + index)
		var objectID uint64
		var url, size, customer int64
		random := drawBits(seed, row)
		for ; ; random = drawBits(random, 4) { // A request for an absent customer is drawn again.
			objectID = d.drawObjectID(random, shard, row, timestamp)
			url, size = d.describeObject(objectID, timestamp)
			if customer = url >> ownerShift; customer == commonOwner {
				customer = int64(d.customerSampler.drawRank(drawBits(random, 2)))
			}
			if d.isCustomerActive(customer, timestamp) {
				break
			}
		}
		records[KeyColumn][index], records[CustomerColumn][index], records[PopColumn][index] = url, customer, int64(shard%len(pops))
		records[StatusColumn][index], records[ValueColumn][index] = drawStatus(drawBits(random, 3), size)
		records[CacheStatusColumn][index] = drawCacheStatus(uint32(random>>32), objectID >= archiveObject)
	}
	if d.requestLog.clients != nil {
		d.fillClientColumns(records, shard, startRow)
	}
}

// fillLogTimes gives times in milliseconds, up to 2 s out of order. A late record can be dated before StartTime.
func (d *Dataset) fillLogTimes(times []int64, shard, startRow int) {
	seed, interval := d.getColumnSeed(shard, timeStream), d.getRowInterval(shard)
	for index := range times {
		random := drawBits(seed, uint64(startRow+index))
		offset, fraction := int64(float64(startRow+index)*interval), convertToFraction(uint32(random>>32))
		offset -= min(offset%Day, int64(fraction*2e6))
		if convertToFraction(uint32(random)) < d.Spec.LateShare {
			offset -= int64(math.Pow(fraction, 4) * float64(Day)) // The median delay is 90 minutes.
		}
		times[index] = (StartTime + offset) / 1000 * 1000
	}
}

// drawObjectID chooses a class by the low half of random, and then an object of the class.
func (d *Dataset) drawObjectID(random uint64, shard int, row uint64, timestamp int64) uint64 {
	log, class, choice := d.requestLog, convertToFraction(uint32(random))-d.Spec.SingletonShare, drawBits(random, 1)
	switch isCDN := d.Spec.Table != WideTable; {
	case class < 0:
		return oneHitObject | (row*uint64(d.Spec.ShardCount)+uint64(shard))%oneHitObject
	case isCDN && class < commonPathShare:
		return commonPathObject | log.commonPathSampler.drawRank(choice)
	case isCDN && class < commonPathShare+burstShare:
		return burstObject | uint64(timestamp/Minute)*burstObjectCount + log.burstSampler.drawRank(choice)
	case isCDN && class < commonPathShare+burstShare+archiveShare:
		// An archived object is requested 20 times a day on average, and none is popular.
		return archiveObject | choice%uint64(1+d.Spec.ShardCount*d.Spec.RecordsPerShard/d.Spec.Days/1000)
	case d.Spec.Routing == Regional && random&1 == 0: // The other half of the requests go to objects that are popular everywhere.
		return d.getPopularObjectID(uint64(1+shard%RegionCount), log.objectSampler.drawRank(choice), timestamp)
	}
	return d.getPopularObjectID(0, log.objectSampler.drawRank(choice), timestamp)
}

// describeObject returns the code of an object's URL, and its size at timestamp.
func (d *Dataset) describeObject(objectID uint64, timestamp int64) (url, size int64) {
	random := drawBits(scramble(^d.Spec.Seed), objectID)
	owner, content, sizeVersion := d.customerSampler.drawRank(drawBits(random, 1)), random>>32%archiveContent, int64(0)
	switch class := objectID &^ (commonPathObject - 1); {
	case class == commonPathObject:
		owner = commonOwner
	case class == archiveObject:
		content = archiveContent
	case class >= oneHitObject:
		objectID |= random & 1 << signedShift
	}
	if d.Spec.Table != WideTable && random>>1%resizedObjectDivisor == 0 {
		sizeVersion = timestamp / resizeInterval
	}
	return int64(owner<<ownerShift | content<<contentShift | objectID),
		drawFromQuantiles(d.requestLog.sizeQuantiles[content], drawBits(random, uint64(2+sizeVersion)))
}

func drawStatus(random uint64, objectSize int64) (status, responseBytes int64) {
	switch fraction := convertToFraction(uint32(random)); {
	case fraction >= 0.145:
		return 200, objectSize
	case fraction < 0.06:
		return 304, 0
	case fraction < 0.11:
		return 206, objectSize * int64(random>>44) >> 20
	case fraction < 0.14:
		return 404, 153
	}
	return 503, 197
}

func drawCacheStatus(random uint32, isUnpopular bool) int64 {
	switch fraction := convertToFraction(random); {
	case fraction < 0.05 || isUnpopular && fraction < 0.55:
		return cacheMiss
	case fraction > 0.95:
		return cacheExpired
	}
	return cacheHit
}
