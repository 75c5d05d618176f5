package loader

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardstat/shardstat/client"
	"github.com/shardstat/shardstat/internal/ingest/logformat"
)

const (
	// sampleWindowRecords is the number of consecutive records in a window.
	sampleWindowRecords = 4
	// minSampleBytes is the size below which a record or a window says nothing about its file.
	minSampleBytes = 16
	sumTagPrefix   = "S"
	// commitProbeCount keeps the Load-Range header below the 8 KiB that proxies accept.
	commitProbeCount = 130
)

// normalizedBytes maps each delimiter to a comma, and to 0 the bytes that change when a file is saved with other quotes, spacing or line terminators.
var normalizedBytes = func() (normalized [256]byte) {
	for index := range normalized {
		if slices.Contains([]byte("\t,;|"), byte(index)) {
			normalized[index] = ','
		} else if !slices.Contains([]byte("\r\n \"[]"), byte(index)) {
			normalized[index] = byte(index)
		}
	}
	return normalized
}()

// sample recognizes a loaded file by all of its records, whichever of them were edited. The hash functions are part of the stored format.
type sample struct {
	seed uint64
	// records recognizes a sorted or filtered copy. windows recognizes any run of common records, which unrelated files lack.
	records, windows sketch
	set              *recordSet
	boundaries       boundaries
	// isDecoded is set if the sample is that of a load's attributes, which lack the last records and the frequencies. It is rebuilt if the file has grown.
	isDecoded bool
	// sum adds the hashes of all records, so it recognizes a sorted copy even if they are short or repeated. hashBits has
	// one bit set by each, which bounds their variety from below. A follower stores no sum, because each commit would change it.
	sum, hashBits uint64
	storesSum     bool
	// hasComments is set for a format with comment lines, which unrelated files share.
	hasComments bool
	// isJSON is the argument of normalizeSeparators.
	isJSON bool
	// hasTimes is set if the records have a timestamp with seconds, so that unrelated files rarely share any.
	hasTimes bool
	// findsPartEnds is not set for a follower, because each new part end would change the attributes of its load.
	findsPartEnds bool
	// isBacklogSearched is set once checkBacklog has accepted the result of a search.
	isBacklogSearched bool
	// deferredOffset is where checkBacklog has found an undecided copy in the last pass, or 0.
	deferredOffset uint64
	// bannerHashes are those of the records that the sample omits, wherever they occur. A restarted writer repeats its banner.
	bannerHashes map[uint64]bool
	// length is the offset in the content up to which the records have been added.
	length uint64
	// lastHashes and lastSizes describe the last records, the newest last. A size is 0 if there is no such record.
	lastHashes [sampleWindowRecords]uint64
	lastSizes  [sampleWindowRecords]int
	buffer     []byte
	// lastRecord is the last one before the footer that addRecords has read.
	lastRecord []byte
	// tailRecords are the result of addTailRecords.
	tailRecords [][]byte
	// isInFooter is set while the records after the file's last row are added. Unrelated files share them, so only sum has them.
	isInFooter bool
	// omitsRejects is set if the records that the parser quarantines are not added.
	omitsRejects bool
}

// newSample returns the sample of the stored part of load. It is empty and has length 0 if the load's tags do not determine that.
func (f *fileLoad) newSample(load client.Load) *sample {
	sums := newSketch(sumTagPrefix, load.Tags).entries
	// The tags of a load that is not complete may describe more than its stored part.
	if load.Offset == 0 || load.Sample == "" || load.State != client.LoadComplete || (!f.isFollowed && len(sums) == 0) {
		load.Tags, sums = nil, nil
	}
	created := &sample{
		seed: xxh3.HashString(f.hashWithSource(nil)), records: newSketch("R", load.Tags), windows: newSketch("W", load.Tags),
		set: newRecordSet(), boundaries: newBoundaries(load.Tags), storesSum: !f.isFollowed, findsPartEnds: !f.isFollowed,
		hasComments: f.head.parser != nil && f.head.parser.HasComments(), omitsRejects: f.samplesValidRecords,
		isJSON: f.head.isJSON(), hasTimes: slices.ContainsFunc(f.head.validRecords, f.head.hasTimeWithSeconds),
	}
	created.bannerHashes = map[uint64]bool{}
	for _, record := range slices.Concat(f.listHeaderLines(), f.head.banner.listIgnoredRecords()) {
		created.bannerHashes[xxh3.HashSeed(normalizeSeparators(nil, record, created.isJSON), created.seed)] = true
	}
	if len(sums) > 0 {
		created.sum, created.hashBits = sums[0].hash, math.MaxUint64
	}
	if len(created.listTags()) > 0 {
		created.length, created.set, created.isDecoded = load.Offset, decodeRecordSet(load.Sample), true
		created.set.recordCount = load.Records
	}
	return created
}

// listHeaderLines returns the lines that a concatenation of such files repeats.
func (f *fileLoad) listHeaderLines() [][]byte {
	if f.head.parser == nil {
		return nil
	}
	return slices.Collect(bytes.Lines(f.head.data[:f.head.parser.GetHeaderLength()]))
}

// sampleRecords returns the sample of a part of a file, which has no sum.
func (l *Loader) sampleRecords(records [][]byte, isJSON bool) *sample {
	created := (&fileLoad{Loader: l, isFollowed: true}).newSample(client.Load{})
	created.isJSON = isJSON
	for _, record := range records {
		created.addRecord(record)
	}
	return created
}

func hasSample(load client.Load) bool {
	return len(newSketch("R", load.Tags).entries)+len(newSketch("W", load.Tags).entries)+len(newSketch(sumTagPrefix, load.Tags).entries) > 0
}

// normalizeSeparators returns the normalizedBytes of text, in buffer if that is large enough. The inner delimiters tell 1,23 from 12,3.
func normalizeSeparators(buffer, text []byte, isJSON bool) []byte {
	if isJSON && bytes.IndexByte(text, '\t') >= 0 {
		text = bytes.ReplaceAll(text, []byte("\t"), nil) // In JSON, a tab is whitespace and no delimiter.
	}
	content, size := slices.Grow(buffer[:0], len(text))[:len(text)], 0
	for _, character := range text {
		content[size] = normalizedBytes[character]
		size += int(min(1, normalizedBytes[character]))
	}
	return content[:copy(content, bytes.Trim(content[:size], ","))]
}

func (s *sample) addRecord(record []byte) {
	s.buffer = normalizeSeparators(s.buffer, record, s.isJSON)
	content, size := s.buffer, len(s.buffer)-bytes.Count(s.buffer, []byte(","))
	hash := xxh3.HashSeed(content, s.seed)
	if size == 0 || (s.hasComments && content[0] == '#') || s.bannerHashes[hash] {
		return
	}
	if s.sum, s.hashBits = s.sum+hash, s.hashBits|1<<(hash%64); s.isInFooter {
		return
	}
	copy(s.lastHashes[:], s.lastHashes[1:])
	copy(s.lastSizes[:], s.lastSizes[1:])
	s.lastHashes[sampleWindowRecords-1], s.lastSizes[sampleWindowRecords-1] = hash, size
	s.set.addHash(hash)
	s.boundaries.frequencies.addHash(hash)
	if size >= minSampleBytes {
		s.records.addElement(window{hash: hash})
	}
	windowHash, windowSize := uint64(0), 0
	for index := range sampleWindowRecords {
		windowHash, windowSize = bits.RotateLeft64(windowHash, 13)+s.lastHashes[index], windowSize+s.lastSizes[index]
	}
	if last := (window{hash: windowHash, recordHashes: s.lastHashes}); s.lastSizes[0] > 0 {
		if s.boundaries.addWindow(last); windowSize >= minSampleBytes {
			s.windows.addElement(last)
		}
	}
}

// isRepetitive reports whether equal records are so common in the file that unrelated files may share some by chance.
func (s *sample) isRepetitive() bool {
	return min(sketchSize, len(s.records.entries))-len(s.records.listTags()) >= 2
}

// hasDistinctiveRecords reports whether a few common windows prove a relation.
func (s *sample) hasDistinctiveRecords() bool { return len(s.records.entries) > 0 && !s.isRepetitive() }

// listTags returns the tags to store with the file's load.
func (s *sample) listTags() []string {
	if s.isRepetitive() {
		return slices.Concat(s.windows.listTags(), s.listSumTags())
	}
	return slices.Concat(s.records.listTags(), s.windows.listTags(), s.listSumTags())
}

func (s *sample) hasVariety() bool { return bits.OnesCount64(s.hashBits) >= sketchSize }

// listSumTags returns no tag for a file with so few distinct records that an unrelated one may have the same.
func (s *sample) listSumTags() []string {
	if !s.storesSum || !s.hasVariety() {
		return nil
	}
	return []string{(&sketch{tagPrefix: sumTagPrefix}).formatTag(s.sum)}
}

func (s *sample) listProbes() []string {
	if !s.hasDistinctiveRecords() {
		return slices.Concat(s.windows.listProbes(), s.listSumTags())
	}
	return slices.Concat(s.records.listProbes(), s.windows.listProbes(), s.listSumTags())
}

// listCommitProbes returns the probes that the catalog checks in the commit. A load that is
// a share p of the file has none of them with a probability of about (1-p)^commitProbeCount.
func (s *sample) listCommitProbes() []string {
	if !s.hasDistinctiveRecords() {
		return slices.Concat(s.windows.listFirstTags(commitProbeCount), s.listSumTags())
	}
	return slices.Concat(s.records.listFirstTags(commitProbeCount/2), s.windows.listFirstTags(commitProbeCount/2), s.listSumTags())
}

// sharesWindows reports whether the file and load have runs of records in common.
func (s *sample) sharesWindows(load client.Load) bool {
	shared := s.windows.listSharedElements(load.Tags)
	if len(shared) >= sketchSize-2 {
		return true
	}
	improbable := slices.DeleteFunc(shared, func(run window) bool { return !s.boundaries.frequencies.isImprobable(run) })
	return len(improbable) >= 2 && s.hasDistinctiveRecords()
}

// sharesMostRecords reports whether the file has most of the records of load, or load most of the file's, in any order.
func (s *sample) sharesMostRecords(load client.Load) bool {
	common := s.measureOverlap(load)
	// A file that repeats a tenth of its records has a fifth of an unrelated file's by chance, and all of a very small one's.
	isRepetitive := 10*s.records.countRepeatedHashes() > len(s.records.entries) || (!s.hasTimes && 10*common.repeatedCount > common.sharedCount)
	hasNearlyAll := common.missingCount <= 1 || common.hasNearlyAllOfLoad()
	mayBeChance := isRepetitive && (!hasNearlyAll || (!s.hasTimes && common.sharedCount < sketchSize))
	return hasAnyTag(load, s.listSumTags()) || (common.isContained() && s.hasDistinctiveRecords() && !mayBeChance)
}

// sharesOnlyRecord reports whether the file and load consist of one equal record, apart from its separators.
func (s *sample) sharesOnlyRecord(load client.Load) bool {
	return s.set.recordCount == 1 && load.Records == 1 && hasAnyTag(load, s.records.listTags())
}

// measureOverlap has only the tags of a load that a follower has not finished, which are not conclusive.
func (s *sample) measureOverlap(load client.Load) setOverlap {
	if load.Sample == "" {
		common := s.records.compareWith(load.Tags)
		return setOverlap{sharedCount: common.sharedCount, missingCount: common.countMissingHashes(), addedCount: common.comparableCount - common.sharedCount}
	}
	return s.set.compareWith(decodeRecordSet(load.Sample))
}

// compareWith uses the records of load if it has stored some, because an edit changes fewer of those than of the windows.
func (s *sample) compareWith(load client.Load) overlap {
	if hasAnyTag(load, s.listSumTags()) {
		return overlap{sharedCount: sketchSize, storedCount: sketchSize, comparableCount: sketchSize}
	}
	if records := s.records.compareWith(load.Tags); records.storedCount > 0 {
		return records
	}
	return s.windows.compareWith(load.Tags)
}

// sampleText adds the records in view that f.sample lacks. It reads a compressed file up to its checksum,
// so a corrupt one stores nothing. The pass that stores the records reports every other fault of the content.
func (f *fileLoad) sampleText(view inputView) error {
	if view.start = f.head.start; f.head.parser == nil || view == f.sampledView {
		return f.sampleErr
	}
	f.sampledView = view
	err := f.readSample(f.sample, view)
	if err == nil && f.sample.isDecoded && f.sample.boundaries.frequencies.recordCount > 0 {
		f.sample = f.newSample(client.Load{})
		return f.readSample(f.sample, view)
	}
	return err
}

// resampleText replaces f.sample with that of all records in view.
func (f *fileLoad) resampleText(view inputView) error {
	f.sample, f.sampledView = f.newSample(client.Load{}), inputView{}
	return f.sampleText(view)
}

// readSample adds the records of view from target.length on to target.
func (f *fileLoad) readSample(target *sample, view inputView) error {
	content, err := f.file.openText(view, target.length)
	if errors.Is(err, io.EOF) {
		return errRewritten
	} else if err != nil {
		return err
	}
	defer content.Close()
	bufferBytes := int64(headBytes)
	if section, isPlain := content.(plainReader); isPlain {
		bufferBytes = min(bufferBytes, section.Size()+1)
	}
	err = target.readRecords(content, make([]byte, bufferBytes), f.head.parser, view.isFinal)
	// The first records of a busy log may all be of second 0 of a minute.
	target.hasTimes = target.hasTimes || (!f.isFollowed && f.head.hasTimeWithSeconds(target.lastRecord))
	return err
}

// addRecords returns the length of the complete records that begin data. If mayHaveFooter is set, the bad records that end data are a footer.
func (s *sample) addRecords(data []byte, parser *logformat.Parser, isFinal, mayHaveFooter bool) (length int) {
	recordEnds := parser.AppendRecordEnds(nil, data, isFinal)
	if len(recordEnds) == 0 {
		return 0
	}
	rejects := s.listOmittedRejects(func() (logformat.Result, error) { return parser.ParseChunk(data[:recordEnds[len(recordEnds)-1]], 1) })
	footerOffset := len(data)
	if mayHaveFooter {
		footerOffset = findFooterOffset(data, recordEnds, parser.CloneWithoutTimeCutoff())
	}
	lastRecord := s.lastRecord
	var jumpsByIndex map[int]time.Duration
	if s.findsPartEnds {
		jumpsByIndex = findTimeJumps(lastRecord, data, recordEnds, parser)
	}
	for index, end := range recordEnds {
		if jump, isFound := jumpsByIndex[index]; isFound {
			s.boundaries.addPartEnd(jump)
		}
		record := data[length:end]
		if end <= footerOffset {
			lastRecord = record
		}
		if s.isInFooter = end > footerOffset; len(rejects) > 0 && rejects[0].Offset < end {
			rejects = rejects[1:]
		} else {
			s.addRecord(record)
		}
		length = end
	}
	s.lastRecord = slices.Clone(lastRecord)
	s.addTailRecords(data, recordEnds)
	return length
}

// listOmittedRejects returns the rejects of a chunk if s.omitsRejects is set. After an error, all of its records count as valid.
func (s *sample) listOmittedRejects(parseChunk func() (logformat.Result, error)) []logformat.Reject {
	if !s.omitsRejects {
		return nil
	}
	result, _ := parseChunk()
	return result.Rejects
}

func (s *sample) readRecords(content io.Reader, buffer []byte, parser *logformat.Parser, isFinal bool) error {
	// The first pass over a growing file also omits a footer, or the sample of its gap would have records that the finished file's lacks.
	mayHaveFooter := isFinal || s.length == 0
	for pendingBytes := 0; ; {
		length, isAtEnd, err := readAvailable(content, buffer[pendingBytes:])
		if err != nil {
			return err
		}
		data, offset := buffer[:pendingBytes+length], 0
		if s.length == 0 {
			offset = min(len(data), parser.GetHeaderLength())
		}
		offset += s.addRecords(data[offset:], parser, isAtEnd && isFinal, isAtEnd && mayHaveFooter)
		if offset == 0 && !isAtEnd {
			offset = len(data) // This is padding, or a record over the limit.
		}
		if s.length += uint64(offset); isAtEnd {
			return nil
		}
		pendingBytes = copy(buffer, data[offset:])
	}
}
