package pagefile

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// SetID replaces the random ID of the file. It must precede all pages. Files may share an ID only if all their bytes are equal.
func (w *Writer) SetID(id uint64) { w.fileID = id }

// CopySections adds the sections of source that isSelected accepts, in the order of their tags, and verifies each page.
// Between its reads it calls pace, whose error ends the copy.
func (w *Writer) CopySections(source *Reader, isSelected func(Tag) bool, pace func() error) error {
	return source.scanSections(isSelected, func(section *Section) error {
		copied := w.AddSection(section.tag)
		defer copied.Flush()
		return section.scanPaced(func(page []byte) { copied.AddPage(page) }, pace)
	})
}

// ComputeContentDigest hashes the tags and the pages of the sections that isSelected accepts. The result depends
// neither on the file's ID nor on the order of the pages in the file. pace is that of CopySections.
func (r *Reader) ComputeContentDigest(isSelected func(Tag) bool, pace func() error) (uint64, error) {
	hasher := xxh3.New()
	addBytes := func(data []byte) { _, _ = hasher.Write(data) } // A hash does not fail.
	addNumber := func(number uint64) { addBytes(binary.LittleEndian.AppendUint64(nil, number)) }
	err := r.scanSections(isSelected, func(section *Section) error {
		addNumber(uint64(section.tag))
		addNumber(uint64(section.pageCount))
		return section.scanPaced(func(page []byte) {
			addNumber(uint64(len(page)))
			addBytes(page)
		}, pace)
	})
	return hasher.Sum64(), err
}

func (r *Reader) scanSections(isSelected func(Tag) bool, visit func(*Section) error) error {
	for index := range r.sections {
		if section := &r.sections[index]; isSelected(section.tag) {
			if err := visit(section); err != nil {
				return err
			}
		}
	}
	return nil
}

// scanPaced is ScanPages with calls of pace between its reads.
func (s *Section) scanPaced(visit func(page []byte), pace func() error) error {
	blocks, err := s.readPageIndex(nil)
	if err != nil {
		return err
	}
	return readPaced(s.reader.listRequests(blocks), visit, func(int) error { return pace() })
}
