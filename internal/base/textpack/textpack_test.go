package textpack

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var words = strings.Fields("assets static media content v2 public uploads catalog live vod thumbs release products users 2026 hd")

func drawDigits(random *rand.Rand, alphabet string, count int) string {
	text := make([]byte, count)
	for index := range text {
		text[index] = alphabet[random.IntN(len(alphabet))]
	}
	return string(text)
}

func drawURL(random *rand.Rand) string {
	text := fmt.Sprintf("/c%03d", random.IntN(300))
	for range 2 + random.IntN(6) {
		text += "/" + words[random.IntN(len(words))]
	}
	return text + "/" + drawDigits(random, "0123456789abcdef", 15) + []string{".jpg", ".mp4", ""}[random.IntN(3)]
}

var distributions = []struct {
	name      string
	textCount int
	// maxTextBytes is the expected mean size of an encoded text, or 0.
	maxTextBytes float64
	drawText     func(*rand.Rand) string
}{
	{"one", 1, 0, func(*rand.Rand) string { return "" }},
	{"few", 100, 0, drawURL},
	{"url", 20_000, 15.5, drawURL},
	{"id", maxChunkTexts + 1000, 7.6, func(random *rand.Rand) string { return drawDigits(random, "0123456789abcdef", 16) }},
	{"address", 60_000, 6.5, func(random *rand.Rand) string {
		return fmt.Sprintf("%d.%d.%d.%d", random.IntN(256), random.IntN(256), random.IntN(256), random.IntN(256))
	}},
	{"runs of any length", 5000, 0, func(random *rand.Rand) (text string) {
		for range random.IntN(8) {
			text += drawDigits(random, "0123456789abcdef", random.IntN(70)) + drawDigits(random, "/:`gAF\x00\xb0\xe1", random.IntN(3))
		}
		return text
	}},
	{"binary", 3000, 0, func(random *rand.Rand) string {
		text := make([]byte, random.IntN(600))
		for index := range text {
			text[index] = byte(random.Uint32() * uint32(random.IntN(2)))
		}
		return string(text)
	}},
	{"rare bytes", 20_000, 0, func(random *rand.Rand) string {
		return drawURL(random) + strings.Repeat(string([]byte{byte(random.Uint32())}), 1/(1+random.IntN(50)))
	}},
	{"long prefixes", 20_000, 0, func(random *rand.Rand) string {
		return strings.Repeat("directory/", random.IntN(20)) + drawURL(random)
	}},
	{"long, with bytes that no sample has", 300, 0, func(random *rand.Rand) string {
		return strings.Repeat("x", random.IntN(1000)) + drawURL(random) + strings.Repeat(drawDigits(random, "PQRSTUVW", 64), random.IntN(1000))
	}},
}

func drawTexts(count int, drawText func(*rand.Rand) string) []string {
	random, texts := rand.New(rand.NewPCG(1, 0)), make([]string, count)
	for index := range texts {
		texts[index] = drawText(random)
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

// encodeTexts returns the pages of texts, the number of texts in each, and their total size.
func encodeTexts(texts []string) (pages []Page, textCounts []int, size int) {
	writer := NewWriter(func(chunk Chunk) {
		table := OpenTable(bytes.Clone(chunk.Table))
		for index, data := range chunk.Pages {
			pages, size = append(pages, Page{table, slices.Clip(bytes.Clone(data))}), size+len(data)
			textCounts = append(textCounts, min(1<<chunk.PageShift, chunk.TextCount-index<<chunk.PageShift))
		}
	})
	for _, text := range texts {
		writer.AddText([]byte(text))
	}
	writer.Close()
	return pages, textCounts, size
}

func TestEveryTextIsReadBackInSequenceAndAtRandom(t *testing.T) {
	for _, distribution := range distributions {
		t.Run(distribution.name, func(t *testing.T) {
			texts := drawTexts(distribution.textCount, distribution.drawText)
			pages, textCounts, size := encodeTexts(texts)
			if distribution.maxTextBytes > 0 {
				require.Less(t, float64(size)/float64(len(texts)), distribution.maxTextBytes)
			}
			for pageIndex, page := range pages {
				text, offset := page.AppendText(nil, 0)
				for index, expected := range texts[:textCounts[pageIndex]] {
					if index > 0 {
						text, offset = page.Advance(text, offset, 1)
					}
					appended, nextOffset := page.AppendText([]byte("start"), index)
					if string(text) != expected || string(appended) != "start"+expected || nextOffset != offset {
						t.Fatalf("text %d of page %d is %q and %q, expected %q", index, pageIndex, text, appended, expected)
					}
				}
				bucket := pageIndex % (1 + (textCounts[pageIndex]-1)/BucketSize)
				ends := make([]uint32, textCounts[pageIndex]-bucket*BucketSize)
				all, start := page.AppendTexts(append(make([]byte, 0, pageIndex*100), 'x'), bucket, ends), uint32(1)
				for index, end := range ends {
					require.True(t, string(all[start:end]) == texts[bucket*BucketSize+index], "text %d from bucket %d of page %d", index, bucket, pageIndex)
					start = end
				}
				require.Len(t, all, int(start))
				texts = texts[textCounts[pageIndex]:]
			}
			require.Empty(t, texts)
		})
	}
}

func TestMarkDigitsAcceptsOnlyLowercaseHexadecimalDigits(t *testing.T) {
	for character := range uint64(256) {
		for index := range 8 {
			expected := uint64(strings.Count("0123456789abcdef", string([]byte{byte(character)})))
			require.Equal(t, expected<<index, markDigits(character<<(8*index)), "character %#x", character)
		}
	}
}

func BenchmarkTexts(b *testing.B) {
	for _, distribution := range distributions[2:5] {
		texts := drawTexts(1_000_000, distribution.drawText)
		pages, textCounts, size := encodeTexts(texts)
		var text []byte
		for name, run := range map[string]func(){
			"encode": func() { encodeTexts(texts) },
			"next": func() {
				for pageIndex, page := range pages {
					var offset int
					text, offset = page.AppendText(text[:0], 0)
					for range textCounts[pageIndex] - 1 {
						text, offset = page.Advance(text, offset, 1)
					}
				}
			},
			"block": func() {
				var ends [256]uint32
				for pageIndex, page := range pages {
					for first := 0; first < textCounts[pageIndex]; first += len(ends) {
						text = page.AppendTexts(text[:0], first/BucketSize, ends[:min(len(ends), textCounts[pageIndex]-first)])
					}
				}
			},
			"random": func() {
				for range texts {
					pageIndex := rand.IntN(len(pages))
					text, _ = pages[pageIndex].AppendText(text[:0], rand.IntN(textCounts[pageIndex]))
				}
			},
		} {
			b.Run(distribution.name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					run()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(texts)), "ns/text")
				b.ReportMetric(float64(size)/float64(len(texts)), "bytes/text")
			})
		}
	}
}
