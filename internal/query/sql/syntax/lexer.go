package syntax

import (
	"strings"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

type tokenKind uint8

const (
	endToken  tokenKind = iota
	wordToken           // A keyword or an unquoted identifier, in lowercase.
	quotedIdentifierToken
	stringToken
	numberToken
	parameterToken
	symbolToken
)

// token is the bytes [start, end) of the source; text is their value, without quotes.
type token struct {
	kind       tokenKind
	text       string
	start, end int
}

const operatorCharacters = "+-*/<>=~!@#%^&|`?"

// lexer splits SQL text into tokens by PostgreSQL's rules.
type lexer struct {
	source string
	offset int
}

func (l *lexer) readToken() (token, error) {
	if err := l.skipWhitespace(); err != nil {
		return token{}, err
	}
	start := l.offset
	kind, text, err := l.readValue()
	return token{kind: kind, text: text, start: start, end: l.offset}, err
}

func (l *lexer) readValue() (tokenKind, string, error) {
	switch first, second := l.peekByte(0), l.peekByte(1); {
	case l.offset == len(l.source):
		return endToken, "", nil
	case first == '\'':
		return l.readQuoted(stringToken, false)
	case first == '"':
		return l.readQuoted(quotedIdentifierToken, false)
	case (first == 'e' || first == 'E') && second == '\'':
		l.offset++
		return l.readQuoted(stringToken, true)
	case isLetter(first):
		word := l.readWhile(func(b byte) bool { return isLetter(b) || isDigit(b) || b == '$' })
		return wordToken, strings.Map(lowerASCII, word), nil
	case isDigit(first) || first == '.' && isDigit(second):
		return l.readNumber()
	case first == '$' && isDigit(second):
		l.offset++
		return parameterToken, l.readWhile(isDigit), nil
	case first == '$':
		return l.readDollarQuoted()
	case first == ':' && second == ':':
		l.offset += 2
		return symbolToken, "::", nil
	case strings.IndexByte(operatorCharacters, first) >= 0:
		return symbolToken, l.readOperator(), nil
	}
	l.offset++
	return symbolToken, l.source[l.offset-1 : l.offset], nil
}

// peekByte returns the byte at distance from the offset, or 0 past the end.
func (l *lexer) peekByte(distance int) byte {
	if l.offset+distance >= len(l.source) {
		return 0
	}
	return l.source[l.offset+distance]
}

func (l *lexer) hasPrefix(prefix string) bool { return strings.HasPrefix(l.source[l.offset:], prefix) }

func (l *lexer) readWhile(matches func(byte) bool) string {
	start := l.offset
	for l.offset < len(l.source) && matches(l.source[l.offset]) {
		l.offset++
	}
	return l.source[start:l.offset]
}

func (l *lexer) skipWhitespace() error {
	for {
		l.readWhile(func(b byte) bool { return b == ' ' || '\t' <= b && b <= '\r' })
		switch {
		case l.hasPrefix("--"):
			l.readWhile(func(b byte) bool { return b != '\n' && b != '\r' })
		case l.hasPrefix("/*"):
			if err := l.skipBlockComment(); err != nil {
				return err
			}
		default:
			return nil
		}
	}
}

func (l *lexer) skipBlockComment() error {
	start := l.offset
	for depth := 0; l.offset < len(l.source); {
		switch {
		case l.hasPrefix("/*"):
			depth, l.offset = depth+1, l.offset+2
		case l.hasPrefix("*/"):
			if depth, l.offset = depth-1, l.offset+2; depth == 0 {
				return nil
			}
		default:
			l.offset++
		}
	}
	return l.newError(start, "unterminated comment")
}

func (l *lexer) readQuoted(kind tokenKind, hasEscapes bool) (tokenKind, string, error) {
	start, quote := l.offset, l.peekByte(0)
	var text []byte
	for l.offset++; l.offset < len(l.source); l.offset++ {
		character := l.peekByte(0)
		switch {
		case character == quote && l.peekByte(1) != quote:
			l.offset++
			if kind == quotedIdentifierToken && len(text) == 0 {
				return 0, "", l.newError(start, "empty quoted identifier")
			}
			return kind, string(text), nil
		case character == quote:
			l.offset++
		case character == '\\' && hasEscapes:
			l.offset++
			index := strings.IndexByte(`\'"bfnrt`, l.peekByte(0))
			if index < 0 {
				return 0, "", errcode.New(errcode.Unsupported, "the escape sequence \\%c in a string is not supported", l.peekByte(0))
			}
			character = "\\'\"\b\f\n\r\t"[index]
		}
		text = append(text, character)
	}
	return 0, "", l.newError(start, "unterminated quotation")
}

// readDollarQuoted reads $tag$text$tag$, where the tag may be empty.
func (l *lexer) readDollarQuoted() (tokenKind, string, error) {
	start := l.offset
	l.offset++
	delimiter := "$" + l.readWhile(func(b byte) bool { return isLetter(b) || isDigit(b) }) + "$"
	body, hasDelimiter := strings.CutPrefix(l.source[start:], delimiter)
	text, _, isTerminated := strings.Cut(body, delimiter)
	if !hasDelimiter || !isTerminated {
		return 0, "", l.newError(start, "unterminated dollar quotation")
	}
	l.offset = start + len(text) + 2*len(delimiter)
	return stringToken, text, nil
}

func (l *lexer) readNumber() (tokenKind, string, error) {
	start := l.offset
	l.readWhile(isDigit)
	if l.peekByte(0) == '.' {
		l.offset++
		l.readWhile(isDigit)
	}
	if l.peekByte(0) == 'e' || l.peekByte(0) == 'E' {
		digitDistance := 1
		if l.peekByte(1) == '+' || l.peekByte(1) == '-' {
			digitDistance++
		}
		if isDigit(l.peekByte(digitDistance)) {
			l.offset += digitDistance
			l.readWhile(isDigit)
		}
	}
	if isLetter(l.peekByte(0)) {
		return 0, "", l.newError(start, "trailing characters after a number")
	}
	return numberToken, l.source[start:l.offset], nil
}

// readOperator reads a run of operator characters. As in PostgreSQL, "<-" in "a<-1" is two operators.
func (l *lexer) readOperator() string {
	const maxLength = 4
	start := l.offset
	l.readWhile(func(b byte) bool {
		return l.offset < start+maxLength && strings.IndexByte(operatorCharacters, b) >= 0 && !l.hasPrefix("--") && !l.hasPrefix("/*")
	})
	operator := l.source[start:l.offset]
	if !strings.ContainsAny(operator, "~!@#%^&|`?") {
		operator = operator[:1] + strings.TrimRight(operator[1:], "+-")
	}
	l.offset = start + len(operator)
	if operator == "!=" {
		return "<>"
	}
	return operator
}

func (l *lexer) newError(offset int, problem string) error {
	return Location{l.source, offset, offset}.newSyntaxError(problem)
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

func isLetter(b byte) bool {
	return 'a' <= b && b <= 'z' || 'A' <= b && b <= 'Z' || b == '_' || b >= 0x80
}

func lowerASCII(character rune) rune {
	if 'A' <= character && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}
