package pgwire

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// In PostgreSQL, query_canceled means that the statement has been rolled back.
func TestUnknownOutcomeIsNotReportedAsACancellation(t *testing.T) {
	require.Equal(t, "40003", getSQLState(fmt.Errorf("%w; %w", context.Canceled, errcode.ErrUnknownOutcome)))
}
