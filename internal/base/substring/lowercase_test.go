package substring

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendLowercaseChangesOnlyASCIILetters(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for length := range 300 {
		text, expected := make([]byte, length), []byte("A")
		for index := range text {
			if text[index] = byte(random.Uint32()); text[index] < 0x80 {
				expected = append(expected, bytes.ToLower(text[index:index+1])...)
			} else {
				expected = append(expected, text[index])
			}
		}
		require.Equal(t, expected, AppendLowercase([]byte("A"), text))
	}
}
