package segment

import (
	"context"
	"math"

	"github.com/shardstat/shardstat/internal/base/cpu"
	"github.com/shardstat/shardstat/internal/model/schema"
	"github.com/shardstat/shardstat/internal/model/value"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
)

// DictionaryOptions describes one dictionary of a dictionary file.
type DictionaryOptions struct {
	// Name is unique within the file.
	Name uint32
	Type value.Type
	// ChunkSize is the number of values in every chunk but the last, at most MaxRows.
	ChunkSize int
	// HasPatternIndexes adds the trigram filters and the term index to a dictionary of texts.
	HasPatternIndexes bool
}

// DictionaryWriter streams dictionaries to a file. Their pages depend only on the options and on the values.
type DictionaryWriter struct {
	ctx     context.Context
	builder builder
	names   []uint32
	options DictionaryOptions
	// chunk is nil until the next value starts one.
	chunk *draftColumn
}

// NewDictionaryWriter returns a writer to output, which has no other segment.
func NewDictionaryWriter(ctx context.Context, output *pagefile.Writer) *DictionaryWriter {
	return &DictionaryWriter{ctx: ctx, builder: builder{output: output, metadata: metadata{batchStarts: []uint32{0}}}}
}

// BeginDictionary ends the previous dictionary.
func (w *DictionaryWriter) BeginDictionary(options DictionaryOptions) {
	w.finishChunk()
	w.options = options
}

// AddKey gives the next code to a value.Key, which is greater than the previous one.
func (w *DictionaryWriter) AddKey(key []byte) {
	if w.chunk == nil {
		w.beginChunk()
	}
	if w.options.Type == value.Text {
		w.chunk.encodeText(key)
	} else {
		w.chunk.setNumbers(append(w.chunk.numbers, value.Key(key).Int()))
	}
	if int(w.chunk.distinctCount) == w.options.ChunkSize {
		w.finishChunk()
	}
}

func (w *DictionaryWriter) beginChunk() {
	if w.names = append(w.names, w.options.Name); len(w.names) >= math.MaxInt16 {
		panic("segment: a dictionary file has more chunks than there are column IDs")
	}
	w.chunk = &draftColumn{columnHeader: &columnHeader{id: schema.ColumnID(len(w.names)), valueType: w.options.Type}}
	if w.options.Type != value.Text {
		return
	}
	w.chunk.texts = newTextWriter(w.builder.output, w.chunk.id, 0, false)
	w.chunk.texts.Yield = func() { offerCore(w.ctx) }
	if w.options.HasPatternIndexes {
		w.chunk.trigrams, w.chunk.terms = new(trigramCollector), newTermCollector()
	}
}

func (w *DictionaryWriter) finishChunk() {
	if w.chunk == nil {
		return
	}
	if w.chunk.texts != nil {
		w.chunk.texts.finish()
	}
	w.builder.writeNumbers(w.chunk)
	w.builder.writeTrigramFilters(w.chunk)
	w.builder.writeTermIndex(w.chunk)
	w.builder.columnHeaders, w.chunk = append(w.builder.columnHeaders, *w.chunk.columnHeader), nil
}

// Finish writes the metadata that OpenDictionaryFile reads.
func (w *DictionaryWriter) Finish() {
	w.finishChunk()
	w.builder.output.WriteSection(newTag(0, metadataSection), w.builder.encode())
	w.builder.output.WriteSection(newTag(0, dictionaryNamesSection), viewBytes(w.names))
}

// MergeValues passes each distinct value.Key of columns to addKey, in ascending order. After that it calls addSource with
// the index of each column that has the value. The key is valid until the next one. It raises the error of ctx like that of a read.
func MergeValues(ctx context.Context, columns []*Column, addKey func(key []byte), addSource func(columnIndex int)) {
	if len(columns) == 0 {
		return
	}
	cursors := make([]*dictionaryCursor, len(columns))
	for index, column := range columns {
		cursors[index] = newDictionaryCursor(column)
	}
	var key []byte
	var lastNumber int64
	for tree, step := newLoserTree(cursors), 0; !cursors[tree.nodes[0].cursorIndex].isFinished(); step++ {
		if step%(valuesPerYield/4) == 0 {
			RaiseReadError(cpu.Yield(ctx))
		}
		winner := tree.nodes[0]
		switch cursor := cursors[winner.cursorIndex]; {
		case cursor.isText && winner.sortKey != duplicateKey:
			key = append(key[:0], cursor.text...)
			addKey(key)
		case !cursor.isText && (step == 0 || cursor.number != lastNumber):
			key, lastNumber = value.AppendIntKey(key[:0], cursor.number), cursor.number
			addKey(key)
		}
		addSource(winner.cursorIndex)
		tree.advanceWinner(key)
	}
}
