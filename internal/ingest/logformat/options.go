package logformat

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardstat/shardstat/internal/model/calendar"

	"github.com/shardstat/shardstat/internal/model/schema"
)

// The values of Options.DateOrder and Options.EmptyRows.
const (
	DayFirst   = "dmy"
	MonthFirst = "mdy"

	SkipEmptyRows  = "skip"
	StoreEmptyRows = "null"
)

// Options controls how records become rows. With the zero value, everything
// that is bad or ambiguous is an error.
type Options struct {
	// Quarantine collects bad records in Result.Rejects instead of failing.
	Quarantine bool
	// IgnoredFields lists the fields to discard. "*" discards every field that matches no column.
	IgnoredFields []string
	// FieldByColumn fills columns from fields of another name. Dots select nested fields.
	FieldByColumn map[string]string
	// ConstantByColumn gives columns the same value in every row.
	ConstantByColumn map[string]string
	// TimeZone is the zone of timestamps that name none. nil is UTC.
	TimeZone *time.Location
	// DateOrder decides how to read a date such as 01/02/2024.
	DateOrder string
	// HasDecimalComma reads 0,25 instead of 0.25 in double precision columns.
	HasDecimalComma bool
	// EmptyRows decides whether a CSV row without a value is padding or a record of NULLs.
	EmptyRows string
	// GetTimeCutoff, if set, is called for each chunk. A record with an earlier time, in Unix microseconds, is bad.
	GetTimeCutoff func() int64
	// RefreshTimeCutoff, if set, is called at most once per chunk, for the first such record. Its result replaces the cutoff if it is earlier.
	RefreshTimeCutoff func() int64
	// ReserveMemory, if set, is told each increase of the memory of a chunk's result. Its error ends the parse.
	ReserveMemory func(byteCount int64) error
	// IDColumn, if not zero, is the column that identifies a record. A record in which it is NULL or empty is bad.
	IDColumn schema.ColumnID
	// NewRowCheck, if set, computes the generated columns of CheckedTable, which CheckGeneratedColumns sets.
	NewRowCheck  RowCheckFactory
	CheckedTable *schema.Table
	// RejectionCause, if not nil, makes every record a bad one. It is the cause for those that are otherwise valid.
	RejectionCause error
	// HashRecords fills Result.Hashes.
	HashRecords bool
	// Partition fills the columns for which the input has no field.
	Partition Partition
	// HasEarlierTimes ignores a zone or a fraction that has a field of its own, as releases before 0.4.0 did. It is only for comparisons.
	HasEarlierTimes bool
	kind            inputKind
	// forcesLines makes each line of JSON a record, whatever the first line is.
	forcesLines bool
	// layout is the declared layout of an access log. If it is nil, the first record decides.
	layout *accessLayout
	// verifiedMappings is shared by the copies of the options, so that a follower does not need each field again after a rotation.
	verifiedMappings *columnSet
}

// inputKind says whether the beginning of an input may decide how its other records are read.
type inputKind uint8

const (
	fileInput inputKind = iota
	// bodyInput is a request body. Any records of a log can be its first or its only ones.
	bodyInput
	// messageInput is a stream, whose Dialect may be incomplete at first.
	messageInput
)

// columnSet is a set of column names that is safe for concurrent use. A nil set stays empty.
type columnSet struct{ names sync.Map }

func (s *columnSet) add(name string) {
	if s != nil {
		s.names.Store(name, true)
	}
}

func (s *columnSet) contains(name string) (found bool) {
	if s != nil {
		_, found = s.names.Load(name)
	}
	return found
}

// OptionNames lists the parameters of ParseOptions. On the command line each is a flag, with hyphens for underscores.
var OptionNames = []string{"on_error", "ignore", "map", "set", "time_zone", "date_order", "decimal_mark", "empty_rows", "log_format"}

// ParseOptions reads the parameters in OptionNames, which the HTTP API and the command line share.
func ParseOptions(parameters url.Values) (Options, error) {
	for _, choice := range [][]string{
		{"on_error", "reject", "quarantine"},
		{"date_order", DayFirst, MonthFirst},
		{"decimal_mark", "point", "comma"},
		{"empty_rows", SkipEmptyRows, StoreEmptyRows},
	} {
		if text := parameters.Get(choice[0]); text != "" && !slices.Contains(choice[1:], text) {
			return Options{}, newInputError("%s is %q, expected %s or %s", GetFlagName(choice[0]), text, choice[1], choice[2])
		}
	}
	options := Options{
		Quarantine:       parameters.Get("on_error") == "quarantine",
		DateOrder:        parameters.Get("date_order"),
		HasDecimalComma:  parameters.Get("decimal_mark") == "comma",
		EmptyRows:        parameters.Get("empty_rows"),
		verifiedMappings: &columnSet{},
	}
	for _, list := range parameters["ignore"] {
		options.IgnoredFields = append(options.IgnoredFields, strings.Split(list, ",")...)
	}
	var err error
	if options.FieldByColumn, err = parseAssignments("map", parameters["map"]); err != nil {
		return Options{}, err
	}
	if options.ConstantByColumn, err = parseAssignments("set", parameters["set"]); err != nil {
		return Options{}, err
	}
	if name := parameters.Get("time_zone"); name != "" {
		zone, err := calendar.LoadIANAZone(name)
		if err != nil {
			return Options{}, newInputError("--time-zone is %q, expected an IANA zone name such as Europe/Berlin", name)
		}
		options.TimeZone = zone.GetLocation()
	}
	if format := parameters.Get("log_format"); format != "" {
		options.layout, err = parseLayout(format)
	}
	return options, err
}

// GetFlagName returns the command-line flag of an option. Error messages name options by their flags.
func GetFlagName(option string) string { return "--" + strings.ReplaceAll(option, "_", "-") }

func parseAssignments(option string, assignments []string) (map[string]string, error) {
	textByColumn := map[string]string{}
	for _, assignment := range assignments {
		column, text, found := strings.Cut(assignment, "=")
		if !found {
			return nil, newInputError("--%s is %q, expected COLUMN=VALUE", option, assignment)
		}
		if _, isDuplicate := textByColumn[column]; isDuplicate {
			return nil, newInputError("--%s names column %q twice", option, column)
		}
		textByColumn[column] = text
	}
	return textByColumn, nil
}

// mayBeRebatched is true for the body of a log shipper, in which any records of its log can be the first or the only ones.
func (o *Options) mayBeRebatched() bool { return o.IDColumn != 0 }

// isIgnored reports whether field may be discarded.
func (o *Options) isIgnored(field string) bool {
	return o.ignoresUnknownFields() || findName(o.IgnoredFields, field) >= 0
}

func (o *Options) ignoresUnknownFields() bool { return slices.Contains(o.IgnoredFields, "*") }

func (o *Options) reserveMemory(byteCount int) error {
	if o.ReserveMemory == nil || byteCount <= 0 {
		return nil
	}
	return o.ReserveMemory(int64(byteCount))
}

// DescribeConversion returns a text that is equal for options that give a file's fields the same columns and values.
func (o *Options) DescribeConversion() string {
	logFormat := ""
	if o.layout != nil {
		logFormat = o.layout.source
	}
	return fmt.Sprintf("%q %q %q %q %t %q %q", o.FieldByColumn, slices.Sorted(slices.Values(o.IgnoredFields)),
		o.TimeZone.String(), o.DateOrder, o.HasDecimalComma, o.EmptyRows, logFormat)
}
