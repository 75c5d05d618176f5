package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"unicode/utf8"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/sql"
)

// parseParameters reads the field "parameters" of a query. An object without fields is the empty text, as in a receipt,
// so whatever else encoding/json would decode as that object must be refused.
func parseParameters(encoded json.RawMessage) (parameters []sql.Parameter, err error) {
	if encoded == nil || string(encoded) == "null" {
		return nil, nil
	}
	if err = unmarshalStrictly(encoded, &parameters); err == nil && containsNull(encoded) {
		err = errors.New(`a JSON null is no parameter; write NULL as {"is_null": true}`)
	}
	for index := 0; index < len(parameters) && err == nil; index++ {
		if err = parameters[index].Validate(); err != nil {
			err = fmt.Errorf("$%d: %w", index+1, err)
		}
	}
	if err != nil {
		return nil, errcode.New(errcode.InvalidInput, "malformed parameters: %w", err)
	}
	return parameters, nil
}

// unmarshalStrictly is json.Unmarshal, except that an unknown field and invalid UTF-8 are errors.
func unmarshalStrictly(encoded []byte, target any) error {
	if !utf8.Valid(encoded) || hasUnpairedSurrogate(encoded) {
		return errors.New("it is not valid UTF-8")
	}
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("more data follows the first value")
	}
	return nil
}

func containsNull(encoded []byte) bool {
	for decoder := json.NewDecoder(bytes.NewReader(encoded)); ; {
		if token, err := decoder.Token(); err != nil || token == nil {
			return err == nil
		}
	}
}

var surrogatePattern = regexp.MustCompile(`(?i)^\\ud(?:([89ab]..\\ud[c-f]..)|[89a-f])`)

// hasUnpairedSurrogate reports whether encoded has an escape that encoding/json would replace by U+FFFD.
func hasUnpairedSurrogate(encoded []byte) bool {
	for offset := 0; offset < len(encoded); offset++ {
		if encoded[offset] != '\\' {
			continue
		}
		switch match := surrogatePattern.FindSubmatch(encoded[offset:min(len(encoded), offset+len(`\ud83d\ude00`))]); {
		case match == nil:
			offset++
		case match[1] == nil:
			return true
		default:
			offset += len(match[0]) - 1
		}
	}
	return false
}
