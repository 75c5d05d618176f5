// Package crc32c computes the checksum of every stored block and network frame.
package crc32c

import "hash/crc32"

// Size is the length of a checksum in bytes.
const Size = crc32.Size

// Compute returns the CRC-32C of the concatenation of parts.
func Compute(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = Extend(checksum, part)
	}
	return checksum
}

// Extend returns the CRC-32C of the bytes that checksum covers, followed by data.
func Extend(checksum uint32, data []byte) uint32 {
	// MakeTable returns a shared table, which it builds at the first call instead of at process start.
	return crc32.Update(checksum, crc32.MakeTable(crc32.Castagnoli), data)
}
