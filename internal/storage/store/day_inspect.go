package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/shardstat/shardstat/internal/base/vfs"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// InspectDayFile writes the report of the day file that has a part at partPath. It only reads, so a worker may be running.
func InspectDayFile(ctx context.Context, fs vfs.FS, partPath string, output io.Writer) error {
	name, token := parseStoredName(path.Base(partPath))
	given, ok := parseFileName(name)
	if !ok || !given.isDayPart() {
		return fmt.Errorf("%s is not a part of a day file, expected a name that ends in .%s", partPath, dayPartSuffix)
	}
	var day *dayfile.File
	var opened []vfs.Reader
	defer func() {
		for _, file := range opened {
			_ = file.Close() // Nothing was written.
		}
	}()
	day, err := dayfile.Open(func(index int) (*pagefile.Reader, error) {
		id := FileID{Extent: given.Extent, Span: given.Span, DayPartNumber: uint8(index + 1)}
		if index == dayfile.KeyDictionaryPart {
			listed := day.Parts[slices.IndexFunc(day.Parts, func(part dayfile.PartReference) bool { return part.Index == index })]
			id = FileID{Extent: given.Extent, Dictionary: DictionaryID(listed.ID)}
		}
		file, err := fs.Open(path.Join(path.Dir(partPath), formatStoredName(id.formatName(), token)))
		if err != nil {
			return nil, errors.Join(errors.New("the day file is incomplete"), err)
		}
		opened = append(opened, file)
		return pagefile.Open(newPageFileConfig(id, file), nil)
	}, nil)
	if err != nil {
		return err
	}
	return day.WriteReport(ctx, output)
}
