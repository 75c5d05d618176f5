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

// maxRotationDigits is the width of the largest number that counts rotations. A wider one is a date or a port.
const maxRotationDigits = 3

var (
	variablePattern = regexp.MustCompile(variableExpression)
	// numberSuffixPattern matches the suffix of access.log.1, and dateSuffixPattern that of access.log-20240131.
	numberSuffixPattern = regexp.MustCompile(`^\.\d{1,3}$`)
	dateSuffixPattern   = regexp.MustCompile(`^[._-](?:\d[._:T-]*){6,}$`)
	// numberedLogPattern matches a suffix that may name another log, as in access.log_8443, or a rotated file of that log.
	numberedLogPattern = regexp.MustCompile(`^[._-]\d{1,5}(?:\.\d{1,3}|[-_.]\d{4}-?\d\d-?\d\d.*)?$`)
	readableExtensions = []string{".gz", ".zst", ".xz", ".lzma", ".bz2", ".lz4"}
	// unreadableExtensions are those of the compression formats that the loader does not read.
	unreadableExtensions = []string{".lz", ".br", ".Z", ".zip", ".7z"}
)

func getStem(name string) string { return strings.TrimSuffix(name, filepath.Ext(name)) }

func hasUnreadableExtension(name string) bool {
	return slices.Contains(unreadableExtensions, filepath.Ext(name))
}

func trimCompressionExtension(name string) string {
	if slices.Contains(readableExtensions, filepath.Ext(name)) || hasUnreadableExtension(name) {
		return getStem(name)
	}
	return name
}

// isUsualName reports whether name extends liveName by a number or a date, as access.log.1 and access.log-20240131.gz do.
func isUsualName(name, liveName string) bool {
	suffix, hasPrefix := strings.CutPrefix(trimCompressionExtension(name), liveName)
	return hasPrefix && (numberSuffixPattern.MatchString(suffix) || (dateSuffixPattern.MatchString(suffix) && !numberedLogPattern.MatchString(suffix)))
}

// listLiveNames returns the names for which name is a usual one, the longest first.
func listLiveNames(name string) (liveNames []string) {
	for length := len(name) - 1; length > 0; length-- {
		if isUsualName(name, name[:length]) {
			liveNames = append(liveNames, name[:length])
		}
	}
	return liveNames
}

// isDerivedName reports whether some rotation may make the base name name of liveName. For access.log it
// accepts access-2.log, but neither access-2.log.1, which is a rotated file of that log, nor a backup such as access.log.1.bak.
func isDerivedName(name, liveName string) bool {
	name, extension := trimCompressionExtension(name), filepath.Ext(liveName)
	suffix, extendsName := strings.CutPrefix(name, liveName)
	if !extendsName {
		var hasStem bool
		if suffix, hasStem = strings.CutPrefix(name, getStem(liveName)); !hasStem || (strings.Contains(suffix, extension) && filepath.Ext(name) != extension) {
			return false
		}
	}
	location := variablePattern.FindStringIndex(suffix)
	return location != nil && location[0] == 1 && strings.ContainsAny(suffix[:1], "._-") && filepath.Ext(name) != ".bak"
}

// cutRotationNumber splits a name such as old/access.log.3.gz or access.3.log into its number and the rest. number is -1 for any other name.
func cutRotationNumber(name, liveName string) (series string, number int) {
	directory, base := filepath.Split(trimCompressionExtension(name))
	for _, parts := range [][2]string{{liveName, ""}, {getStem(liveName), filepath.Ext(liveName)}} {
		rest, hasPrefix := strings.CutPrefix(base, parts[0])
		suffix, hasSuffix := strings.CutSuffix(rest, parts[1])
		if hasPrefix && hasSuffix && numberSuffixPattern.MatchString(suffix) {
			number, _ = strconv.Atoi(suffix[1:]) // The pattern has only digits.
			return directory + parts[0], number
		}
	}
	return "", -1
}

// rotationNames tells the rotated files of a log from the other files near it. All names are relative to the log's directory.
type rotationNames struct {
	liveName string
	// schemes come from the names that files of the log are known to have got, the latest last.
	schemes []rotationScheme
}

func newRotationNames(liveName string, knownNames []string) rotationNames {
	names := rotationNames{liveName: liveName}
	for _, name := range knownNames {
		names.schemes = append(names.schemes, newRotationScheme(name, liveName))
	}
	return names
}

// selectRotated returns those of names that belong to the log. An uncompressed file with a number may be the live log of
// a port, as access.log.80 is. It belongs only if consecutive numbers connect it to 1, to an archive or to a known name.
func (n rotationNames) selectRotated(names []string) []string {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		isKnown := slices.ContainsFunc(n.schemes, func(scheme rotationScheme) bool { return scheme.provesOwnName(name) })
		return hasUnreadableExtension(name) || (!isKnown && !isUsualName(name, n.liveName))
	})
	type numberedName struct {
		series string
		number int
	}
	isPresent, isConnected := map[numberedName]bool{}, map[numberedName]bool{}
	var pending []numberedName
	for _, name := range names {
		series, number := cutRotationNumber(name, n.liveName)
		if isPresent[numberedName{series, number}] = true; number <= 1 || trimCompressionExtension(name) != name {
			pending = append(pending, numberedName{series, number})
		}
	}
	for _, scheme := range n.schemes {
		series, number := cutRotationNumber(scheme.knownName, n.liveName)
		pending = append(pending, numberedName{series, number}, numberedName{series, number - 1}, numberedName{series, number + 1})
	}
	for ; len(pending) > 0; pending = pending[1:] {
		if next := pending[0]; isPresent[next] && !isConnected[next] {
			isConnected[next] = true
			pending = append(pending, numberedName{next.series, next.number - 1}, numberedName{next.series, next.number + 1})
		}
	}
	return slices.DeleteFunc(names, func(name string) bool {
		series, number := cutRotationNumber(name, n.liveName)
		return !isConnected[numberedName{series, number}]
	})
}

// rotationScheme is what the name of one rotated file, relative to the log's directory, says about those of the others.
type rotationScheme struct {
	knownName string
	// pattern matches the names that differ only in a variableExpression. It is nil if the name is not UTF-8.
	// The numbers in the followed file's own name are fixed, so web1.log never claims the files of web2.log.
	pattern *regexp.Regexp
	// strictPattern also requires numbers of about the same width, so access-20240131.log does not claim the log access-2.log.
	strictPattern *regexp.Regexp
	// ownPart is the followed file's name or stem. It is empty if the name has neither, so that other logs may share the scheme.
	ownPart string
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

func newRotationScheme(knownName, liveName string) rotationScheme {
	scheme, prefix, suffix := rotationScheme{knownName: knownName}, trimCompressionExtension(knownName), ""
	for _, ownPart := range []string{getStem(liveName), liveName} {
		if before, after, isFound := cutOwnPart(trimCompressionExtension(knownName), ownPart); isFound {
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
	switch {
	case strings.Trim(variable, "0123456789") != "":
		return variableExpression
	case len(variable) <= maxRotationDigits:
		return fmt.Sprintf(`\d{1,%d}`, len(variable)+1)
	}
	return fmt.Sprintf(`[[:xdigit:]]{%d,%d}`, len(variable)-1, len(variable)+1)
}

// provesOwnName reports whether name is that of a rotated file of the followed log. A name without a number or a date, such
// as access.log.bak, proves nothing, because a person has chosen it and may give it to any other file.
func (s rotationScheme) provesOwnName(name string) bool {
	return s.ownPart != "" && s.matchesNameStrictly(name) && s.hasVariable()
}

func (s rotationScheme) hasVariable() bool {
	return variablePattern.MatchString(strings.Replace(trimCompressionExtension(s.knownName), s.ownPart, "", 1))
}

func (s rotationScheme) matchesNameStrictly(name string) bool {
	return s.matchesName(name) && s.strictPattern != nil && s.strictPattern.MatchString(trimCompressionExtension(name))
}

func (s rotationScheme) matchesName(name string) bool {
	return s.pattern != nil && s.pattern.MatchString(trimCompressionExtension(name))
}

// mayGiveName also covers the names that differ in more than the pattern allows, such as a random suffix.
func (s rotationScheme) mayGiveName(name string) bool {
	_, _, hasOwnPart := cutOwnPart(name, s.ownPart)
	return filepath.Dir(name) == filepath.Dir(s.knownName) && (s.ownPart == "" || hasOwnPart)
}
