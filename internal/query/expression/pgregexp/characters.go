package pgregexp

import (
	"cmp"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

type characterRange struct{ first, last rune }

// characterSet is a union of ranges, in any order.
type characterSet []characterRange

// newCharacterSet reads the first and the last character of each range from two bytes of bounds.
func newCharacterSet(bounds string) (set characterSet) {
	for ; bounds != ""; bounds = bounds[2:] {
		set = append(set, characterRange{rune(bounds[0]), rune(bounds[1])})
	}
	return set
}

func (s characterSet) containsCharacter(character rune) bool {
	return slices.ContainsFunc(s, func(r characterRange) bool { return r.first <= character && character <= r.last })
}

func (s characterSet) isSingleCharacter() bool { return len(s) == 1 && s[0].first == s[0].last }

func (s characterSet) getComplement() (complement characterSet) {
	next := rune(0)
	for _, r := range slices.SortedFunc(slices.Values(s), func(a, b characterRange) int { return cmp.Compare(a.first, b.first) }) {
		if next < r.first {
			complement = append(complement, characterRange{next, r.first - 1})
		}
		next = max(next, r.last+1)
	}
	return append(complement, characterRange{next, utf8.MaxRune})
}

// characterClasses has the arguments of newCharacterSet for the classes of the C locale.
var characterClasses = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "ascii": "\x00\x7f", "blank": "\t\t  ", "cntrl": "\x00\x1f\x7f\x9f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "\t\r  ", "upper": "AZ", "word": "09AZ__az", "xdigit": "09AFaf",
}

// characterNames has POSIX's names of the ASCII characters, in their order. Commas separate the names of one character.
var characterNames = strings.Fields(`NUL SOH STX ETX EOT ENQ ACK BEL,alert BS,backspace HT,tab LF,newline VT,vertical-tab FF,form-feed
	CR,carriage-return SO SI DLE DC1 DC2 DC3 DC4 NAK SYN ETB CAN EM SUB ESC IS4,FS IS3,GS IS2,RS IS1,US space exclamation-mark
	quotation-mark number-sign dollar-sign percent-sign ampersand apostrophe left-parenthesis right-parenthesis asterisk plus-sign comma
	hyphen,hyphen-minus period,full-stop slash,solidus zero one two three four five six seven eight nine colon semicolon less-than-sign
	equals-sign greater-than-sign question-mark commercial-at A B C D E F G H I J K L M N O P Q R S T U V W X Y Z left-square-bracket
	backslash,reverse-solidus right-square-bracket circumflex,circumflex-accent underscore,low-line grave-accent
	a b c d e f g h i j k l m n o p q r s t u v w x y z left-brace,left-curly-bracket vertical-line right-brace,right-curly-bracket tilde DEL`)

var (
	classEscapes     = map[rune]string{'d': "digit", 's': "space", 'w': "word"}
	characterEscapes = map[rune]rune{'a': '\a', 'b': '\b', 'B': '\\', 'e': 0x1b, 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v'}
	// hexadecimalPattern matches the rest of the escape \x, which takes all digits.
	hexadecimalPattern = regexp.MustCompile(`^(?:[[:xdigit:]]+|\{[[:xdigit:]]+\})`)
	// namedElementPattern matches a class, an equivalence class or a collating element.
	namedElementPattern = regexp.MustCompile(`(?s)^\[(?::.*?:|=.*?=|\..*?\.)\]`)
)

// parseCharacterSet reads an atom that matches one character.
func (p *regexpParser) parseCharacterSet() characterSet {
	switch {
	case p.acceptPrefix("."):
		return characterSet{}.getComplement()
	case p.acceptPrefix("[^"):
		return p.maybeFoldCase(p.parseBracket()).getComplement()
	case p.acceptPrefix("["):
		return p.maybeFoldCase(p.parseBracket())
	}
	return p.maybeFoldCase(p.parseCharacterOrEscape())
}

func (p *regexpParser) maybeFoldCase(set characterSet) characterSet {
	for upper := 'A'; upper <= 'Z' && p.ignoresCase; upper++ {
		if lower := upper - 'A' + 'a'; set.containsCharacter(upper) != set.containsCharacter(lower) {
			set = append(set, characterRange{upper, upper}, characterRange{lower, lower})
		}
	}
	return set
}

func (p *regexpParser) parseBracket() (set characterSet) {
	for isFirst := true; p.err == nil && (isFirst || !p.acceptPrefix("]")); isFirst = false {
		element := p.parseBracketElement()
		if element.isSingleCharacter() && !strings.HasPrefix(p.rest, "-]") && p.acceptPrefix("-") {
			if last := p.parseBracketElement(); last.isSingleCharacter() && element[0].first <= last[0].last {
				element[0].last = last[0].last
			} else {
				p.failInvalid(syntax.ErrInvalidCharRange)
			}
		}
		set = append(set, element...)
	}
	return set
}

func (p *regexpParser) parseBracketElement() characterSet {
	if p.rest == "" {
		p.failInvalid(syntax.ErrMissingBracket)
	}
	element := namedElementPattern.FindString(p.rest)
	if element == "" {
		return p.parseCharacterOrEscape()
	}
	p.rest = p.rest[len(element):]
	name, isClass := element[2:len(element)-2], element[1] == ':'
	character, size := utf8.DecodeRuneInString(name)
	if size != len(name) || name == "" {
		character = rune(slices.IndexFunc(characterNames, func(names string) bool { return slices.Contains(strings.Split(names, ","), name) }))
	}
	switch bounds, found := characterClasses[strings.TrimPrefix(name, "^")]; {
	case isClass && found && name[0] == '^':
		return p.maybeFoldCase(newCharacterSet(bounds)).getComplement()
	case isClass && found:
		return newCharacterSet(bounds)
	case isClass || character < 0:
		p.failUnsupported(fmt.Sprintf("the bracket element %.40s", element))
	}
	return characterSet{{character, character}}
}

func (p *regexpParser) parseCharacterOrEscape() characterSet {
	if p.rest == `\` {
		p.failInvalid(syntax.ErrTrailingBackslash)
	}
	isEscape, character := p.acceptPrefix(`\`), p.readCharacter()
	switch {
	case !isEscape:
	case classEscapes[character] != "":
		return newCharacterSet(characterClasses[classEscapes[character]])
	case classEscapes[character-'A'+'a'] != "":
		return newCharacterSet(characterClasses[classEscapes[character-'A'+'a']]).getComplement()
	case characterEscapes[character] != 0:
		character = characterEscapes[character]
	case character == 'x':
		character = p.parseHexadecimalCode()
	case syntax.IsWordChar(character) && character != '_':
		p.failUnsupported(`the escape or back reference \` + string(character))
	}
	return characterSet{{character, character}}
}

// parseHexadecimalCode keeps the low 32 bits, as PostgreSQL does. A code beyond Unicode matches no character.
func (p *regexpParser) parseHexadecimalCode() rune {
	digits := hexadecimalPattern.FindString(p.rest)
	p.rest, digits = p.rest[len(digits):], strings.Trim(digits, "{}")
	code, err := strconv.ParseUint(digits[max(0, len(digits)-8):], 16, 32)
	if err != nil {
		p.failInvalid(syntax.ErrInvalidEscape)
	}
	return rune(min(code, utf8.MaxRune+1))
}
