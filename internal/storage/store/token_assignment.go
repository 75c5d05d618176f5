package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/shardstat/shardstat/internal/model/snapshot"
)

// The names of a copy's files record its token, so AssignToken has to rename them all. To make that atomic, it first
// creates an empty assignment file. While that exists, the extent's files with the old token count as having the new one:
//
//	<extent>-<old token>-<new token>.token
const (
	assignmentSuffix     = ".token"
	assignmentFileFormat = "%d-%016x-%016x" + assignmentSuffix
)

type assignment struct {
	extent             snapshot.ExtentID
	oldToken, newToken snapshot.Token
}

func (a assignment) formatName() string {
	return fmt.Sprintf(assignmentFileFormat, a.extent, a.oldToken, a.newToken)
}

func parseAssignmentName(name string) (a assignment, ok bool) {
	_, err := fmt.Sscanf(name, assignmentFileFormat, &a.extent, &a.oldToken, &a.newToken)
	return a, err == nil && name == a.formatName()
}

// listAssignments returns the assignments of extent that may have a file. Only files that were mixed by hand give several.
func (s *Store) listAssignments(extent snapshot.ExtentID) (assignments []assignment) {
	for _, name := range s.files.listExtentFiles(extent) {
		if recorded, ok := parseAssignmentName(name); ok {
			assignments = append(assignments, recorded)
		}
	}
	return assignments
}

// addRecoveredReplica adds the replica of extent, the names of whose files have nameTokens. Files that
// were mixed by hand give snapshot.UnknownToken, so they serve no history until a repair separates them.
func (s *Store) addRecoveredReplica(extent snapshot.ExtentID, nameTokens []snapshot.Token) {
	token, assignments := snapshot.UnknownToken, s.listAssignments(extent)
	for _, recorded := range assignments {
		nameTokens = appendToken(appendToken(nameTokens, recorded.oldToken), recorded.newToken)
	}
	if len(assignments) <= 1 && len(nameTokens) == len(assignments)+1 {
		token = nameTokens[len(nameTokens)-1]
	}
	s.findOrAddReplica(snapshot.ExtentIdentity{Extent: extent, Token: token}).hasPendingAssignment.Store(len(assignments) > 0)
	s.storedFiles.setTokens(extent, nameTokens...)
}

// maybeCompleteAssignment gives the token of r to the names of its files. It must run exclusively.
// After an error, all files still count as having one token, and the next call continues.
func (r *replica) maybeCompleteAssignment() error {
	for s := r.store; r.hasPendingAssignment.Load(); {
		next := assignment{r.extent, s.storedFiles.getTokens(r.extent)[0], r.getToken()}
		if interrupted := s.listAssignments(r.extent); len(interrupted) > 0 {
			next = interrupted[0]
		}
		if err := r.applyAssignment(next); err != nil {
			return s.classifyWriteError(err)
		}
		r.hasPendingAssignment.Store(next.newToken != r.getToken())
	}
	return nil
}

func (r *replica) applyAssignment(a assignment) error {
	s := r.store
	if a.oldToken == a.newToken {
		return r.maybeRemoveAssignmentFiles()
	}
	if err := s.createAssignmentFile(a); err != nil {
		return err
	}
	s.storedFiles.setTokens(r.extent, a.oldToken, a.newToken)
	names := slices.DeleteFunc(s.files.listExtentFiles(r.extent), func(name string) bool { return name == a.formatName() })
	for _, name := range names {
		if err := s.renameStoredFile(formatStoredName(name, a.oldToken), formatStoredName(name, a.newToken)); err != nil {
			return err
		}
	}
	s.storedFiles.setTokens(r.extent, a.newToken)
	return r.maybeRemoveAssignmentFiles()
}

// createAssignmentFile durably creates the file of a, unless it exists.
func (s *Store) createAssignmentFile(a assignment) error {
	// Without this sync, a crash could bring back an earlier assignment, or the files of a deleted copy, beside the new file.
	if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {
		return err
	}
	created, err := s.config.FS.Create(s.getNamePath(a.formatName()))
	if err == nil {
		err = created.Close()
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return s.config.FS.SyncDirectory(s.config.Directory)
}

// renameStoredFile takes names as they are on the disk, and succeeds for a missing file.
func (s *Store) renameStoredFile(oldName, newName string) error {
	return ignoreMissingFile(s.storedFiles.FS.Rename(s.getNamePath(oldName), s.getNamePath(newName)))
}

// maybeRemoveAssignmentFiles ends an assignment once the files of r are renamed or removed. It must run exclusively.
// The first sync keeps a file from returning with its previous token, and the second the assignment from applying to a later copy.
func (r *replica) maybeRemoveAssignmentFiles() error {
	if !r.hasPendingAssignment.Load() {
		return nil
	}
	s := r.store
	if err := s.config.FS.SyncDirectory(s.config.Directory); err != nil {
		return err
	}
	for _, recorded := range s.listAssignments(r.extent) {
		if err := s.config.FS.Remove(s.getNamePath(recorded.formatName())); err != nil {
			return err
		}
	}
	err := s.config.FS.SyncDirectory(s.config.Directory)
	r.hasPendingAssignment.Store(err != nil)
	return err
}
