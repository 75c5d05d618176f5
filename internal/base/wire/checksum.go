package wire

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"
)

const checksumBytes = 8

// ErrChecksum is the error of UnmarshalWithChecksum for damaged bytes.
var ErrChecksum = errors.New("checksum mismatch")

// MarshalWithChecksum is Marshal for the content of a file. The message follows its checksum.
func MarshalWithChecksum(message any) []byte {
	payload := Marshal(message)
	return append(binary.LittleEndian.AppendUint64(nil, xxh3.Hash(payload)), payload...)
}

// UnmarshalWithChecksum decodes the result of MarshalWithChecksum.
func UnmarshalWithChecksum(encoded []byte, message any) error {
	if len(encoded) < checksumBytes || binary.LittleEndian.Uint64(encoded) != xxh3.Hash(encoded[checksumBytes:]) {
		return ErrChecksum
	}
	return Unmarshal(encoded[checksumBytes:], message)
}
