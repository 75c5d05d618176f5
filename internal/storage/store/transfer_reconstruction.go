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

// reconstructSegment handles a batch that no intact file holds. It completes a damaged local segment file
// that has the batch with pages of the other copies, and reports whether that has added a candidate.
func (w *repairJob) reconstructSegment(ctx context.Context, batch snapshot.Sequence) (isAdded bool) {
	for _, id := range w.listFiles() {
		if batch < id.Start || batch >= id.End {
			continue
		}
		copies := w.listSegmentCopies(ctx, id)
		if len(copies) < 2 {
			continue
		}
		name, err := w.store.stageFileAs(ctx, w.store.getPath(id)+reconstructedSuffix, id, func(output io.Writer) error {
			return pagefile.Reconstruct(output, copies)
		})
		if err != nil {
			w.lastErr = err
			continue
		}
		// Without a fingerprint, the key differs from that of the damaged file.
		key := candidateKey{FileSummary: FileSummary{Range: id, Size: w.store.measureFile(name)}}
		w.candidates[key] = &candidate{candidateKey: key, path: name, spans: []snapshot.Span{id.Span}, isChecked: true}
		w.reconstructedPaths = append(w.reconstructedPaths, name)
		return true
	}
	return false
}

// listSegmentCopies returns the file of id on each source that has one, intact or not. The local one comes first.
func (w *repairJob) listSegmentCopies(ctx context.Context, id FileID) (copies []pagefile.Config) {
	for _, source := range w.sources {
		// The search for intact files has already recorded the error of a source.
		files, _ := source.ListFiles(ctx, &FileListRequest{Identity: w.getIdentity(), IncludesDamaged: true})
		if index := slices.IndexFunc(files, func(file FileSummary) bool { return file.getID() == id }); index >= 0 {
			copies = append(copies, pagefile.Config{
				Name: id.formatName(), Source: sourceReader{ctx, source, id, w.getToken()}, Size: files[index].Size, Header: encodeHeader(id, formatVersion),
			})
		}
	}
	return copies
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
