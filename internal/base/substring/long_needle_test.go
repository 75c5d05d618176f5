package substring

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongNeedleInPeriodicText(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		text := bytes.Repeat([]byte("aabab")[:1+random.IntN(5)], 4*longNeedleBytes)
		text[random.IntN(len(text))] = 'b'
		needle := bytes.Clone(text[random.IntN(len(text)/2):][:longNeedleBytes+1+random.IntN(100)])
		text[random.IntN(len(text))] = 'c'
		require.Equal(t, bytes.Index(text, needle), FindIndex(text, needle))
	}
}
