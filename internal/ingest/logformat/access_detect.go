package logformat

import (
	"bytes"
	"errors"
	"net/netip"
	"regexp"
	"strings"
)

const commonLogTimeLength = len("02/Jan/2006:15:04:05 -0700")

// The layouts that are detected. Either may continue with a quoted referer and user agent.
const (
	detectedFormat            = `$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent`
	detectedVirtualHostFormat = "$host " + detectedFormat
)

var (
	// accessLogSignPattern matches what an access log of any layout is likely to have: a time as in the common log format, or a request line.
	accessLogSignPattern = regexp.MustCompile(`\d\d/[A-Z][a-z]{2}/\d{4}:\d\d:\d\d:\d\d|\b[A-Z]{3,7} /\S* HTTP/\d`)
	// The last label of a name begins with a letter, unlike that of a time. A server's port has at most four digits in practice, and a client's port has five.
	virtualHostPattern = regexp.MustCompile(`^(?:(?:(?:\d+\.){3}\d+|\[[\da-fA-F:.]+\]):\d{1,4}|(?:[\w*-]*\.)*[A-Za-z_][\w-]*\.?(?::\d+)?)$`)
)

var errAmbiguousOrigin = errors.New("its first field could be the host, a proxy or the client")

// findFirstRecord returns the first line of head that is neither blank nor a comment, and its offset. It is nil if there is none.
func findFirstRecord(head []byte, newline byte) (record []byte, offset int) {
	for {
		start, end := findLine(head[offset:], newline, true)
		if end == 0 {
			return nil, offset
		}
		if record = trimPadding(trimTerminator(head[offset+start : offset+end])); len(record) > 0 && record[0] != '#' {
			return record, offset + start
		}
		offset += end
	}
}

// layoutVoteCount is the number of records that decide the layout of a log whose bad records are quarantined, or whose first record has mayHaveUserWithDash.
const layoutVoteCount = 32

// layoutVotes counts the records with one layout, or the ambiguous ones. record is the first of them.
type layoutVotes struct {
	record        []byte
	offset, count int
}

// voteOnLayout returns the largest group of the first records. A client can make its own line look like another
// layout. As the first line, that would quarantine all others, or decide how to read a log that is ambiguous.
func (p *Parser) voteOnLayout(head []byte) (winner layoutVotes) {
	const ambiguousFormat = ""
	votesByFormat, recordCount := map[string]layoutVotes{}, 0
	for offset := 0; recordCount < layoutVoteCount; recordCount++ {
		record, distance := findFirstRecord(head[offset:], p.newline)
		if offset += distance; record == nil {
			break
		}
		if layout, err := detectLayout(record); err == nil || errors.Is(err, errAmbiguousOrigin) {
			format := ambiguousFormat
			if err == nil {
				format = layout.source
			}
			votes := votesByFormat[format]
			if votes.count++; votes.count == 1 {
				votes.record, votes.offset = record, offset
			}
			if votesByFormat[format] = votes; votes.count > winner.count {
				winner = votes
			}
		}
		_, end := findLine(head[offset:], p.newline, true)
		offset += end
	}
	p.isProvisional = recordCount < layoutVoteCount
	// The layout with a host also matches the ambiguous records, so it must not win a tie with them.
	if ambiguous := votesByFormat[ambiguousFormat]; ambiguous.count == winner.count && votesByFormat[detectedFormat].count < winner.count {
		return ambiguous
	}
	return winner
}

// mayHaveUserWithDash reports whether record begins with an address and two "-", and still is ambiguous. Any client can cause that with its user name.
func mayHaveUserWithDash(record []byte) bool {
	_, afterFirst := cutList(string(getMessage(record)))
	if !strings.HasPrefix(afterFirst, "- - ") {
		return false
	}
	_, err := detectLayout(record)
	return errors.Is(err, errAmbiguousOrigin)
}

// IsProvisional reports whether further records could change the layout, so that a grown input needs a new Parser.
func (p *Parser) IsProvisional() bool { return p.isProvisional }

// provisionalError is a refusal of the layout that further records could lift.
type provisionalError struct{ error }

func (e provisionalError) Unwrap() error { return e.error }

// IsProvisionalError reports whether NewParser might not return err for a longer head.
func IsProvisionalError(err error) bool {
	_, isProvisional := errors.AsType[provisionalError](err)
	return isProvisional
}

// detectLayout returns the layout of one record.
func detectLayout(record []byte) (*accessLayout, error) {
	header, record := openEnvelope(record).kind, getMessage(record)
	requestStart := findRequestStart(record)
	if requestStart < 0 {
		return nil, errors.New(`it has no [02/Jan/2006:15:04:05 -0700] followed by a quoted request`)
	}
	format, err := chooseFormat(string(record[:requestStart-len(`[] "`)-commonLogTimeLength]))
	if err != nil {
		return nil, err
	}
	if header == timeHeader && format == detectedVirtualHostFormat {
		return nil, errors.New("the name after its timestamp prefix could be the requested host or the machine that logged it")
	}
	layout, err := newDetectedLayout(format)
	if err != nil {
		return nil, err
	}
	matcher := layout.newProbeMatcher()
	if matcher.matchLine(record) != nil {
		return nil, errors.New("the request is not followed by a status, a size, and then a quoted field or the end of the line")
	}
	layout.hasTrailer = matcher.cells[len(layout.fields)-1].kind != nullCell
	return layout, nil
}

func newDetectedLayout(format string) (*accessLayout, error) {
	layout, err := parseLayout(format + "$" + trailerField)
	if err != nil {
		return nil, err
	}
	layout.source, layout.isDetected = format, true
	// The server may log the Host and X-Forwarded-For headers here, whose values it does not check.
	for index := range layout.fields {
		switch field := &layout.fields[index]; field.name {
		case "host":
			field.grammar = wordGrammar
			field.isPossible = isDetectedHost
		case "remote_addr":
			field.grammar = listGrammar
		}
	}
	return layout, nil
}

// isDetectedHost accepts a trailing comma, which a client can send, unless it follows an address, as in a list of clients.
func isDetectedHost(value []byte) bool {
	if isList(value) {
		return true
	}
	_, addressErr := netip.ParseAddr(strings.TrimSuffix(string(value), ","))
	return addressErr != nil
}

// chooseFormat decides whether origin, the text before the time, is `client - user ` or `host client - user `.
func chooseFormat(origin string) (string, error) {
	first, afterFirst := cutList(origin)
	second, afterSecond := cutList(afterFirst)
	_, addressErr := netip.ParseAddr(first)
	isHost := addressErr != nil && virtualHostPattern.MatchString(first)
	user, hasIdent := strings.CutPrefix(afterSecond, "- ")
	switch {
	case hasColonPrefix([]byte(first)):
		return "", errors.New("its first field has a prefix that ends with a colon, as grep writes without -h")
	case second == "-" && afterSecond != "" && (!hasIdent || user == ""):
		return detectedFormat, nil
	case isHost && hasIdent && user != "":
		return detectedVirtualHostFormat, nil
	case hasIdent && user != "":
		return "", errAmbiguousOrigin
	}
	return "", errors.New("the fields before the time are not `client - user` or `host client - user`")
}

// cutList cuts a listShape value and the space after it from text.
func cutList(text string) (list, rest string) {
	length := measureList([]byte(text))
	return text[:length], strings.TrimPrefix(text[length:], " ")
}

// findRequestStart returns the offset after the first `[time] "` in text, or -1.
func findRequestStart(text []byte) int {
	for offset := commonLogTimeLength + 1; offset < len(text); offset++ {
		bracket := bytes.IndexByte(text[offset:], ']')
		if bracket < 0 {
			break
		}
		offset += bracket
		timeStart := offset - commonLogTimeLength
		if bytes.HasPrefix(text[offset:], []byte(`] "`)) && text[timeStart-1] == '[' && isCommonLogTime(text[timeStart:offset]) {
			return offset + len(`] "`)
		}
	}
	return -1
}
