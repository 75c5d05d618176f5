package loader

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardstat/shardstat/client"
)

// match is the relation of a file to some loads.
type match struct {
	// load is the zero Load if the file extends none of them.
	load client.Load
	// stored is the file's part of load. It is nil if load has all of the file and more.
	stored *prefix
	// longerLoads agree with the file at every checkpoint that it reaches, but it ends before the next. load is then zero.
	longerLoads []longerLoad
}

type longerLoad struct {
	load client.Load
	// verifiedBytes is the offset of the last of those checkpoints.
	verifiedBytes uint64
}

// matchView returns the relation of the file to loads, which must have records or a banner.
func (f *fileLoad) matchView(view inputView, loads []client.Load) (match, error) {
	if f.head.parser == nil {
		return f.matchParquet(loads), nil
	}
	return f.file.matchLoads(view, loads, f.head.parser.CountLines)
}

// candidate is a load that agrees with the file as far as the file has been read.
type candidate struct {
	load client.Load
	// checkpoints ends with the load's end. The first verifiedCount agree with the file.
	checkpoints   []checkpoint
	verifiedCount int
}

func newCandidates(loads []client.Load) ([]*candidate, error) {
	candidates := make([]*candidate, len(loads))
	for index, load := range loads {
		checkpoints, err := decodeDigest(load.Digest, load.Offset)
		if err != nil {
			return nil, err
		}
		candidates[index] = &candidate{load: load, checkpoints: checkpoints}
	}
	return candidates, nil
}

func (c *candidate) getNextOffset() uint64 { return c.checkpoints[c.verifiedCount].offset }

// matchesNextCheckpoint requires that content has the length getNextOffset.
func (c *candidate) matchesNextCheckpoint(content *prefix) bool {
	return strings.HasPrefix(content.getSum(), c.checkpoints[c.verifiedCount].sum)
}

// matchLoads reads view until it has found the longest load that it extends. Among loads of equal length it returns the last. countLines may be nil.
func (in *input) matchLoads(view inputView, loads []client.Load, countLines func([]byte) int) (match, error) {
	if len(loads) == 0 {
		return match{stored: newPrefix()}, nil
	}
	content, err := in.openText(view, 0)
	if err != nil {
		return match{}, err
	}
	defer func() { _ = content.Close() }()
	candidates, err := newCandidates(loads)
	if err != nil {
		return match{}, err
	}
	best, current, buffer := match{stored: newPrefix()}, newPrefix(), make([]byte, 256<<10)
	for len(candidates) > 0 {
		next := slices.MinFunc(candidates, func(a, b *candidate) int { return cmp.Compare(a.getNextOffset(), b.getNextOffset()) })
		if in.isReleased(next.getNextOffset()) && current.length < in.released.prefix.length {
			tail, released, err := in.openTail(view)
			if err != nil {
				return match{}, err
			}
			content, current = tail, released // Both readers are plain, and hold no resource.
			candidates, best = in.released.skipReleasedCheckpoints(candidates, best)
			continue
		}
		if remaining := next.getNextOffset() - current.length; remaining > 0 {
			length, isAtEnd, err := readAvailable(content, buffer[:min(remaining, uint64(len(buffer)))])
			if err != nil {
				return match{}, err
			}
			if current.extend(buffer[:length]); countLines != nil {
				current.lineCount += countLines(buffer[:length])
			}
			if isAtEnd {
				return matchLongerLoads(best, candidates, current.length), nil
			}
			continue
		}
		agrees := next.matchesNextCheckpoint(current)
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

// matchLongerLoads decides about a file of the given length that ended before the candidates did.
func matchLongerLoads(best match, candidates []*candidate, length uint64) match {
	var longerLoads []longerLoad
	for _, candidate := range candidates {
		longer := longerLoad{load: candidate.load}
		if count := candidate.verifiedCount; count > 0 {
			longer.verifiedBytes = candidate.checkpoints[count-1].offset
		}
		if longerLoads = append(longerLoads, longer); longer.verifiedBytes == length && length > best.load.Offset {
			return match{load: candidate.load}
		}
	}
	if best.load.Offset > 0 {
		return best
	}
	return match{longerLoads: longerLoads}
}
