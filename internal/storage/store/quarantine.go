package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/shardstat/shardstat/internal/base/errcode"
	"github.com/shardstat/shardstat/internal/base/panics"
	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// A repair that finds a copy with another token quarantines it. It does not delete it, because the catalog may be the outdated
// side, and the copy the last one of its history. Each log, segment and dictionary is renamed, and is then not read:
//
//	quarantine.<token>.<file name>
//
// The new name depends only on the copy, so an interrupted quarantine is completed by repeating it. A repair of
// the identity of quarantined files gives them their names back. Otherwise they stay until Delete is called for it,
// or the repair of their extent fits the disk only without them.
const (
	quarantinePrefix      = "quarantine."
	quarantinedFileFormat = quarantinePrefix + "%016x.%s"
)

type quarantinedFile struct {
	id    FileID
	token snapshot.Token
}

func (f quarantinedFile) formatName() string {
	return fmt.Sprintf(quarantinedFileFormat, f.token, f.id.formatName())
}

func parseQuarantinedName(name string) (file quarantinedFile, ok bool) {
	if _, err := fmt.Sscanf(name, quarantinedFileFormat, &file.token, &name); err != nil {
		return file, false
	}
	file.id, ok = parseFileName(name)
	return file, ok
}

// listQuarantinedCopies returns an identity for each quarantined file, in no order.
func (s *Store) listQuarantinedCopies() (identities []snapshot.ExtentIdentity) {
	for _, name := range s.files.listAllQuarantinedFiles() {
		if file, ok := parseQuarantinedName(name); ok {
			identities = append(identities, snapshot.ExtentIdentity{Extent: file.id.Extent, Token: file.token})
		}
	}
	return identities
}

func (s *Store) listQuarantinedFiles(identity snapshot.ExtentIdentity) (files []quarantinedFile) {
	for _, name := range s.files.listQuarantinedFiles(identity.Extent) {
		if file, ok := parseQuarantinedName(name); ok && file.token == identity.Token {
			files = append(files, file)
		}
	}
	return files
}

// renameIfPresent succeeds for a missing file, because the index of the directory may have names that do not exist.
func (s *Store) renameIfPresent(oldName, newName string) error {
	return ignoreMissingFile(s.config.FS.Rename(s.getNamePath(oldName), s.getNamePath(newName)))
}

// maybeQuarantineCopy leaves the store with a copy that has identity, and that is empty if the previous one had another token.
func (s *Store) maybeQuarantineCopy(ctx context.Context, identity snapshot.ExtentIdentity) error {
	existing := s.findOrAddReplica(identity)
	if existing == nil {
		return errcode.New(errcode.Unreachable, "store is closed")
	}
	foreign := existing.getIdentity()
	if foreign == identity {
		return nil
	}
	return s.changeCopy(ctx, foreign, func(r *replica) error {
		s.config.Logger.Error("quarantining a copy that belongs to another history; this directory or those of the coordinators may have been rolled back",
			"extent", r.extent, "token", fmt.Sprintf("%016x", foreign.Token), "expected_token", fmt.Sprintf("%016x", identity.Token))
		// A damaged copy is not compacted, so it stays as it is if a step below fails.
		panics.RunLocked(&r.mu, func() { r.damaged, r.readOnly = true, true })
		if err := r.quarantineFiles(); err != nil {
			return s.classifyWriteError(err)
		}
		r.discardContents()
		s.storedFiles.setTokens(r.extent, identity.Token)
		s.replaceReplica(r, newReplica(s, identity))
		return nil
	})
}

// quarantineFiles durably leaves r without files. It must run exclusively. Files that
// were mixed by hand keep their own tokens, so each history can have its files reinstated.
func (r *replica) quarantineFiles() error {
	s := r.store
	for _, id := range r.listFiles() {
		for _, nameToken := range s.storedFiles.getTokens(r.extent) {
			file := quarantinedFile{id, r.getToken()}
			if file.token == snapshot.UnknownToken {
				file.token = nameToken
			}
			if err := s.quarantineFile(s.getNamePath(formatStoredName(id.formatName(), nameToken)), file); err != nil {
				return err
			}
		}
		s.files.setPresence(id.formatName(), false)
	}
	if err := errors.Join(r.removeStagedFiles(), s.config.FS.SyncDirectory(s.config.Directory)); err != nil {
		return err
	}
	return r.maybeRemoveAssignmentFiles()
}

// quarantineFile succeeds if path is missing. It removes a part of a day file, which has no record of its own, and may be larger than the segments.
func (s *Store) quarantineFile(path string, file quarantinedFile) error {
	if file.id.isDayPart() {
		return ignoreMissingFile(s.storedFiles.FS.Remove(path))
	}
	err := s.storedFiles.FS.Rename(path, s.getNamePath(file.formatName()))
	if !errors.Is(err, fs.ErrNotExist) {
		s.files.setPresence(file.formatName(), true)
	}
	return ignoreMissingFile(err)
}

// reinstateFiles gives the quarantined files with the identity of r their names back. It must run exclusively, after maybeCompleteAssignment.
func (r *replica) reinstateFiles() error {
	for _, file := range r.store.listQuarantinedFiles(r.getIdentity()) {
		if err := r.store.renameIfPresent(file.formatName(), file.id.formatName()); err != nil {
			return r.store.classifyWriteError(err)
		}
	}
	return nil
}

func (s *Store) removeQuarantinedFiles(identity snapshot.ExtentIdentity) (err error) {
	for _, file := range s.listQuarantinedFiles(identity) {
		err = errors.Join(err, s.config.FS.Remove(s.getNamePath(file.formatName())))
	}
	return err
}

func (s *Store) measureQuarantinedFiles() (byteCount int64) {
	for _, name := range s.files.listAllQuarantinedFiles() {
		byteCount += s.measureFile(s.getNamePath(name))
	}
	return byteCount
}
