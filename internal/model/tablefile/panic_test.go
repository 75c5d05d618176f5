package tablefile

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/model/value"
)

func TestPanicWhileFormattingIsAnError(t *testing.T) {
	columns, shortKey := []Column{{Name: "size", Type: value.Bigint}}, value.NewText("ab")
	for _, writer := range []Writer{NewCSVWriter(io.Discard, columns, false), NewParquetWriter(io.Discard, columns, 1<<20)} {
		require.Equal(t, errcode.Panicked, errcode.Get(writer.WriteRows([][]value.Value{{shortKey}})))
	}
}
