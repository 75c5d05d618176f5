package workload

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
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

// GetIntegerKey returns the object_id of keyID under IntegerKeys. Distinct IDs have distinct keys.
func (d *Dataset) GetIntegerKey(keyID uint64) int64 { return int64(drawBits(d.Spec.Seed, keyID)) }

// GetSection returns the index of the first path segment of keyID's URL.
func (d *Dataset) GetSection(keyID uint64) int {
	return int(uint64(d.GetIntegerKey(keyID)) % SectionCount)
}

// AppendKey appends the object_id of keyID as clients see it: a decimal integer, or a
// URL such as /video/2024/07/sports-trailer-9f86d081884c7d65.mp4.
func (d *Dataset) AppendKey(buffer []byte, keyID uint64) []byte {
	key := d.GetIntegerKey(keyID)
	if d.Spec.KeyType == IntegerKeys {
		return strconv.AppendInt(buffer, key, 10)
	}
	section, choices := d.GetSection(keyID), scramble(uint64(key))
	month := byte(1 + choices>>32%12)
	buffer = append(buffer, sectionPrefixes[section]...)
	buffer = append(buffer, '2', '0', '2', '2'+byte(choices>>10%4), '/', '0'+month/10, '0'+month%10, '/')
	buffer = append(append(buffer, pathWords[choices%32]...), '-')
	buffer = append(append(buffer, pathWords[choices>>5%32]...), '-')
	var digest [8]byte
	binary.BigEndian.PutUint64(digest[:], uint64(key))
	return append(hex.AppendEncode(buffer, digest[:]), sectionExtensions[section]...)
}

// AppendCustomer appends customer as clients see it: a decimal integer, or a host name.
func (d *Dataset) AppendCustomer(buffer []byte, customer uint16) []byte {
	if d.Spec.KeyType == IntegerKeys {
		return strconv.AppendUint(buffer, uint64(customer), 10)
	}
	buffer = append(buffer, 'c', '0'+byte(customer/100), '0'+byte(customer/10%10), '0'+byte(customer%10))
	return append(buffer, ".example.com"...)
}
