package substring

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindIndexEqualsBytesIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 50_000 {
		text, alphabetSize := make([]byte, 300), 1+random.IntN(5)
		for index := range text {
			text[index] = byte(253 + random.IntN(alphabetSize))
		}
		// The needle often lies just past the end of the searched part.
		length := random.IntN(200)
		start := []int{random.IntN(200), max(length-random.IntN(12), 0)}[random.IntN(2)]
		needle := text[start:][:random.IntN([]int{12, 80}[random.IntN(2)])]
		require.Equal(t, bytes.Index(text[:length], needle), FindIndex(text[:length], needle), "text %v, needle %v", text[:length], needle)
	}
}
