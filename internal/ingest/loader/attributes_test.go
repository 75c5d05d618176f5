package loader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/model/loadtag"
)

// encodeLongestSample returns the longest of the samples of 1,000 random files of recordCount records.
func encodeLongestSample(recordCount uint64) (longest string) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		set, hash := newRecordSet(), uint64(0)
		for range storedKeyCount {
			hash += uint64(random.ExpFloat64() * (1 << 64) / float64(recordCount))
			set.addHash(hash)
		}
		if encoded := set.encode(recordCount); len(encoded) > len(longest) {
			longest = encoded
		}
	}
	return longest
}

func TestLargestAttributesAreWithinTheLimitOfTheCatalog(t *testing.T) {
	const maxLoadAttributeBytes = 3072
	files := newFakeCluster().newLoader(Config{Source: strings.Repeat("é", 1000)})
	hash, record := computeHash(nil), []byte(formatLog(0, 1))
	owner := &follower{tag: followTagPrefix + hash}
	computed := files.computeAnchors("access.log", []byte("title\nheader\n"), slices.Repeat([][]byte{record}, anchorRecordCount), 0, false)
	// These are the records, the windows, the sum, both kinds of minima, and the row tags of two windows.
	sketchTagCount := 2*sketchSize + 1 + 2*maxMinimumCount + 2*maxTextTagCount
	attributes := catalog.LoadAttributes{
		Source: formatLabel(files.config.Source), State: catalog.LoadIncomplete, Options: optionsDigest{hash, hash, hash}.encode(),
		Replaces: hash + "-1000", Sample: encodeLongestSample(1 << 40),
		Tags: slices.Concat(computed.tags, slices.Repeat([]string{(&sketch{tagPrefix: rowTagPrefix}).formatTag(0)}, sketchTagCount), []string{
			computed.contentTag, fmt.Sprintf(firstRowTagFormat, headBytes, hash), loadtag.FormatNameTag(files.formatLoadName("access.log")),
			owner.tag, previousTagPrefix + hash, formatIntactTag(owner.tag), owner.formatClosedTag(hash), owner.formatGapTag(),
		}),
	}
	require.LessOrEqual(t, attributes.CountBytes(), maxLoadAttributeBytes)
}
