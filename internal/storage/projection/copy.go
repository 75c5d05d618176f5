package projection

import (
	"context"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// CopyTo writes the projection to output under another ID. It verifies the pages, but does not decode them.
func (r *Reader) CopyTo(ctx context.Context, output *pagefile.Writer, id int) {
	// The tags of the chunks follow that of the directories, which has one page more than there are chunks.
	for offset := range pagefile.Tag(r.file.FindSection(getDirectoryTag(r.id)).CountPages()) {
		section := output.AddSection(getDirectoryTag(id) + offset)
		segment.RaiseReadError(r.file.FindSection(getDirectoryTag(r.id)+offset).ScanPages(r.access, func(page []byte) { section.AddPage(page) }))
		section.Flush()
		segment.RaiseReadError(cpu.Yield(ctx))
	}
}
