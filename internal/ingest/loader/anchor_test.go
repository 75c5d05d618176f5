package loader

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	customerHeader = "customer,response_bytes\n"
	objectHeader   = "object_id,response_bytes\n"
)

func TestReplaceNeedsAnEqualHeaderOrNameBesidesOneEqualRow(t *testing.T) {
	longRow := strings.Repeat("a", minDistinctiveBytes) + ",1000\n"
	laterRows := strings.TrimPrefix(formatBills(listRange(0, 100)), customerHeader)
	for name, testCase := range map[string]struct {
		loaded, replacement       string
		hasLoadedName, isReplaced bool
	}{
		"other header":                  {loaded: customerHeader + longRow, replacement: objectHeader + longRow},
		"other header, larger load":     {loaded: customerHeader + longRow + laterRows, replacement: objectHeader + longRow},
		"other header, same name":       {loaded: customerHeader + longRow, replacement: objectHeader + longRow, hasLoadedName: true, isReplaced: true},
		"other header, many equal rows": {loaded: customerHeader + longRow + laterRows, replacement: objectHeader + longRow + laterRows, isReplaced: true},
		"other header, two equal rows":  {loaded: customerHeader + longRow + "b,1\n", replacement: objectHeader + longRow + "b,1\n", isReplaced: true},
		"other title":                   {loaded: "Draft\n" + customerHeader + longRow + "b,1\n", replacement: "Final\n" + customerHeader + longRow + "b,2\n", isReplaced: true},
		"no title":                      {loaded: "Draft\n" + customerHeader + "b,1\n", replacement: customerHeader + "b,1\n", isReplaced: true},
		"no title, larger load":         {loaded: "Draft\n" + customerHeader + "b,1\n" + laterRows, replacement: customerHeader + "b,1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, path := newClusterWithTable(), filepath.Join(t.TempDir(), "a.csv")
			require.NoError(t, rewriteAndLoadFile(t, cluster.newLoader(Config{}), path, testCase.loaded))
			if !testCase.hasLoadedName {
				path = filepath.Join(t.TempDir(), "b.csv")
			}
			err := rewriteAndLoadFile(t, cluster.newLoader(Config{OnDifference: Replace}), path, testCase.replacement)
			if retracted := cluster.tables["requests"].retractedLoads; testCase.isReplaced {
				require.NoError(t, err)
				require.Len(t, retracted, 1)
			} else {
				require.ErrorContains(t, err, "retract --load")
				require.Empty(t, retracted)
			}
		})
	}
}

func TestCopyOfAOneRowFileWithoutItsTitleIsRefused(t *testing.T) {
	for _, titles := range [][2]string{{"Report\n", ""}, {"", "Report\n"}, {"\ufeffReport\r\nMarch\r\n\r\n", "\ufeff"}} {
		for _, row := range []string{"www.example.com,1000\n", "a,1\n"} {
			files, directory := newClusterWithTable().newLoader(Config{}), t.TempDir()
			require.NoError(t, rewriteAndLoadFile(t, files, filepath.Join(directory, "a.csv"), titles[0]+customerHeader+row))
			require.ErrorContains(t, rewriteAndLoadFile(t, files, filepath.Join(directory, "b.csv"), titles[1]+customerHeader+row), "Pass --replace")
		}
	}
}

func TestEqualSingleRowsUnderDifferentTitlesAreBothLoaded(t *testing.T) {
	cluster := newClusterWithTable()
	for _, title := range []string{"March", "April"} {
		require.NoError(t, rewriteAndLoadFile(t, cluster.newLoader(Config{}), filepath.Join(t.TempDir(), title+".csv"), title+"\n"+customerHeader+"www.example.com,1000\n"))
	}
	require.Equal(t, []int{1000, 1000}, cluster.listNumbers("requests"))
}

func swapColumns(content string) string {
	return regexp.MustCompile(`(.*),(.*)`).ReplaceAllString(content, "$2,$1")
}

func TestCopyWithSwappedColumnsIsRefusedOrReplaces(t *testing.T) {
	bills := formatBills(listRange(0, 500))
	for _, content := range []string{bills, strings.Replace(bills, "www.example.com", "", 3)} {
		cluster := newClusterWithTable()
		requireLoad(t, cluster.newLoader(Config{}), content, 500)
		requireLoadError(t, cluster.newLoader(Config{}), swapColumns(content), "--replace")
		requireLoad(t, cluster.newLoader(Config{OnDifference: Replace}), swapColumns(content), 500)
		require.Equal(t, listRange(0, 500), cluster.listNumbers("requests"))
	}
}

func TestFileWithSwappedValuesUnderTheSameHeaderIsLoaded(t *testing.T) {
	files, header, rows := newClusterWithTable().newLoader(Config{}), "customer,response_bytes\n", formatRows("10000000,%d", listRange(0, 500), 500)
	requireLoad(t, files, rows, 500)
	requireLoad(t, files, header+swapColumns(strings.TrimPrefix(rows, header)), 500)
}
