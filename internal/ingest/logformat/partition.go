package logformat

import (
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
)

// hiveNullValue is how Hive and Spark spell NULL in the name of a directory. DuckDB writes NULL.
const hiveNullValue = "__HIVE_DEFAULT_PARTITION__"

// Partition holds the fields that a partitioned export keeps only in the names of its directories, as in
// export/customer=a/data.parquet. The keys are normalized names. An empty value is NULL.
type Partition map[string]string

// ParsePartition returns the partition of the file at path. If a key occurs twice, the inner directory counts.
func ParsePartition(path string) Partition {
	partition := Partition{}
	for directory := range strings.SplitSeq(filepath.ToSlash(filepath.Dir(path)), "/") {
		key, text, found := strings.Cut(directory, "=")
		if !found || key == "" {
			continue
		}
		if text == hiveNullValue || text == "NULL" {
			text = ""
		}
		partition[normalizeName(unescapeDirectoryName(key))] = unescapeDirectoryName(text)
	}
	return partition
}

// unescapeDirectoryName keeps a name that is not percent-encoded, such as "100%".
func unescapeDirectoryName(name string) string {
	if unescaped, err := url.PathUnescape(name); err == nil {
		return unescaped
	}
	return name
}

// DescribePartition returns a text that is equal for two parsers of equal content if their Options.Partition gives their
// records the same values. It is empty if the partition fills no column.
func (m *rowMapping) DescribePartition() string {
	if len(m.usedPartition) == 0 {
		return ""
	}
	return fmt.Sprintf("%q", map[string]string(m.usedPartition))
}

// bindPartition fills each column that has no binding from the partition's field of its name, if there is one.
func (m *rowMapping) bindPartition(binder *binder) error {
	for _, column := range binder.table.Columns {
		key, found := binder.findPartitionKey(column)
		if !found || m.isBound(column) {
			continue
		}
		text := m.options.Partition[key]
		if err := m.addConstant(column, newJoinedCell([]byte(text))); err != nil {
			return newInputError("directory %s, column %q: value %s %w", quoteExcerpt(key+"="+text), column.Name, quoteExcerpt(text), err)
		}
		m.usePartitionKey(key)
	}
	return nil
}

func (m *rowMapping) usePartitionKey(key string) {
	if m.usedPartition == nil {
		m.usedPartition = Partition{}
	}
	m.usedPartition[key] = m.options.Partition[key]
}

// addPartitionToHash treats the fields of the partition as fields of the record, so that it has the same hash in any partitioning.
func (m *rowMapping) addPartitionToHash(hashRecord recordHasher) recordHasher {
	var hasher fieldHasher
	for key, text := range m.usedPartition {
		hasher.addField(&hashedField{name: key, timeIndex: -1}, []byte(text))
	}
	if hasher.sum == 0 {
		return hashRecord
	}
	return func(record []byte, cells []cell) RecordHash {
		hash := hashRecord(record, cells)
		if !hash.IsRequestID {
			hash.Value += hasher.sum
		}
		return hash
	}
}
