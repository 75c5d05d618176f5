package pgwire

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardstat/shardstat/internal/model/calendar"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// setting defines one session setting.
type setting struct {
	name, defaultValue string
	// isReported settings are sent to the client whenever they change.
	isReported bool
	// normalize validates a new value and returns its canonical form. Nil admits only defaultValue.
	normalize func(string) (string, bool)
}

// The settings that affect statements.
const (
	timeZoneSetting    = "TimeZone"
	timeoutSetting     = "statement_timeout"
	minMessagesSetting = "client_min_messages"
	snapshotSetting    = "shardstat.snapshot"
	// readOnlySetting starts each transaction with the value of defaultReadOnlySetting.
	readOnlySetting        = "transaction_read_only"
	defaultReadOnlySetting = "default_transaction_read_only"
	noCacheSetting         = "shardstat.no_cache"
)

var settingDefinitions = [...]setting{
	{timeZoneSetting, "UTC", true, normalizeZone},
	{timeoutSetting, "0", false, normalizeTimeout},
	{minMessagesSetting, "notice", false, normalizeMessageLevel},
	{snapshotSetting, "", false, keepValue},
	{noCacheSetting, "off", false, normalizeBoolean},
	{readOnlySetting, "off", false, normalizeBoolean},
	{defaultReadOnlySetting, "off", true, normalizeBoolean},
	{"jit", "off", false, nil},
	{"default_table_access_method", "heap", false, nil},
	{"in_hot_standby", "off", true, nil},
	{"application_name", "", true, keepValue},
	{"client_encoding", "UTF8", true, normalizeEncoding},
	{"DateStyle", "ISO, MDY", true, normalizeDateStyle},
	{"extra_float_digits", "1", false, normalizeFloatDigits},
	{"search_path", "public", false, keepValue},
	{"integer_datetimes", "on", true, nil},
	{"IntervalStyle", "postgres", true, nil},
	{"server_encoding", "UTF8", true, nil},
	{"server_version", sql.ServerVersion, true, nil},
	{"server_version_num", sql.ServerVersionNumber, false, nil},
	{"max_identifier_length", "63", false, nil},
	{"standard_conforming_strings", "on", true, nil},
	{"transaction_isolation", "read committed", false, nil},
}

func keepValue(text string) (string, bool) { return text, true }

func normalizeZone(name string) (string, bool) {
	zone, err := calendar.LoadZone(name)
	return zone.String(), err == nil
}

func normalizeMessageLevel(level string) (string, bool) {
	level = strings.ToLower(level)
	return level, slices.Contains([]string{"log", "info", "notice", "warning", "error"}, level)
}

func normalizeBoolean(text string) (string, bool) {
	switch strings.ToLower(text) {
	case "on", "true", "1":
		return "on", true
	case "off", "false", "0":
		return "off", true
	}
	return "", false
}

// normalizeEncoding admits the encodings that need no conversion.
func normalizeEncoding(name string) (string, bool) {
	name = strings.ToUpper(strings.Trim(name, "'"))
	if name == "SQL_ASCII" {
		return name, true
	}
	return "UTF8", name == "UTF8" || name == "UTF-8" || name == "UNICODE"
}

func normalizeDateStyle(style string) (string, bool) {
	return "ISO, MDY", strings.HasPrefix(strings.ToUpper(style), "ISO")
}

// normalizeFloatDigits admits the values that select the shortest exact text of a float. With any lower one, PostgreSQL rounds it.
func normalizeFloatDigits(text string) (string, bool) {
	const maxFloatDigits = 3
	digitCount, err := strconv.Atoi(strings.TrimSpace(text))
	return strconv.Itoa(digitCount), err == nil && digitCount >= 1 && digitCount <= maxFloatDigits
}

func normalizeTimeout(text string) (string, bool) {
	timeout, err := parseTimeout(text)
	return text, err == nil && timeout >= 0
}

// parseTimeout reads milliseconds, or a number with the unit ms, s, min or h.
func parseTimeout(text string) (time.Duration, error) {
	if _, err := strconv.Atoi(text); err == nil {
		text += "ms"
	}
	return time.ParseDuration(strings.NewReplacer(" ", "", "min", "m").Replace(text))
}

func findSetting(name string) (setting, error) {
	for _, definition := range settingDefinitions {
		if strings.EqualFold(definition.name, name) {
			return definition, nil
		}
	}
	return setting{}, newStateError(undefinedObject, "unrecognized configuration parameter %q", name)
}

// settings maps the name of every setting to its valid value. It is never modified once built.
type settings map[string]string

// Spaces separate the options of a startup message, unless a backslash precedes them.
var (
	optionPattern       = regexp.MustCompile(`(?s)(?:\\.|[^\s\\])+`)
	optionEscapePattern = regexp.MustCompile(`(?s)\\(.)`)
)

// newInitialSettings applies a startup message to the defaults as PostgreSQL does: the options in their order, and then the other parameters.
func newInitialSettings(parameters map[string]string) (initial settings, err error) {
	initial = settings{}
	for _, definition := range settingDefinitions {
		initial[definition.name] = definition.defaultValue
	}
	for _, option := range optionPattern.FindAllString(parameters["options"], -1) {
		if option = optionEscapePattern.ReplaceAllString(option, "$1"); option == "-c" {
			continue
		}
		name, text, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(option, "-c"), "--"), "=")
		if initial, err = initial.withValue(strings.ReplaceAll(name, "-", "_"), text); err != nil {
			return nil, err
		}
	}
	textByName := map[string]string{}
	for name, text := range parameters {
		if name == "user" || name == "database" || name == "options" {
			continue
		}
		// PostgreSQL takes the last of two spellings, but pgproto3 does not keep their order.
		if other, isRepeated := textByName[strings.ToLower(name)]; isRepeated && other != text {
			return nil, newStateError(invalidValue, "the startup message sets %q to both %q and %q", name, other, text)
		}
		textByName[strings.ToLower(name)] = text
		if initial, err = initial.withValue(name, text); err != nil {
			return nil, err
		}
	}
	return initial, nil
}

func (s settings) withValue(name, text string) (settings, error) {
	definition, err := findSetting(name)
	if err = cmp.Or(err, checkEncoding(text)); err != nil {
		return nil, err
	}
	normalized, isValid := definition.defaultValue, strings.EqualFold(text, definition.defaultValue)
	if definition.normalize != nil {
		normalized, isValid = definition.normalize(text)
	}
	if !isValid {
		return nil, newStateError(invalidValue, "invalid or unsupported value for parameter %q: %q (its default is %q)",
			definition.name, text, definition.defaultValue)
	}
	changed := maps.Clone(s)
	changed[definition.name] = strings.Clone(normalized) // It must not keep the text of its whole message alive.
	return changed, nil
}

// countChangedBytes returns the size of the values that differ from those of initial, which the startup message bounds.
func (s settings) countChangedBytes(initial settings) (byteCount int64) {
	for name, text := range s {
		if text != initial[name] {
			byteCount += int64(len(text))
		}
	}
	return byteCount
}

// apply returns the settings after statement, given the session's initial ones.
func (s settings) apply(statement *sql.Set, initial settings) (settings, error) {
	switch definition, _ := findSetting(statement.Name); {
	case !statement.IsDefault:
		return s.withValue(statement.Name, statement.Value)
	case statement.Name == "all":
		return initial.withValue(readOnlySetting, s[readOnlySetting]) // RESET ALL must not make a transaction writable.
	default:
		return s.withValue(statement.Name, initial[definition.name])
	}
}

func (s settings) getZone() calendar.Zone {
	zone, _ := calendar.LoadZone(s[timeZoneSetting]) // Validated by withValue.
	return zone
}

func (s settings) newRequest(parsed sql.Parsed, parameters []sql.Parameter) Request {
	timeout, _ := parseTimeout(s[timeoutSetting]) // Validated by withValue.
	return Request{
		Statement: parsed.Statement, SQL: parsed.Text, Parameters: parameters,
		Zone: s.getZone(), Snapshot: s[snapshotSetting], NoCache: s[noCacheSetting] == "on", Timeout: timeout, Settings: s,
	}
}
