package pagefile

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// Verify reads every byte of the file from its source, past the cache and in file
// order, and checks it. Between its reads it calls pace, if that is not nil, with the
// bytes since the last call. pace may wait, and its error ends the verification.
func (r *Reader) Verify(pace func(readBytes int) error) error {
	blocks, err := r.listBlocks()
	if err != nil {
		return err
	}
	if err := readPaced(r.listRequests(blocks), func([]byte) {}, pace); err != nil {
		return err
	}
	if err := r.checkBytes(0, r.config.Header); err != nil {
		return err
	}
	return r.checkBytes(r.config.Size-trailerBytes, r.trailer.encode(r.config.Header))
}

// listBlocks returns the pages, the page indexes and the directory, by ascending offset.
func (r *Reader) listBlocks() ([]blockReference, error) {
	blocks := []blockReference{r.trailer.directory}
	for index := range r.sections {
		section := &r.sections[index]
		if err := r.verifyHeapIndex(section); err != nil {
			return nil, err
		}
		if section.pageCount > 1 {
			blocks = append(blocks, section.root) // A run that includes it would otherwise read it without a check.
		}
		pages, err := section.readPageIndex(nil)
		if err != nil {
			return nil, err
		}
		blocks = append(blocks, pages...)
	}
	slices.SortFunc(blocks, func(a, b blockReference) int { return cmp.Compare(a.offset, b.offset) })
	return blocks, nil
}

// verifyHeapIndex makes up for readBlock, which trusts a file on the heap.
func (r *Reader) verifyHeapIndex(section *Section) error {
	if r.data == nil || section.pageCount == 1 {
		return nil
	}
	return r.checkBlock(section.root, section.root.sliceFrom(r.data))
}

func (r *Reader) checkBytes(offset int64, expected []byte) error {
	actual := make([]byte, len(expected))
	if err := r.readAt(nil, actual, offset); err != nil {
		return err
	}
	if !bytes.Equal(actual, expected) {
		return r.reportError(offset, fmt.Errorf("%w in the header or the trailer", ErrCorrupt))
	}
	return nil
}
