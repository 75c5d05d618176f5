package bucket

import (
	"bytes"
	"compress/gzip"

	"github.com/stretchr/testify/require"
)

// acceptCopyAndCorrectOriginal leaves object b as the listed copy of the records 1 to 10, which object a has replaced with 2 to 11.
func (f *fixture) acceptCopyAndCorrectOriginal() {
	f.putObject("a", formatRecords(1, 10))
	f.loadObjects()
	f.putObject("b", formatRecords(1, 10))
	f.checkLoadFails(copyNotice)
	f.acceptIncompleteLoad()
	f.replaceObject("a", formatRecords(2, 11))
}

func checkRecompressedCopyOfCorrectedObject(f *fixture) {
	f.acceptCopyAndCorrectOriginal()
	f.checkLoadFails(correctionNotice)
	f.acceptIncompleteLoad()
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write([]byte(formatRecords(1, 10)))
	require.NoError(f, err)
	require.NoError(f, writer.Close())
	f.putObject("b", compressed.String()[:compressed.Len()/2])
	f.checkLoadFails("b: ")
	f.acceptIncompleteLoad()
	f.putObject("b", compressed.String())
	f.checkLoadFails(correctionNotice)
	f.acceptIncompleteLoad()
	f.loadObjects()
	f.checkIDs(f, 2, 11)

	// The key is no copy once it has stored records of its own.
	f.putObject("b", formatRecords(12, 20))
	f.loadObjects()
	f.replaceObject("b", formatRecords(12, 21))
	f.checkIDs(f, 2, 21)
	f.checkUnfinishedStates()
}

func checkCorrectionOfOriginalAndCopy(f *fixture) {
	f.acceptCopyAndCorrectOriginal()
	for firstID := 2; firstID <= 3; firstID++ {
		f.replaceObject("a", formatRecords(firstID, 11))
		f.putObject("b", formatRecords(firstID, 11))
		f.checkLoadFails(copyNotice)
		f.acceptIncompleteLoad()
		f.loadObjects()
		f.checkUnfinishedStates()
		f.checkIDs(f, firstID, 11)
	}
	f.putObject("b", formatRecords(1, 10))
	f.checkLoadFails(correctionNotice)
	f.checkIDs(f, 3, 11)
}
