package daybuild

import (
	"context"
	"errors"
	"slices"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/storage/dayfile"
	"github.com/shardstat/shardstat/internal/storage/pagecache"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/projection"
	"github.com/shardstat/shardstat/internal/storage/segment"
)

// builder is the state of one build. Its methods report every error by segment.RaiseReadError.
type builder struct {
	plan
	ctx     context.Context
	storage Storage
	input   Input
	options Options
	// access keeps the pages of tables out of any cache, since each pass reads them once.
	access *pagecache.Access
	// planID is that of dayfile.PlanPart, once it exists.
	planID uint64
	// scratchFiles holds those that have not been removed.
	scratchFiles []*scratchFile

	// codeMaps translates the codes of the segments, until the rows have been translated.
	codeMaps   *scratchFile
	zoneStarts []uint32
	// tables holds what projections can be derived from. It is without the rows until a part needs them.
	tables            []*table
	hasTranslatedRows bool
	totals            expectedTotals
	// tiers is that of the identifier whose part is being built.
	tiers   tierArray
	leaders clusterLeaders
	sorts   sortMemory
	demand  memoryDemand
}

// partHeader is the header of every part but the plan, the manifest and the key dictionary.
type partHeader struct {
	PlanID      uint64               `cbor:"1,keyasint"`
	Projections []dayfile.Projection `cbor:"2,keyasint,omitempty"`
	// Ranked is the identifier whose projections the part holds, with its tiers and its hot keys.
	Ranked *dayfile.Source `cbor:"3,keyasint,omitempty"`
}

// Build writes the parts of the day file of input that storage lacks, and then its manifest. It replaces the parts that
// were built for other batches or in another format version. After an error, the finished parts remain.
func Build(ctx context.Context, storage Storage, input Input, options Options) (err error) {
	defer segment.RecoverReadError(&err)
	b := &builder{ctx: ctx, storage: storage, input: input, options: options, access: pagecache.NewBypassAccess()}
	defer func() {
		for len(b.scratchFiles) > 0 {
			b.removeScratchFile(b.scratchFiles[0])
		}
	}()
	var keys keyDictionaryHeader
	keyPart := b.openPart(dayfile.KeyDictionaryPart, &keys)
	if keyPart == nil || keys.BatchCount != countBatches(input.Segments) {
		keys = keyDictionaryHeader{}
	}
	if part := b.openPart(dayfile.PlanPart, &b.plan); part != nil && b.isFor(input) {
		b.planID = part.GetID()
	} else {
		b.plan = newPlan(input, keys.Column, options)
		// A build after a retraction reads slim segments, whose keys are in the dictionary. It must not get a smaller share for that.
		if keys.Column != 0 && slices.ContainsFunc(input.Segments, func(each *segment.Segment) bool { return each.GetColumn(keys.Column).IsSlim() }) {
			b.MaxProjectionBytes += int(options.DiskShare * float64(keyPart.GetSize()))
		}
	}
	b.demand = newMemoryDemand(input.Segments, b.Sources, options)
	parts := b.writeDictionaries(keys.Column)
	manifest := b.Manifest
	manifest.Sources, manifest.Parts = slices.Clone(b.Sources), parts
	for index, each := range b.listFamilies() {
		b.addFamily(&manifest, firstFreePart+len(b.listRole(dayfile.IdentifierRole))+index, each)
	}
	b.writePart(dayfile.ManifestPart, func(output *pagefile.Writer) { dayfile.WriteHeader(output, manifest) })
	return nil
}

// addFamily builds the part of a family unless it exists, and lists it in manifest.
func (b *builder) addFamily(manifest *dayfile.Manifest, partIndex int, f family) {
	part, header := b.openDerivedPart(partIndex)
	if part == nil {
		freeBytes := b.MaxProjectionBytes
		for _, listed := range manifest.Projections {
			freeBytes -= listed.ByteCount
		}
		b.writeFamily(partIndex, f, freeBytes)
		part, header = b.openDerivedPart(partIndex)
	}
	if part == nil {
		segment.RaiseReadError(errPartVanished)
	}
	manifest.Parts = append(manifest.Parts, dayfile.PartReference{Index: partIndex, ID: part.GetID()})
	manifest.Projections = append(manifest.Projections, header.Projections...)
	if header.Ranked != nil {
		*manifest.FindSource(header.Ranked.ID) = *header.Ranked
	}
	for _, listed := range header.Projections {
		b.tables = append(b.tables, &table{Projection: listed, reader: projection.NewReader(part, b.access, listed.ID, len(listed.Columns))})
	}
}

var errPartVanished = errors.New("a part of the day file was removed during its build")

// openPart returns nil if the part is missing or has another version.
func (b *builder) openPart(index int, header any) *pagefile.Reader {
	part, err := b.storage.OpenPart(index)
	if segment.RaiseReadError(err); part == nil {
		return nil
	}
	if err = dayfile.ReadHeader(part, b.access, header); errors.Is(err, dayfile.ErrOtherVersion) {
		return nil
	}
	segment.RaiseReadError(err)
	return part
}

// openDerivedPart returns nil unless the part was built for the current plan.
func (b *builder) openDerivedPart(index int) (_ *pagefile.Reader, header partHeader) {
	if part := b.openPart(index, &header); part != nil && header.PlanID == b.planID {
		return part, header
	}
	return nil, partHeader{}
}

// catchErrors adapts write to Storage, whose methods clean up after an error, and need not after a panic.
func catchErrors(write func(*pagefile.Writer)) func(*pagefile.Writer) error {
	return func(output *pagefile.Writer) (err error) {
		defer segment.RecoverReadError(&err)
		write(output)
		return output.Err()
	}
}

func (b *builder) writePart(index int, write func(*pagefile.Writer)) {
	segment.RaiseReadError(b.storage.WritePart(b.ctx, index, catchErrors(write)))
}

type scratchFile struct {
	*pagefile.Reader
	remove func()
}

func (b *builder) writeScratchFile(write func(*pagefile.Writer)) *scratchFile {
	reader, remove, err := b.storage.WriteScratchFile(catchErrors(write))
	segment.RaiseReadError(err)
	file := &scratchFile{reader, remove}
	b.scratchFiles = append(b.scratchFiles, file)
	return file
}

// removeScratchFile also forgets the tables in file.
func (b *builder) removeScratchFile(file *scratchFile) {
	b.scratchFiles = slices.DeleteFunc(b.scratchFiles, func(other *scratchFile) bool { return other == file })
	b.tables = slices.DeleteFunc(b.tables, func(each *table) bool { return each.file == file })
	file.remove()
}

// yield lets a query run, and stops the build if its context has ended.
func (b *builder) yield() { segment.RaiseReadError(cpu.Yield(b.ctx)) }
