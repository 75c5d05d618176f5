package attachment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCacheEvictsOnlyUnusedAttachments(t *testing.T) {
	const contentBytes = 10_000
	cache := NewCache(2*contentBytes + 1000)
	var attachments []*Attachment
	for index := range byte(4) {
		attachments = append(attachments, New(bytes.Repeat([]byte{index}, contentBytes)))
		require.Nil(t, cache.Acquire(OmitLargeContents(attachments)[index]))
		require.Same(t, attachments[index], cache.Acquire(attachments[index]))
	}
	cache.Release(attachments[1:]...)
	for index, expected := range []*Attachment{attachments[0], nil, attachments[2], attachments[3]} {
		require.Equal(t, expected, cache.Acquire(&Attachment{Digest: attachments[index].Digest}), "index %d", index)
	}
}
