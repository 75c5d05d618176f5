package client

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
)

// ComputeAnswerDigest returns the SHA-256 of a result's rows, in hexadecimal.
// Each row contributes its value count and each value its length plus 1 (0 for
// NULL), as varints, so different results never have the same input.
func ComputeAnswerDigest(rows [][]*string) string {
	const minWriteBytes = 4 << 10
	digest := sha256.New()
	var encoded []byte
	for _, row := range rows {
		encoded = binary.AppendUvarint(encoded, uint64(len(row)))
		for _, text := range row {
			if text == nil {
				encoded = append(encoded, 0)
			} else {
				encoded = append(binary.AppendUvarint(encoded, uint64(len(*text))+1), *text...)
			}
		}
		if len(encoded) >= minWriteBytes {
			digest.Write(encoded)
			encoded = encoded[:0]
		}
	}
	digest.Write(encoded)
	return hex.EncodeToString(digest.Sum(nil))
}
