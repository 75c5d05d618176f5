// Package auth maps clients' tokens to roles.
//
// A tokens file has one line per token: its role, the hexadecimal SHA-256 of the token, and an
// optional description. The role may have the suffix ",no-receipts". Empty lines and lines that start with # are ignored.
package auth

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// Role is a level of access. Each role includes the ones before it.
type Role uint8

// The roles. The zero Role may do nothing.
const (
	// Read runs queries, and reads definitions, receipts, status and metrics.
	Read Role = iota + 1
	// Write also stores batches, and creates tables and pins.
	Write
	// Admin also alters and deletes, and drains workers.
	Admin
)

var roleNames = []string{"none", "read", "write", "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	if index := slices.Index(roleNames, name); index >= int(Read) {
		return Role(index), nil
	}
	return 0, fmt.Errorf("role %q is not read, write or admin", name)
}

// Require returns errcode.Forbidden unless r includes required.
func (r Role) Require(required Role) error {
	if r < required {
		return errcode.New(errcode.Forbidden, "the request needs the %s role, and the token has the %s role", required, r)
	}
	return nil
}

// Only digests are compared, so the time of a lookup reveals nothing about a token.
type digest = [sha256.Size]byte

// loggedDigitCount is enough of a digest to find its line in the tokens file.
const loggedDigitCount = 12

// Grant is what a token's holder may do, and how it is served.
type Grant struct {
	Role Role
	// SkipsReceipts means that the token's queries leave no receipt.
	SkipsReceipts bool
}

const noReceiptsSuffix = ",no-receipts"

// String returns the first field of the token's line.
func (g Grant) String() string {
	if g.SkipsReceipts {
		return g.Role.String() + noReceiptsSuffix
	}
	return g.Role.String()
}

type entry struct {
	Grant
	name string
}

// Tokens is the content of a tokens file. A nil Tokens gives Admin to every client.
type Tokens struct {
	path    string
	entries atomic.Pointer[map[digest]entry]
}

// LoadTokens reads the tokens file at path.
func LoadTokens(path string) (*Tokens, error) {
	tokens := &Tokens{path: path}
	return tokens, tokens.Reload()
}

// Reload reads the file again. After an error the previous tokens stay valid.
func (t *Tokens) Reload() error {
	content, err := os.ReadFile(t.path)
	if err != nil {
		return err
	}
	entries := map[digest]entry{}
	for index, line := range strings.Split(string(content), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		grant, tokenDigest, err := parseEntry(fields)
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", t.path, index+1, err)
		}
		entries[tokenDigest] = entry{Grant: grant, name: cmp.Or(strings.Join(fields[2:], " "), "sha256:"+fields[1][:loggedDigitCount])}
	}
	t.entries.Store(&entries)
	return nil
}

// parseEntry quotes no field in an error, because a field may be a token pasted by mistake.
func parseEntry(fields []string) (Grant, digest, error) {
	roleName, skipsReceipts := strings.CutSuffix(fields[0], noReceiptsSuffix)
	if role, err := ParseRole(roleName); err == nil && len(fields) >= 2 {
		if decoded, err := hex.DecodeString(fields[1]); err == nil && len(decoded) == sha256.Size {
			return Grant{Role: role, SkipsReceipts: skipsReceipts}, digest(decoded), nil
		}
	}
	return Grant{}, digest{}, errors.New("expected read, write or admin, then the token's SHA-256 in hexadecimal")
}

// Authenticate returns the role of token, or errcode.Unauthenticated.
func (t *Tokens) Authenticate(token string) (Role, error) {
	if t == nil {
		return Admin, nil
	}
	if token == "" {
		return 0, errcode.New(errcode.Unauthenticated, "the request has no token")
	}
	found, isFound := (*t.entries.Load())[sha256.Sum256([]byte(token))]
	if !isFound {
		return 0, errcode.New(errcode.Unauthenticated, "the token is not valid")
	}
	return found.Role, nil
}

// GetName returns the name of a valid token for the log: its description, or else the start of its digest.
func (t *Tokens) GetName(token string) string {
	if t == nil {
		return "(none)"
	}
	return (*t.entries.Load())[sha256.Sum256([]byte(token))].name
}

// User is the holder of one token. Without a tokens file all clients are one User.
type User struct {
	_ struct{} `cbor:",toarray"`
	// ID is the token's digest, since several tokens may have the same Name.
	ID   digest
	Name string
	// SkipsReceipts is that of the token's Grant.
	SkipsReceipts bool
}

// GetUser returns the holder of a valid token.
func (t *Tokens) GetUser(token string) User {
	if t == nil {
		return User{ID: sha256.Sum256(nil), Name: t.GetName(token)}
	}
	id := sha256.Sum256([]byte(token))
	found := (*t.entries.Load())[id]
	return User{ID: id, Name: found.name, SkipsReceipts: found.SkipsReceipts}
}

// CreateToken returns a new token, and appends its entry to the tokens file at path.
func CreateToken(path string, grant Grant, description string) (token string, err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", err
	}
	token = "shardstat_" + strings.ToLower(rand.Text())
	// The first newline ends a last line that an editor left unterminated.
	_, err = fmt.Fprintf(file, "\n%s %x %s\n", grant, sha256.Sum256([]byte(token)), strings.Join(strings.Fields(description), " "))
	return token, errors.Join(err, file.Close())
}
