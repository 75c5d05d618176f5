package httpapi

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnpairedSurrogateIsRefused(t *testing.T) {
	for encoded, isValid := range map[string]bool{`"\udce9"`: false, `"\uD83Dx"`: false, `"\\\udce9"`: false, `"\ud83d\ude00"`: true, `"\\udce9\ufffd"`: true} {
		assert.Equal(t, isValid, unmarshalStrictly([]byte(encoded), new(string)) == nil, encoded)
	}
}
