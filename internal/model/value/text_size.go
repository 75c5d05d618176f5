package value

import "encoding/binary"

// CountExpansionBytes bounds by how much the text of key can be longer than a small multiple of key.
// Only a Numeric has such a text, since its key omits the zeros before and after its digits.
func (t Type) CountExpansionBytes(key Key) (byteCount int) {
	switch {
	case key == "" || t.GetElementType() != Numeric:
	case t.IsArray():
		for _, element := range key.ListElements() {
			byteCount += Numeric.CountExpansionBytes(element.Key)
		}
	default:
		byteCount = max(0, key.countNumericDigits()-len(key))
	}
	return byteCount
}

// countNumericDigits returns the number of digits before and after the point of a Numeric key.
func (k Key) countNumericDigits() int {
	scale := int(binary.BigEndian.Uint16([]byte(k[len(k)-scaleByteCount:])))
	if k[0] != positiveClass && k[0] != negativeClass {
		return scale
	}
	magnitude := binary.BigEndian.Uint16([]byte(k[1:3]))
	if k[0] == negativeClass {
		magnitude = ^magnitude
	}
	return max(0, int(magnitude)-magnitudeBias) + scale
}
