package plan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/wire"
)

func TestUnknownFieldIsAnErrorAtAnyDepth(t *testing.T) {
	type fields = map[int]any
	var request struct {
		Query *Query `cbor:"1,keyasint"`
	}
	require.NoError(t, wire.Unmarshal(wire.Marshal(fields{1: fields{1: 7, 2: fields{1: And}}, 99: true}), &request))
	require.Equal(t, &Query{Table: 7, Filter: &Predicate{Operator: And}}, request.Query)
	for _, query := range []fields{{1: 7, 99: true}, {1: 7, 2: fields{1: And, 99: true}}} {
		require.ErrorContains(t, wire.Unmarshal(wire.Marshal(fields{1: query}), &request), "unknown field")
	}
}
