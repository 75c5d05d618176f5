// Package wire encodes what nodes send and store: structured messages as CBOR,
// and bulk payloads as varints.
package wire

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// Strings are encoded as byte strings, because a value.Key is not UTF-8.
var (
	encodeMode       = must(cbor.EncOptions{String: cbor.StringToByteString, Sort: cbor.SortBytewiseLexical}.EncMode())
	decodeMode       = newDecodeMode(cbor.ExtraDecErrorNone)
	strictDecodeMode = newDecodeMode(cbor.ExtraDecErrorUnknownField)
)

func newDecodeMode(extraErrors cbor.ExtraDecErrorCond) cbor.DecMode {
	return must(cbor.DecOptions{
		ExtraReturnErrors:   extraErrors,
		ByteStringToString:  cbor.ByteStringToStringAllowed,
		FieldNameByteString: cbor.FieldNameByteStringAllowed,
		MaxArrayElements:    math.MaxInt32,
		MaxMapPairs:         math.MaxInt32,
		MaxNestedLevels:     1024,
	}.DecMode())
}

// Marshal encodes message deterministically. It panics if the type of message
// cannot be encoded. Tag fields `cbor:"N,keyasint"`, so that later releases can add fields.
func Marshal(message any) []byte { return must(encodeMode.Marshal(message)) }

// Unmarshal decodes encoded into message. It skips the fields that message lacks.
func Unmarshal(encoded []byte, message any) error { return decode(decodeMode, encoded, message) }

// UnmarshalStrictly is Unmarshal for a message whose meaning depends on every
// field, such as a plan. A field that message lacks, at any depth, is an error.
func UnmarshalStrictly(encoded []byte, message any) error {
	return decode(strictDecodeMode, encoded, message)
}

func decode(mode cbor.DecMode, encoded []byte, message any) error {
	if err := mode.Unmarshal(encoded, message); err != nil {
		return fmt.Errorf("decode %T: %w", message, err)
	}
	return nil
}

func must[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}
