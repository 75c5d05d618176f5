package value

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFitNumeric(t *testing.T) {
	for text, expected := range map[string]string{
		"1": "1.00", "-0.005": "-0.01", "0.0049": "0.00", "-0.001": "0.00", "99.994": "99.99", "1e1": "10.00", "NaN": "NaN", "99.995": "", "-100": "", "Infinity": "",
	} {
		key, err := ParseNumeric(text)
		require.NoError(t, err)
		if key, err = FitNumeric(key, 4, 2); expected == "" {
			require.ErrorContains(t, err, "overflow", text)
		} else {
			require.Equal(t, expected, Numeric.Format(key), text)
		}
	}
}

// A client can send any bytes as the key of a numeric column.
func FuzzIsNumeric(f *testing.F) {
	for _, text := range []string{"0", "-12.50", "1e30", "123456789012345678901234.5", "NaN"} {
		key, _ := ParseNumeric(text)
		for length := range len(key) + 1 {
			f.Add(string(key[:length]))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		if Key(text).IsNumeric() {
			parsed, err := ParseNumeric(Numeric.Format(Key(text)))
			require.NoError(t, err)
			require.Equal(t, Key(text), parsed)
		}
	})
}
