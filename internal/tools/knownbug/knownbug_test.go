package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailurePassesOnlyForItsSymptom(t *testing.T) {
	for _, test := range []struct {
		symptom        string
		err            error
		expectsFailure bool
	}{
		{"too_large", errors.New("query: too_large"), false},
		{"too_large", errors.New("connection refused"), true},
		{"too_large", nil, true},
		{"", errors.New("connection refused"), true},
	} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, test.symptom, test.err)
		require.Equal(t, test.expectsFailure, recorder.hasFailed, "%+v", test)
	}
}
