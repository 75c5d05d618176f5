package pagefile

import (
	"bytes"
	"cmp"
	"io"
	"slices"
)

// Reconstruct writes the intact form of a file, of which each of copies may be damaged or truncated. There is at least one.
// The first with the header of copies[0] and an intact trailer decides which build is written. A file with another header only supplies pages.
//
// Each block comes from the first copy that has it intact. A page can also come from another build,
// if that has encoded it alike. The checksums of the chosen build decide in both cases.
func Reconstruct(output io.Writer, copies []Config) error {
	r, err := newReconstruction(copies)
	if err != nil {
		return err
	}
	blocks, err := r.listBlocks()
	if err != nil {
		return err
	}
	header := copies[0].Header
	if _, err := output.Write(header); err != nil {
		return err
	}
	for _, block := range blocks {
		data, err := r.readBlock(block)
		if err == nil {
			_, err = output.Write(appendPadded(nil, data))
		}
		if err != nil {
			return err
		}
	}
	_, err = output.Write(r.trailer.encode(header))
	return err
}

// reconstruction reads the blocks of one build from several copies.
type reconstruction struct {
	copies  []Config
	trailer trailer
}

// locatedBlock is a block with the position by which another build finds it, if it is a page.
type locatedBlock struct {
	blockReference
	isPage    bool
	tag       Tag
	pageIndex int
}

func newReconstruction(copies []Config) (_ *reconstruction, err error) {
	for _, config := range copies {
		if !bytes.Equal(config.Header, copies[0].Header) {
			continue
		}
		reader := &Reader{config: config}
		if err = reader.readTrailer(nil); err == nil {
			return &reconstruction{copies: copies, trailer: reader.trailer}, nil
		}
	}
	return nil, err
}

// listBlocks returns everything between the header and the trailer, by ascending offset.
func (r *reconstruction) listBlocks() ([]locatedBlock, error) {
	blocks := []locatedBlock{{blockReference: r.trailer.directory}}
	directory, err := r.readBlock(blocks[0])
	if err != nil {
		return nil, err
	}
	for encodedEntry := range slices.Chunk(directory, entryBytes) {
		entry := decodeDirectoryEntry(encodedEntry)
		references := entry.root.appendTo(nil)
		if entry.pageCount != 1 {
			blocks = append(blocks, locatedBlock{blockReference: entry.root})
			if references, err = r.readBlock(blocks[len(blocks)-1]); err != nil {
				return nil, err
			}
		}
		for index := range entry.pageCount {
			page := decodeReference(references[index*referenceBytes:])
			blocks = append(blocks, locatedBlock{blockReference: page, isPage: true, tag: entry.tag, pageIndex: index})
		}
	}
	slices.SortFunc(blocks, func(a, b locatedBlock) int { return cmp.Compare(a.offset, b.offset) })
	return blocks, nil
}

func (r *reconstruction) readBlock(block locatedBlock) (data []byte, err error) {
	for _, config := range r.copies {
		reader := &Reader{config: config, trailer: r.trailer}
		if data, err = reader.readBlock(nil, block.blockReference); err == nil {
			return data, nil
		}
		if data, isFound := findEquivalentPage(config, block); isFound && reader.checkBlock(block.blockReference, appendPadded(nil, data)) == nil {
			return data, nil
		}
	}
	return nil, err
}

// findEquivalentPage returns the page that has the position and the size of block in any build, if it is intact there.
func findEquivalentPage(config Config, block locatedBlock) (data []byte, isFound bool) {
	if !block.isPage {
		return nil, false
	}
	reader, err := Open(config, nil)
	if err != nil || reader.FindSection(block.tag) == nil {
		return nil, false
	}
	pages, err := reader.FindSection(block.tag).readPageIndex(nil)
	if err != nil || block.pageIndex >= len(pages) || pages[block.pageIndex].size != block.size {
		return nil, false
	}
	data, err = reader.readBlock(nil, pages[block.pageIndex])
	return data, err == nil
}
