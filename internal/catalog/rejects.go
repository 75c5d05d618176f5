package catalog

import (
	"strconv"
	"strings"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// ParseRejectsLoadID is the inverse of GetRejectsLoadID.
func ParseRejectsLoadID(id string) (table schema.TableID, loadID string, isValid bool) {
	separator := strings.LastIndexByte(id, '@')
	number, err := strconv.ParseUint(id[separator+1:], 10, 32)
	if separator < 0 || err != nil {
		return 0, "", false
	}
	return schema.TableID(number), id[:separator], true
}
