package workload

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/value"
)

// SectionCount is the number of first path segments of URL keys.
const SectionCount = 8

var (
	sectionPrefixes   = [SectionCount]string{"/video/", "/images/", "/assets/", "/downloads/", "/audio/", "/static/js/", "/fonts/", "/api/v2/"}
	sectionExtensions = [SectionCount]string{".mp4", ".jpg", ".css", ".tar.gz", ".m4a", ".min.js", ".woff2", ".json"}
	pathWords         = [32]string{
		"archive", "banner", "catalog", "chapter", "cover", "default", "episode", "gallery",
		"header", "highlights", "icon", "index", "landing", "large", "live", "main",
		"mobile", "news", "original", "player", "preview", "product", "release", "segment",
		"small", "sports", "summer", "theme", "thumbnail", "trailer", "update", "vendor",
	}
)

func (d *Dataset) listNarrowColumns() []Column {
	columns := []Column{
		newNumberColumn(TimeColumn, "ts", value.Timestamp),
		newNumberColumn(KeyColumn, "object_id", value.Bigint),
		newNumberColumn(ValueColumn, "response_bytes", value.Bigint),
		newNumberColumn(CustomerColumn, "customer", value.Bigint),
	}
	if d.Spec.KeyType == URLKeys {
		columns[KeyColumn-1] = newTextColumn(KeyColumn, "object_id", appendNarrowURL, parseNarrowURL)
		columns[CustomerColumn-1] = newEnumeratedColumn(CustomerColumn, "customer", listTexts(narrowCustomerCount, func(customer int) string {
			return fmt.Sprintf("c%03d.example.com", customer)
		}))
	}
	return columns
}

// appendNarrowURL appends a URL such as /video/2024/07/sports-trailer-9f86d081884c7d65.mp4. The low bits of code are its section.
func appendNarrowURL(buffer []byte, code int64) []byte {
	section, choices := uint64(code)%SectionCount, scramble(uint64(code))
	month := byte(1 + choices>>32%12)
	buffer = append(buffer, sectionPrefixes[section]...)
	buffer = append(buffer, '2', '0', '2', '2'+byte(choices>>10%4), '/', '0'+month/10, '0'+month%10, '/')
	buffer = append(append(buffer, pathWords[choices%32]...), '-')
	buffer = append(append(buffer, pathWords[choices>>5%32]...), '-')
	return append(appendHex(buffer, uint64(code), 16), sectionExtensions[section]...)
}

func parseNarrowURL(text string) int64 {
	return int64(parseHex(text[strings.LastIndexByte(text, '-')+1:], 16))
}

// appendHex appends the low digitCount hexadecimal digits of number.
func appendHex(buffer []byte, number uint64, digitCount int) []byte {
	for shift := 4 * (digitCount - 1); shift >= 0; shift -= 4 {
		buffer = append(buffer, "0123456789abcdef"[number>>shift&15])
	}
	return buffer
}

// parseHex reads the first digitCount digits of text. It returns 0 if they are malformed.
func parseHex(text string, digitCount int) uint64 {
	number, _ := strconv.ParseUint(text[:min(len(text), digitCount)], 16, 64)
	return number
}
