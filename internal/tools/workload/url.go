package workload

import (
	"slices"
	"strings"
)

// The code of a request log's URL has 60 bits, so that conditions on the text are conditions on bits:
//
//	owner (13) | content type (4) | is signed (1) | object ID (42)
const (
	signedShift  = 42
	contentShift = 43
	ownerShift   = 47
	urlCodeBits  = 60

	objectIDMask = 1<<signedShift - 1
	contentMask  = 15 << contentShift
	urlCodeMask  = 1<<urlCodeBits - 1
	// commonOwner is the owner of the paths that all customers serve.
	commonOwner = logCustomerCount
)

// contentType is a directory and an extension, with the log-normal parameters of its objects' sizes.
type contentType struct {
	directory, extension string
	logMean, logSigma    float64
}

// An ordinary object has one of the first archiveContent content types.
const archiveContent = 10

var (
	contentTypes = [...]contentType{
		{"img", ".jpg", 10.8, 1.2}, {"img", ".jpg", 10.8, 1.2}, {"img", ".webp", 10, 1.2}, {"img", ".png", 9.5, 1.5},
		{"js", ".js", 10, 1.4}, {"css", ".css", 9.3, 1.1}, {"api", "", 7, 1.3}, {"api", "", 7, 1.3},
		{"video", ".mp4", 15, 1.5}, {"video", ".ts", 13.8, 0.6},
		archiveContent: {"archive", ".bin", 13, 1},
	}
	urlDirectories = [16]string{
		"assets", "static", "media", "content", "v2", "public", "uploads", "catalog",
		"live", "vod", "thumbs", "release", "products", "users", "2026", "hd",
	}
)

// A URL shows its code as 15 digits that look random: a Feistel network on two halves of 30 bits.
func permuteURLCode(code uint64, rounds [3]uint64) uint64 {
	const halfBits, halfMask = urlCodeBits / 2, 1<<(urlCodeBits/2) - 1
	left, right := code>>halfBits, code&halfMask
	for _, round := range rounds {
		left, right = right, left^drawBits(right, round)&halfMask
	}
	return right<<halfBits | left
}

// appendURL appends a URL of 40 to 120 bytes, such as /5e55-c0000/img/static/v2/9f86d081884c7d6.jpg.
func (l *requestLog) appendURL(buffer []byte, code int64) []byte {
	start, content, choices := len(buffer), &contentTypes[code&contentMask>>contentShift], scramble(uint64(code))
	buffer = append(append(append(append(buffer, '/'), l.owners[code>>ownerShift]...), '/'), content.directory...)
	for pathLength, words := 24+int(choices%50), drawBits(choices, 1); len(buffer)-start < pathLength; words = words>>4 | words<<60 {
		buffer = append(append(buffer, '/'), urlDirectories[words&15]...)
	}
	buffer = append(appendHex(append(buffer, '/'), permuteURLCode(uint64(code), [3]uint64{1, 2, 3}), 15), content.extension...)
	if code>>signedShift&1 != 0 {
		buffer = appendHex(append(buffer, "?s="...), drawBits(choices, 2), 14)
	}
	return buffer
}

func parseURL(text string) int64 {
	code := int64(permuteURLCode(parseHex(text[strings.LastIndexByte(text, '/')+1:], 15), [3]uint64{3, 2, 1}) & urlCodeMask)
	if code>>ownerShift > commonOwner || code&contentMask>>contentShift > archiveContent {
		return 0
	}
	return code
}

// FindRarestKey returns a row of records that no record of another batch is likely to equal. A NarrowTable's
// times are fine enough for that. Otherwise it is the row with the largest object ID, which is the least popular,
// among those that are not late.
func (d *Dataset) FindRarestKey(records *Records) (rarestRow int) {
	times := records[TimeColumn]
	minTime, largestID := slices.Max(times[:min(len(times), 2)])-Minute, int64(-1)
	for row, code := range records[KeyColumn] {
		if d.requestLog != nil && code&objectIDMask > largestID && times[row] >= minTime {
			rarestRow, largestID = row, code&objectIDMask
		}
	}
	return rarestRow
}
