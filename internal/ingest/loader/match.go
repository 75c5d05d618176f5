package loader

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// errUnverifiable means that a file agrees with a longer load at every checkpoint that it reaches.
var errUnverifiable = errors.New("cannot tell an older copy from a different file")

// IsUnverifiableCopy reports whether err refuses a file that may be a shorter copy of a loaded one, as copytruncate can leave.
func IsUnverifiableCopy(err error) bool { return errors.Is(err, errUnverifiable) }

// match is the relation of a file to the loads that have its fingerprint.
type match struct {
	// load is the zero Load if the file differs from all of them.
	load client.Load
	// stored is the file's part of load. It is nil if the whole file is a proper prefix of load.
	stored *prefix
	// divergedID is the load that the file is known to agree with for the longest, commonBytes, before it differs.
	divergedID  string
	commonBytes uint64
}

// candidate is a load that agrees with the file as far as the file has been read.
type candidate struct {
	load client.Load
	// checkpoints ends with the load's end. The first verifiedCount agree with the file.
	checkpoints   []checkpoint
	verifiedCount int
}

func (c *candidate) getNextOffset() uint64 { return c.checkpoints[c.verifiedCount].offset }

// matchesNextCheckpoint requires that content has the length getNextOffset.
func (c *candidate) matchesNextCheckpoint(content *prefix) bool {
	return strings.HasPrefix(content.getSum(), c.checkpoints[c.verifiedCount].sum)
}

// matchLoads reads content until it has found the longest load that it extends.
func matchLoads(content io.Reader, loads []client.Load, countLines func([]byte) int) (match, error) {
	candidates := make([]*candidate, len(loads))
	for index, load := range loads {
		checkpoints, err := decodeDigest(load.Digest, load.Offset)
		if err != nil {
			return match{}, err
		}
		candidates[index] = &candidate{load: load, checkpoints: checkpoints}
	}
	best, current, buffer := match{stored: newPrefix()}, newPrefix(), make([]byte, 256<<10)
	for len(candidates) > 0 {
		next := slices.MinFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.getNextOffset(), b.getNextOffset()) })
		if remaining := next.getNextOffset() - current.length; remaining > 0 {
			length, isAtEnd, err := readAvailable(content, buffer[:min(remaining, uint64(len(buffer)))])
			if err != nil {
				return match{}, err
			}
			current.extend(buffer[:length])
			current.lineCount += countLines(buffer[:length])
			if isAtEnd {
				return matchLongerLoads(best, candidates, current)
			}
			continue
		}
		agrees := next.matchesNextCheckpoint(current)
		if count := next.verifiedCount; !agrees && count > 0 && next.checkpoints[count-1].offset > best.commonBytes {
			best.divergedID, best.commonBytes = next.load.ID, next.checkpoints[count-1].offset
		}
		if next.verifiedCount++; agrees && next.verifiedCount < len(next.checkpoints) {
			continue
		}
		candidates = slices.DeleteFunc(candidates, func(other *candidate) bool { return other == next })
		if agrees {
			stored, err := current.clone()
			if err != nil {
				return match{}, err
			}
			stored.checkpoints = next.checkpoints[:len(next.checkpoints)-1]
			best.load, best.stored = next.load, stored
		}
	}
	return best, nil
}

// matchLongerLoads decides about a file with the given content that ended before the candidates did.
func matchLongerLoads(best match, candidates []*candidate, content *prefix) (match, error) {
	var verifiedBytes uint64
	for _, candidate := range candidates {
		if count := candidate.verifiedCount; count > 0 {
			if verifiedBytes = max(verifiedBytes, candidate.checkpoints[count-1].offset); verifiedBytes == content.length {
				return match{load: candidate.load}, nil
			}
		}
	}
	if best.load.Offset > 0 {
		return best, nil
	}
	load := candidates[0].load
	cause := fmt.Errorf("%w: its %d bytes begin like load %s of %d bytes (%q), but end between two checkpoints. "+
		"An older copy is already stored; pass --replace for a corrected copy, or --as-new or another --source for a different file",
		errUnverifiable, content.length, load.ID, load.Offset, load.Name)
	return match{}, &shortFileError{cause: cause, content: content, candidates: candidates, verifiedBytes: verifiedBytes}
}
