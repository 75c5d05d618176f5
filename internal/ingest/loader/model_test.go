package loader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/ingest/logformat"
	"github.com/shardstat/shardstat/internal/tools/knownbug"
)

// modelSeedCount is the number of histories per case. Each seed is also a source, which seeds the hashes.
const modelSeedCount = 2

// fileFormats encode one record for each of sizes.
var fileFormats = map[string]func(t *testing.T, sizes []int) string{
	"log":     func(_ *testing.T, sizes []int) string { return formatSizes(sizes) },
	"banner":  func(_ *testing.T, sizes []int) string { return "# edge log\n# version 1\n" + formatSizes(sizes) },
	"gzip":    func(t *testing.T, sizes []int) string { return compressGzip(t, formatSizes(sizes)) },
	"csv":     func(_ *testing.T, sizes []int) string { return formatBills(sizes) },
	"crlf":    func(_ *testing.T, sizes []int) string { return strings.ReplaceAll(formatBills(sizes), "\n", "\r\n") },
	"short":   func(_ *testing.T, sizes []int) string { return formatRows("a,%d", sizes, 1<<30) },
	"parquet": formatParquet,
	"json array": func(_ *testing.T, sizes []int) string {
		objects := strings.ReplaceAll(strings.Trim(fmt.Sprint(sizes), "[]"), " ", "},\n{\"response_bytes\":")
		return `[{"response_bytes":` + objects + "}]\n"
	},
	"repeated header": func(_ *testing.T, sizes []int) string {
		content := formatBills(sizes[:1])
		for part := range slices.Chunk(sizes[1:], 3) {
			content += formatBills(part)
		}
		return content
	},
}

// drawSizes returns count independent values of a Zipfian distribution if exponent is above 1, else of a uniform one.
func drawSizes(random *rand.Rand, exponent float64, distinctCount, count int) []int {
	sizes, zipf := make([]int, count), rand.NewZipf(random, exponent, 1, uint64(distinctCount-1))
	for index := range sizes {
		if sizes[index] = random.IntN(distinctCount); zipf != nil {
			sizes[index] = int(zipf.Uint64())
		}
	}
	return sizes
}

func TestIndependentFilesAndTheirExtensionsAreAllLoaded(t *testing.T) {
	for _, exponent := range []float64{0, 1.1, 1.5, 2} {
		for _, distinctCount := range []int{3, 10, 30, 1000, 100_000} {
			t.Run(fmt.Sprint(exponent, "/", distinctCount), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(modelSeedCount) {
					random, files := rand.New(rand.NewPCG(seed, 1)), newClusterWithTable().newLoader(Config{Source: fmt.Sprint(seed)})
					for fileIndex := range 16 {
						// TestIndependentFileWithAnEqualBeginningIsLoaded has the files without these distinct first records.
						sizes, storedCount := listRange(1_000_000+10*fileIndex, 1_000_003+10*fileIndex), 0
						for range 2 {
							sizes = append(sizes, drawSizes(random, exponent, distinctCount, 5<<random.IntN(10))...)
							requireLoad(t, files, formatBills(sizes), uint64(len(sizes)-storedCount))
							storedCount = len(sizes)
						}
					}
				}
			})
		}
	}
}

func TestIndependentFileWithAnEqualBeginningIsLoaded(t *testing.T) {
	for _, beginnings := range [][2][]int{{{0}, {0}}, {{1, 0, 0, 0, 0, 0, 0, 0, 0}, {2, 0, 0, 0, 0, 0, 0, 0, 0}}} {
		random, files := rand.New(rand.NewPCG(1, 2)), newClusterWithTable().newLoader(Config{})
		requireLoad(t, files, formatBills(append(beginnings[0], drawSizes(random, 2, 1000, 1000)...)), uint64(len(beginnings[0])+1000))
		_, err := files.LoadFile(t.Context(), writeFinishedFile(t, formatBills(append(beginnings[1], drawSizes(random, 2, 1000, 1000)...))))
		knownbug.ExpectFailure(t, "begins like", err)
	}
	t.Run("one row and a constant footer", func(t *testing.T) {
		files := newClusterWithTable().newLoader(Config{Options: logformat.Options{Quarantine: true}})
		requireLoad(t, files, formatBills([]int{1})+longFooter, 1)
		_, err := files.LoadFile(t.Context(), writeFinishedFile(t, formatBills([]int{2})+longFooter))
		knownbug.ExpectFailure(t, "begins like", err)
	})
}

func TestRecordsWithOnlyADateMayEqualThoseOfAnotherLoad(t *testing.T) {
	files := newClusterWithTable().newLoader(Config{})
	withDate := strings.NewReplacer("customer", "ts,customer", "www", "2024-01-31,www").Replace
	requireLoad(t, files, withDate(formatBills([]int{1, 2, 3})), 3)
	requireLoad(t, files, withDate(formatBills([]int{4, 5, 6})), 3)
	requireLoad(t, files, withDate(formatBills([]int{4, 5, 6, 3, 7, 1})), 3)
}

// loadModel is a history of loads whose records are all distinct, and are listRange(0, recordCount).
type loadModel struct {
	random      *rand.Rand
	recordCount int
	loads       [][]int
}

func (m *loadModel) createSizes(minCount int) []int {
	count := minCount + m.random.IntN(1<<m.random.IntN(10))
	m.recordCount += count
	return listRange(m.recordCount-count, m.recordCount)
}

// listOverlappingFiles returns files that have the first or the last records of a load, and at least sampleWindowRecords.
func (m *loadModel) listOverlappingFiles(isAppendable bool) map[string][]int {
	other, load := m.loads[m.random.IntN(len(m.loads))], m.loads[m.random.IntN(len(m.loads))]
	overlapCount := min(len(load), sampleWindowRecords+m.random.IntN(1<<m.random.IntN(8)))
	start, end, unloaded := load[:overlapCount], load[len(load)-overlapCount:], listRange(1_000_000, 1_000_001+m.random.IntN(1<<m.random.IntN(10)))
	files := map[string][]int{"ends with the start": slices.Concat(unloaded, start)}
	if overlapCount < len(load) {
		files["begins with the end"], files["suffix"] = slices.Concat(end, unloaded), end
	}
	if other[0] != load[0] {
		files["concatenation"], files["extension up to the start"] = slices.Concat(other, load), slices.Concat(other, unloaded, start)
		if isAppendable {
			files["extension from the end"] = slices.Concat(other, end, unloaded)
		}
	}
	return files
}

func TestOverlapsAreRefusedAndOtherRecordsAreStoredOnce(t *testing.T) {
	for format, formatFile := range fileFormats {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(modelSeedCount) {
				model, cluster := &loadModel{random: rand.New(rand.NewPCG(seed, 2))}, newClusterWithTable()
				loadSizes := func(sizes []int) error {
					_, err := cluster.newLoader(Config{Source: fmt.Sprint(seed)}).LoadFile(t.Context(), writeFinishedFile(t, formatFile(t, sizes)))
					return err
				}
				for range 10 {
					model.loads = append(model.loads, model.createSizes(sampleWindowRecords))
					require.NoError(t, loadSizes(model.loads[len(model.loads)-1]))
					if index := model.random.IntN(len(model.loads)); format != "parquet" {
						model.loads[index] = append(model.loads[index], model.createSizes(1)...)
						require.NoError(t, loadSizes(model.loads[index]))
					}
					for name, sizes := range model.listOverlappingFiles(format != "parquet") {
						require.ErrorIs(t, loadSizes(sizes), errDifferent, "seed %d: %s", seed, name)
					}
				}
				require.Equal(t, listRange(0, model.recordCount), cluster.listNumbers("requests"))
			}
		})
	}
}
