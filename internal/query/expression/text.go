package expression

import (
	"crypto/md5"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/model/value"
)

// Text has the C collation, so only ASCII letters have a case. Lengths and positions count characters.

func (l library) addTextFunctions() {
	text, integer := value.Text, value.Integer
	for names, apply := range map[string]func(string) string{
		"lower": ToLower, "upper": toUpper, "initcap": capitalizeWords, "reverse": reverseCharacters, "md5": computeMD5,
	} {
		l.addTotalFunction(names, signature{text, text}, func(arguments []Datum) Datum { return newText(apply(arguments[0].Text)) })
	}
	for names, measure := range map[string]func(string) int{
		"length char_length character_length": countCharacters,
		"octet_length":                        func(text string) int { return len(text) },
		"ascii":                               func(text string) int { return int([]rune(text[:findOffset(text, 1)] + "\x00")[0]) },
	} {
		l.addTotalFunction(names, signature{text, integer}, func(arguments []Datum) Datum { return newNumber(int64(measure(arguments[0].Text))) })
	}
	for name, trim := range map[string]trimFunction{"btrim": strings.TrimFunc, "ltrim": strings.TrimLeftFunc, "rtrim": strings.TrimRightFunc} {
		l.addFactory(name, signature{text, text}, neverFails, trim.newTrimmer)
		l.addFactory(name, signature{text, text, text}, neverFails, trim.newTrimmer)
	}
	l.addTotalFunction("starts_with ^@", signature{text, text, value.Boolean}, func(arguments []Datum) Datum {
		return newBoolean(strings.HasPrefix(arguments[0].Text, arguments[1].Text))
	})
	l.addTotalFunction("strpos position", signature{text, text, integer}, func(arguments []Datum) Datum {
		before, _, found := cutText(arguments[0].Text, arguments[1].Text)
		return newNumber(value.EncodeBoolean(found) * int64(countCharacters(before)+1))
	})
	l.addFunction("replace", signature{text, text, text, text}, func(arguments []Datum) (Datum, error) {
		if arguments[1].Text == "" {
			return arguments[0], nil
		}
		return joinTexts(splitAtDelimiter(arguments[0].Text, arguments[1].Text), arguments[2].Text)
	})
	l.addFunction("repeat", signature{text, integer, text}, func(arguments []Datum) (Datum, error) {
		return repeatText(arguments[0].Text, arguments[1].Number)
	})
	l.addFactory("translate", signature{text, text, text, text}, 0, newTranslator)
	l.addFunction("chr", signature{integer, text}, func(arguments []Datum) (Datum, error) {
		if character := rune(arguments[0].Number); character != 0 && utf8.ValidRune(character) {
			return newText(string(character)), nil
		}
		return Datum{}, newInvalidError("chr(%d) is not a valid character", arguments[0].Number)
	})
	l.addTotalFunction("to_hex", signature{integer, text}, func(arguments []Datum) Datum {
		return newText(strconv.FormatUint(uint64(uint32(arguments[0].Number)), 16))
	})
	l.addTotalFunction("to_hex", signature{value.Bigint, text}, func(arguments []Datum) Datum {
		return newText(strconv.FormatUint(uint64(arguments[0].Number), 16))
	})
}

type trimFunction func(text string, isRemoved func(rune) bool) string

// newTrimmer sorts the characters to remove, because strings.Trim would read all of them for each character of the text.
func (trim trimFunction) newTrimmer(site callSite) implementation {
	getPredicate := memoize(site, newLinearEstimator(1+utf8.UTFMax), func(characters string) (func(rune) bool, error) {
		sorted := []rune(characters)
		slices.Sort(sorted)
		return func(character rune) bool {
			_, found := slices.BinarySearch(sorted, character)
			return found
		}, nil
	})
	return func(arguments []Datum) (Datum, error) {
		characters := " "
		if len(arguments) > 1 {
			characters = arguments[1].Text
		}
		isRemoved, err := getPredicate(characters)
		if err != nil {
			return Datum{}, err
		}
		return newText(trim(arguments[0].Text, isRemoved)), nil
	}
}

// ToLower returns text with its ASCII letters in lowercase.
func ToLower(text string) string { return flipCase(text, 'A') }

func toUpper(text string) string { return flipCase(text, 'a') }

// flipCase changes the case of the 26 letters from first. It allocates only if text has one.
func flipCase(text string, first byte) string {
	for start := range len(text) {
		if text[start]-first < 26 {
			flipped := []byte(text)
			for index := start; index < len(flipped); index++ {
				if flipped[index]-first < 26 {
					flipped[index] ^= 'a' - 'A'
				}
			}
			return string(flipped)
		}
	}
	return text
}

func capitalizeWords(text string) string {
	capitalized, isInWord := []byte(ToLower(text)), false
	for index, character := range capitalized {
		isLetter := 'a' <= character && character <= 'z'
		if isLetter && !isInWord {
			capitalized[index] -= 'a' - 'A'
		}
		isInWord = isLetter || '0' <= character && character <= '9'
	}
	return string(capitalized)
}

func reverseCharacters(text string) string {
	reversed := make([]byte, len(text))
	for text != "" {
		_, size := utf8.DecodeRuneInString(text)
		copy(reversed[len(text)-size:], text[:size])
		text = text[size:]
	}
	return string(reversed)
}

func computeMD5(text string) string {
	digest := md5.Sum([]byte(text))
	return hex.EncodeToString(digest[:])
}

func repeatText(text string, count int64) (Datum, error) {
	if err := checkTextSize(int64(len(text)) * count); err != nil {
		return Datum{}, err
	}
	return newText(strings.Repeat(text, int(max(count, 0)))), nil
}

func newTranslator(site callSite) implementation {
	const bytesPerTextByte = 24 // A slot of the map for each character of three bytes, or an element of the split for each byte.
	getPositions := memoize(site, newLinearEstimator(bytesPerTextByte), func(characters string) (map[string]int, error) {
		positions := map[string]int{}
		for index, character := range slices.Backward(strings.Split(characters, "")) {
			positions[character] = index + 1
		}
		return positions, nil
	})
	return func(arguments []Datum) (Datum, error) {
		positions, err := getPositions(arguments[1].Text)
		if err != nil {
			return Datum{}, err
		}
		characters, replacements := strings.Split(arguments[0].Text, ""), strings.Split(arguments[2].Text, "")
		for index, character := range characters {
			if position := positions[character]; position > len(replacements) {
				characters[index] = ""
			} else if position > 0 {
				characters[index] = replacements[position-1]
			}
		}
		return joinTexts(characters, "")
	}
}
