package loader

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// loadWithName loads content as an input of the given name.
func loadWithName(t *testing.T, files *Loader, name, content string) error {
	file, err := openInput(t.Context(), writeFinishedFile(t, content))
	require.NoError(t, err)
	defer file.close()
	file.name = name
	load := files.newFileLoad(file)
	return load.catchUp(t.Context(), inputView{size: int64(len(content)), isFinal: true})
}

func TestReplaceKeepsTheLoadOfAnotherPipe(t *testing.T) {
	for _, name := range []string{standardInputName, "/dev/stdin", "/dev/fd/63", "/proc/self/fd/11"} {
		for _, sizes := range [][2][]int{{listRange(0, 100), listRange(30, 200)}, {{1, 2}, {3, 2}}} {
			cluster := newClusterWithTable()
			require.NoError(t, loadWithName(t, cluster.newLoader(Config{}), name, formatBills(sizes[0])))
			require.ErrorContains(t, loadWithName(t, cluster.newLoader(Config{OnDifference: Replace}), name, formatBills(sizes[1])), "--replace")
			require.Equal(t, sizes[0], cluster.listNumbers("requests"))
		}
	}
}

func TestPartOfAFailedPipeLeavesItIncomplete(t *testing.T) {
	cluster := newFakeCluster()
	files := cluster.newLoader(Config{})
	require.ErrorContains(t, loadWithName(t, files, standardInputName, formatLog(0, 100)+"garbage\n"), "line 101")
	require.NoError(t, loadWithName(t, files, standardInputName, formatLog(0, 10)))
	require.Len(t, cluster.listOpenStates(), 1)
}

func TestPipeWithEightEqualShortRecordsIsRefusedAndReplacesNothing(t *testing.T) {
	cluster, original := newClusterWithTable(), listRange(0, 100)
	require.NoError(t, loadWithName(t, cluster.newLoader(Config{}), standardInputName, formatRows("a,%d", original, 1000)))
	for _, policy := range []DifferencePolicy{Refuse, Replace} {
		content := formatRows("a,%d", slices.Concat([]int{500}, original[1:9], listRange(600, 700)), 1000)
		require.ErrorIs(t, loadWithName(t, cluster.newLoader(Config{OnDifference: policy}), standardInputName, content), errDifferent)
	}
}
