//go:build linux

package injector

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestDamageIsInTheBytesReadAndStaysUntilTheFileIsReplaced(t *testing.T) {
	const offset, length = 5000, 6000
	mustSucceed := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	for range 40 {
		directory, original := t.TempDir(), make([]byte, 4*pageBytes)
		_, _ = rand.Read(original) // It never fails.
		path, logPath, d := filepath.Join(directory, "1.segment"), filepath.Join(directory, "damage"), newDisk()
		d.control.Store(&Control{DamagePercent: 100, DataDirectory: directory, DamageLogPath: logPath})
		mustSucceed(os.WriteFile(path+".tmp", original, 0o600))
		file, err := os.Open(path + ".tmp")
		mustSucceed(err)
		firstErr, secondErr := d.interceptRead(file, offset, length), d.interceptRead(file, offset, length)
		entries, loadErr := LoadDamage(logPath)
		content, err := os.ReadFile(path + ".tmp")
		mustSucceed(loadErr, err, file.Close(), os.Rename(path+".tmp", path))
		if len(entries) != 1 || !entries[0].IsPresent() {
			t.Fatalf("the log has %+v, expected one entry that is present", entries)
		}
		if isReadError := entries[0].Kind == ReadError; errors.Is(firstErr, syscall.EIO) != isReadError || errors.Is(secondErr, syscall.EIO) != isReadError {
			t.Errorf("the reads of %+v return %v and %v", entries[0], firstErr, secondErr)
		}
		if bytes.Equal(content[offset:offset+length], original[offset:offset+length]) {
			t.Errorf("%+v is outside the bytes that were read", entries[0])
		}
		mustSucceed(os.WriteFile(path, original, 0o600))
		if entries[0].IsPresent() {
			t.Errorf("%+v is present in the restored file", entries[0])
		}
	}
}
