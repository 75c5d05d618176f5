// Package segment implements the immutable columnar format in which a worker
// keeps committed batches. docs/internals/segment-format.md describes the layout.
//
// A segment is a pagefile. Only its metadata stays in memory: every other read fetches
// one verified page from the page cache, and computes on it in place. So any method
// that reads a page can fail, and does so by a panic that RecoverReadError turns into an error.
//
// A segment keeps which batch each row belongs to, but not the order of rows within a batch.
//
// # Sections
//
// A section's tag is its column, its kind and a variant. Each column has these:
//
//   - The code of each row, as an Array. Page i of every column has the same rows.
//   - For each code, the rows with a smaller code, minus the code. This gives counts and ranks, and is absent if all values differ.
//   - The values: numbers divided by their common step, doubles as scaled decimals if that is exact, or texts as in package textpack.
//
// The optional sections are each described in the file that writes them: the frequent and heavy values, subsets, levels, histograms, stride
// counts, hot keys, hashes, hash order, hash index, block sums, sums below, number fences, ranked codes, trigram filters, term index and
// late rows. Column 32,767 holds the line hashes of loaded files, and is never chosen as a key, a cluster or a measure.
//
// # Building
//
// Build sorts each column's distinct values. Merge merges the inputs' dictionaries, translates their codes and sorts the rows again by
// counting. Both encode a few columns at a time and stream texts to the file, so their memory depends on the rows, and hardly on the
// columns or the length of texts. A segment that a merge will replace within seconds has no Huffman coding, and no sections for patterns,
// hot keys or stored hashes. A table's declared row order travels in each batch, and a merged segment inherits it.
package segment
