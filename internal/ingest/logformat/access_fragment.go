package logformat

import (
	"bytes"
	"regexp"
	"slices"
)

// A full disk or a crash cuts a line, and the server appends its next line to the fragment.

// originEndPattern matches the end of the fields before the time: the ident and the user.
var originEndPattern = regexp.MustCompile(` - \S+$`)

// checkNoFragment refuses a matched record whose stored fields may come from two lines. It uses only evidence that no
// client can produce: servers escape NUL, and a user name of Basic authentication has no colon.
func (s *accessLogSplitter) checkNoFragment(record []byte) error {
	for index := range s.fields {
		name, text := s.fields[index].name, s.cells[index].text
		if (name == userField && bytes.IndexByte(text, ':') >= 0 && slices.Contains(s.isStored[:index], true) && originEndPattern.Match(text)) ||
			(index == 0 && s.isStored[0] && !s.fields[0].isClientText && bytes.IndexByte(text, 0) >= 0) {
			return newRecordError("%s begins with a fragment of another record; a line terminator is missing", quoteExcerpt(record))
		}
	}
	return nil
}

// wrapUnterminatedSplitter returns the splitter for a last record without a line terminator. In a
// detected layout it refuses one that ends with its size, if the first record continues after its own.
func (p *Parser) wrapUnterminatedSplitter(split splitter) splitter {
	syntax, isAccessLog := p.syntax.(*accessLogSyntax)
	if !isAccessLog || !syntax.layout.hasTrailer || syntax.rules != CurrentRules {
		return split
	}
	return func(record []byte) ([]cell, error) {
		cells, err := split(record)
		if cells == nil || err != nil {
			return cells, err
		}
		if hasTrailer, _ := syntax.layout.findTrailer(p.envelope.removePrefix(trimPadding(record))); !hasTrailer {
			return nil, newRecordError("unterminated record %s ends with its size, unlike the first record, so the size may be truncated", quoteExcerpt(record))
		}
		return cells, nil
	}
}
