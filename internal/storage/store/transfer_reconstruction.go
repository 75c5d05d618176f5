package store

import (
	"context"
	"io"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
	"github.com/shardstat/shardstat/internal/storage/pagefile"
	"github.com/shardstat/shardstat/internal/storage/transfer"
)

// reconstructedSuffix keeps a reconstructed file apart from a build of the same batches.
const reconstructedSuffix = ".reconstructed"

// reconstructSegment handles a batch that no intact file holds. It completes a damaged local segment file that has the
// batch, or the dictionary of that, with pages of the other copies. It reports whether that has added a candidate.
func (w *repairJob) reconstructSegment(ctx context.Context, batch snapshot.Sequence) (isAdded bool) {
	for _, id := range w.listFiles() {
		if !id.isSegment() || batch < id.Start || batch >= id.End {
			continue
		}
		if id.isSlim() && !w.hasCandidate(id.getDictionaryFile()) {
			id = id.getDictionaryFile()
		}
		if !w.hasCandidate(id) && w.reconstructFile(ctx, id) {
			return true
		}
	}
	return false
}

// hasCandidate reports whether some file of id has passed its check, or has not had one.
func (w *repairJob) hasCandidate(id FileID) bool {
	for _, file := range w.candidates {
		if file.getID() == id && file.spans != nil {
			return true
		}
	}
	return false
}

// reconstructDamagedDictionaries fetches only their bad pages, because a dictionary is several times as large as a segment.
func (w *repairJob) reconstructDamagedDictionaries(ctx context.Context) {
	for _, id := range w.listFiles() {
		if shared := w.findSharedFile(id); id.isDictionary() && shared != nil && shared.isDamaged.Load() {
			w.reconstructFile(ctx, id)
		}
	}
}

func (w *repairJob) reconstructFile(ctx context.Context, id FileID) (isAdded bool) {
	copies := w.listFileCopies(ctx, id)
	if len(copies) < 2 {
		return false
	}
	name, err := w.store.stageFileAs(ctx, w.store.getPath(id)+reconstructedSuffix, id, func(output io.Writer) error {
		return pagefile.Reconstruct(progressWriter{output, w.replica}, copies)
	})
	if err != nil {
		w.lastErr = err
		return false
	}
	// Without a fingerprint, the key differs from that of the damaged file.
	key := candidateKey{FileSummary: FileSummary{Range: id, Size: w.store.measureFile(name)}}
	file := w.newCandidate(key, nil)
	file.path, file.isChecked = name, true
	w.candidates[key], w.reconstructedPaths = file, append(w.reconstructedPaths, name)
	return true
}

// progressWriter counts its bytes as the work of a repair.
type progressWriter struct {
	output  io.Writer
	replica *replica
}

func (w progressWriter) Write(data []byte) (int, error) {
	w.replica.recordRepairWork(int64(len(data)))
	return w.output.Write(data)
}

// listFileCopies returns the file of id on each source that has one, intact or not, and the local one first. The other
// segment files of the same batches follow, since a slim segment has most pages of the one from which it was made.
func (w *repairJob) listFileCopies(ctx context.Context, id FileID) []pagefile.Config {
	var copies, relatedCopies []pagefile.Config
	for _, source := range w.sources {
		// The search for intact files has already recorded the error of a source.
		files, _ := source.ListFiles(ctx, &FileListRequest{Identity: w.getIdentity(), IncludesDamaged: true})
		for _, file := range files {
			other := file.getID()
			config := pagefile.Config{
				Name: other.formatName(), Source: sourceReader{ctx, source, other, w.getToken()}, Size: file.Size, Header: encodeHeader(other, formatVersion),
			}
			if other == id {
				copies = append(copies, config)
			} else if id.isSegment() && other.Span == id.Span {
				relatedCopies = append(relatedCopies, config)
			}
		}
	}
	if copies == nil {
		return nil
	}
	return append(copies, relatedCopies...)
}

// removeReconstructedFiles removes those that have not become part of the copy.
func (w *repairJob) removeReconstructedFiles() {
	for _, name := range w.reconstructedPaths {
		_ = w.store.config.FS.Remove(name) // The next start removes a leftover.
	}
}

// sourceReader is an io.ReaderAt for one file of a Source.
type sourceReader struct {
	ctx    context.Context
	source Source
	id     FileID
	token  snapshot.Token
}

func (r sourceReader) ReadAt(buffer []byte, offset int64) (readBytes int, err error) {
	for chunk := range slices.Chunk(buffer, transfer.ChunkBytes) {
		if err := r.ctx.Err(); err != nil {
			return readBytes, err
		}
		data, err := r.source.ReadChunk(r.ctx, &ChunkRequest{File: r.id, Token: r.token, Offset: offset + int64(readBytes), Size: len(chunk)})
		if err != nil {
			return readBytes, err
		}
		if readBytes += copy(chunk, data); len(data) < len(chunk) {
			return readBytes, io.ErrUnexpectedEOF
		}
	}
	return readBytes, nil
}
