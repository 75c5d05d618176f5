package segment

import (
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// PreloadableSection is a section that may be cached as a whole.
type PreloadableSection struct {
	*pagefile.Section
	// Family is equal for the sections of one column and kind, in all segments.
	Family pagefile.Tag
}

// ListPreloadableSections reads no page. It omits the texts and the hashes of the key, of which queries use a small part.
func (s *Segment) ListPreloadableSections() (sections []PreloadableSection) {
	const familyMask = ^pagefile.Tag(1<<32 - 1)
	for _, tag := range s.file.ListTags() {
		family := tag & familyMask
		if family != newTag(s.GetKeyColumn(), textPagesSection) && family != newTag(s.GetKeyColumn(), hashesSection) {
			sections = append(sections, PreloadableSection{s.file.FindSection(tag), family})
		}
	}
	return sections
}
