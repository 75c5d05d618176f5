package loader

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotatedNamesAreSelected(t *testing.T) {
	for _, test := range []struct{ knownNames, rotated, others string }{
		{"", "access.log.1 access.log.2 access.log.3.gz access.log.4 access.log.9.xz", "access.log access.log.80 access.log.80.1 access.log.1.zip"},
		{"", "access.log-20240131 access.log.2024-01-31.zst access.log.1706659200", "access.log-2 access.log_8443 access.log.8080 access.log-2-20240131 access.log.bak"},
		{"access.log.27", "access.log.28 access.log.29", "access.log.80"},
		{"old/access.log.1", "old/access.log.1 old/access.log.2.gz", "old/access.log.80 shop/access.log.1 old/error.log.1"},
		{"access-20240131.log", "access-20240201.log.gz", "access-2.log access-2-20240131.log"},
		{"access.1.log", "access.1.log access.2.log", "access.80.log access.443.1.log"},
		{"access.log.bak 20240131.txt", "", "access.log.bak 20240201.txt"},
	} {
		names := newRotationNames("access.log", strings.Fields(test.knownNames))
		require.ElementsMatch(t, strings.Fields(test.rotated), names.selectRotated(slices.Concat(strings.Fields(test.others), strings.Fields(test.rotated))))
	}
}

func TestDerivedNameExcludesBackupsAndOtherLogs(t *testing.T) {
	for name, isDerived := range map[string]bool{
		"access.log.1": true, "access.log.Sun.gz": true, "access-20240131.log": true, "access-2.log": true, "access.1": true,
		"access.log": false, "access.log.bak": false, "access.log.1.bak": false, "access-2.log.1": false, "access2.log": false, "error.log.1": false,
	} {
		require.Equal(t, isDerived, isDerivedName(name, "access.log"), name)
	}
}

func TestRecentTextKeepsTheEndOfALoad(t *testing.T) {
	var recent recentText
	recent.addText(10, []byte("abcd"))
	recent.addText(12, []byte("cde")) // A failed commit is repeated.
	require.Equal(t, "bcde", string(recent.getTextAfter(11)))
	require.Nil(t, recent.getTextAfter(9))
	recent.addText(15, make([]byte, 3*maxRecentBytes))
	require.Len(t, recent.getTextAfter(15+2*maxRecentBytes), maxRecentBytes)
	require.Nil(t, recent.getTextAfter(15))
}
