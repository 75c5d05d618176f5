package export

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/query/plan"
)

func TestPanicWhileRequestingAPageIsAnError(t *testing.T) {
	err := Run(t.Context(), Config{
		Query:    &plan.Query{Steps: make([]plan.Step, 1)},
		RunQuery: func(context.Context, *plan.Query) (Page, error) { panic("index out of range") },
	})
	require.Equal(t, errcode.Panicked, errcode.Get(err))
}
