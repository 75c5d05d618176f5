package loader

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// dateNameExpression matches a weekday or a month.
const dateNameExpression = `(?i:(?:mon|tues|wednes|thurs|fri|satur|sun)day|mon|tue|wed|thu|fri|sat|sun|` +
	`jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)`

// variableExpression matches what differs between the names of one log's files: a hash, a UUID, a number or a date.
const variableExpression = `(?:[[:xdigit:]]{8,}(?:-[[:xdigit:]]{4,})*|\d+|` + dateNameExpression + `)+`

var (
	variablePattern = regexp.MustCompile(variableExpression)
	// numberedLogPattern matches a suffix that may name another log, as in access.log_8443, or a rotated file of it. The group is that log's suffix.
	numberedLogPattern = regexp.MustCompile(`^([-_]\d{1,5}|\.\d{4,5})(?:\.\d{1,3}|[-_.]\d{4}-?\d\d-?\d\d.*)?$`)
	// unreadableExtensions are those of the compression formats that the loader does not read.
	unreadableExtensions = []string{".bz2", ".xz", ".lzma", ".lz", ".lz4", ".br", ".Z", ".zip", ".7z"}
)

func getStem(name string) string { return strings.TrimSuffix(name, filepath.Ext(name)) }

func hasUnreadableExtension(name string) bool {
	return slices.Contains(unreadableExtensions, filepath.Ext(name))
}

func trimCompressionExtension(name string) string {
	if extension := filepath.Ext(name); extension == ".gz" || extension == ".zst" || hasUnreadableExtension(name) {
		return getStem(name)
	}
	return name
}

// newOwnNameMatcher accepts the base names that any scheme makes of name, and none if name is not UTF-8.
// For access.log it accepts access-2.log, but not access-2.log.1, which is a rotated file of that log.
func newOwnNameMatcher(name string) func(string) bool {
	extension := filepath.Ext(name)
	pattern, _ := regexp.Compile(`^` + regexp.QuoteMeta(getStem(name)) + `(` + regexp.QuoteMeta(extension) + `)?[._-]` + variableExpression)
	return func(other string) bool {
		_, suffix, _ := strings.Cut(other, extension)
		return pattern != nil && pattern.MatchString(other) && (strings.HasPrefix(other, name) || !isRotationSuffix(suffix))
	}
}

// cutRotationNumber splits a name such as access.log.3.gz. number is 0 for any other.
func cutRotationNumber(name string) (stem string, number int) {
	name = trimCompressionExtension(name)
	if parsed, err := strconv.ParseUint(strings.TrimPrefix(filepath.Ext(name), "."), 10, 10); err == nil {
		return getStem(name), int(parsed)
	}
	return name, 0
}

// rotationScheme is what the name of one rotated file, relative to the log's directory, says about those of the others.
type rotationScheme struct {
	// pattern matches the names that differ only in a variableExpression. It is nil if the name is not UTF-8.
	// The numbers in the followed file's own name are fixed, so web1.log never claims the files of web2.log.
	pattern *regexp.Regexp
	// strictPattern also requires numbers of about the same width, so access-20240131.log does not claim the log access-2.log.
	strictPattern *regexp.Regexp
	// ownPart is the followed file's name or stem. It is empty if the name has neither, so that other logs may share the scheme.
	ownPart   string
	directory string
}

// cutOwnPart is strings.Cut at the last ownPart, unless a digit follows that.
func cutOwnPart(name, ownPart string) (before, after string, isFound bool) {
	index := strings.LastIndex(name, ownPart)
	if index < 0 {
		return "", "", false
	}
	after = name[index+len(ownPart):]
	return name[:index], after, strings.IndexAny(after, "0123456789") != 0
}

func newRotationScheme(rotatedName, followedName string) rotationScheme {
	rotatedName = trimCompressionExtension(rotatedName)
	scheme, prefix, suffix := rotationScheme{directory: filepath.Dir(rotatedName)}, rotatedName, ""
	for _, ownPart := range []string{getStem(followedName), followedName} {
		if before, after, isFound := cutOwnPart(rotatedName, ownPart); isFound {
			scheme.ownPart, prefix, suffix = ownPart, before, after
		}
	}
	compilePattern := func(formatVariable func(string) string) *regexp.Regexp {
		generalize := func(text string) string {
			return variablePattern.ReplaceAllStringFunc(regexp.QuoteMeta(text), formatVariable)
		}
		pattern, _ := regexp.Compile(`^` + generalize(prefix) + regexp.QuoteMeta(scheme.ownPart) + generalize(suffix) + `$`)
		return pattern
	}
	scheme.pattern, scheme.strictPattern = compilePattern(func(string) string { return variableExpression }), compilePattern(formatStrictExpression)
	return scheme
}

// formatStrictExpression lets a number gain or lose one digit, and a rotation number lose any. A long number may be a hash.
func formatStrictExpression(variable string) string {
	const maxRotationDigits = 3
	switch {
	case strings.Trim(variable, "0123456789") != "":
		return variableExpression
	case len(variable) <= maxRotationDigits:
		return fmt.Sprintf(`\d{1,%d}`, len(variable)+1)
	}
	return fmt.Sprintf(`[[:xdigit:]]{%d,%d}`, len(variable)-1, len(variable)+1)
}

// provesOwnName reports whether name is that of a rotated file of the followed log.
func (s rotationScheme) provesOwnName(name string) bool {
	return s.ownPart != "" && s.matchesNameStrictly(name)
}

func (s rotationScheme) matchesNameStrictly(name string) bool {
	return s.matchesName(name) && s.strictPattern != nil && s.strictPattern.MatchString(trimCompressionExtension(name))
}

func (s rotationScheme) matchesName(name string) bool {
	return s.pattern != nil && s.pattern.MatchString(trimCompressionExtension(name))
}

// mayGiveName also covers the names that differ in more than the pattern allows, such as a random suffix.
func (s rotationScheme) mayGiveName(name string) bool {
	if s.ownPart == "" {
		return filepath.Dir(name) == s.directory
	}
	_, _, isFound := cutOwnPart(name, s.ownPart)
	return isFound && filepath.Dir(name) == s.directory
}
