// Package auth maps clients' tokens to what they may do.
//
// A tokens file has one line per token. Empty lines and lines that start with # are ignored.
//
//	ROLE[,no-receipts] DIGEST [DESCRIPTION]
//	ROLE,restricted[,no-receipts] DIGEST RESTRICTION [DESCRIPTION]
//
// DIGEST is the hexadecimal SHA-256 of the token, and RESTRICTION a Restriction in JSON. The first field marks a restricted
// token, because a release without restrictions refuses a file with an unknown role, but would take RESTRICTION for a description.
package auth

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"

	"github.com/shardstat/shardstat/internal/base/errcode"
)

// Only digests are compared, so the time of a lookup reveals nothing about a token.
type digest = [sha256.Size]byte

// loggedDigitCount is enough of a digest to find its line in the tokens file.
const loggedDigitCount = 12

const (
	restrictedSuffix = ",restricted"
	noReceiptsSuffix = ",no-receipts"
)

// Grant is what a token's holder may do, and how it is served.
type Grant struct {
	Role Role
	// SkipsReceipts means that the token's queries leave no receipt.
	SkipsReceipts bool
	Restriction   Restriction
}

// Validate returns an error if the role could reach beyond the restriction.
func (g Grant) Validate() error {
	if g.Restriction.IsRestricted() && g.Role != Read && g.Role != Ingest {
		return fmt.Errorf("only the roles read and ingest can be restricted to tables, not %s", g.Role)
	} else if g.Restriction.HidesRows() && g.Role != Read {
		return fmt.Errorf("only the role read can have a row condition, not %s", g.Role)
	}
	isListed := map[string]bool{}
	for _, table := range g.Restriction {
		if isListed[table.Name] {
			return fmt.Errorf("table %q is listed twice: combine its conditions with OR", table.Name)
		}
		isListed[table.Name] = true
	}
	return nil
}

// User is the holder of one token. Without a tokens file all clients are one User.
type User struct {
	_ struct{} `cbor:",toarray"`
	// ID is the token's digest, since several tokens may have the same Name.
	ID digest
	// Name is the token's description, or else the start of its digest.
	Name string
	// SkipsReceipts and Restriction are those of the token's Grant.
	SkipsReceipts bool
	Restriction   Restriction
}

type entry struct {
	role Role
	user User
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
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		parsed, err := parseEntry(line)
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", t.path, index+1, err)
		}
		entries[parsed.user.ID] = parsed
	}
	t.entries.Store(&entries)
	return nil
}

// parseEntry quotes no field in an error, because a field may be a token pasted by mistake.
func parseEntry(line string) (entry, error) {
	fields := append(strings.Fields(line), "")
	roleName, skipsReceipts := strings.CutSuffix(fields[0], noReceiptsSuffix)
	roleName, isRestricted := strings.CutSuffix(roleName, restrictedSuffix)
	role, roleErr := ParseRole(roleName)
	id, digestErr := hex.DecodeString(fields[1])
	if roleErr != nil || digestErr != nil || len(id) != sha256.Size {
		return entry{}, errors.New("expected ingest, read, write or admin, then the token's SHA-256 in hexadecimal")
	}
	_, description, _ := strings.Cut(line, fields[1])
	user := User{ID: digest(id), SkipsReceipts: skipsReceipts}
	if isRestricted {
		decoder := json.NewDecoder(strings.NewReader(description))
		decoder.DisallowUnknownFields() // A misspelled "where" would grant all rows.
		if decoder.Decode(&user.Restriction) != nil || !user.Restriction.IsRestricted() {
			return entry{}, errors.New("expected the JSON array of a restricted token's tables after its SHA-256")
		}
		description = description[decoder.InputOffset():]
	}
	user.Name = cmp.Or(joinWords(description), "sha256:"+fields[1][:loggedDigitCount])
	return entry{role: role, user: user}, Grant{Role: role, Restriction: user.Restriction}.Validate()
}

func joinWords(text string) string { return strings.Join(strings.Fields(text), " ") }

// Authenticate returns the role and the holder of token, both from one version of the file, or errcode.Unauthenticated.
func (t *Tokens) Authenticate(token string) (Role, User, error) {
	if t == nil {
		if strings.HasPrefix(token, restrictedTokenPrefix) {
			return 0, User{}, errcode.New(errcode.Unauthenticated, "this node has no --tokens-file, so it cannot apply the token's restriction")
		}
		return Admin, User{ID: sha256.Sum256(nil), Name: "(none)"}, nil
	}
	if token == "" {
		return 0, User{}, errcode.New(errcode.Unauthenticated, "the request has no token")
	}
	found, isFound := (*t.entries.Load())[sha256.Sum256([]byte(token))]
	if !isFound {
		return 0, User{}, errcode.New(errcode.Unauthenticated, "the token is not valid")
	}
	return found.role, found.user, nil
}

// The prefix of a restricted token lets a node without a tokens file refuse it, instead of showing it all rows.
const tokenPrefix, restrictedTokenPrefix = "shardstat_", "shardstat_restricted_"

// CreateToken returns a new token, and appends its entry to the tokens file at path.
func CreateToken(path string, grant Grant, description string) (token string, err error) {
	if err := grant.Validate(); err != nil {
		return "", err
	}
	prefix, roleField, restriction := tokenPrefix, grant.Role.String(), new(strings.Builder)
	if grant.Restriction.IsRestricted() {
		prefix, roleField = restrictedTokenPrefix, roleField+restrictedSuffix
		encoder := json.NewEncoder(restriction)
		encoder.SetEscapeHTML(false)
		_ = encoder.Encode(grant.Restriction) // Texts and numbers always encode.
	}
	if grant.SkipsReceipts {
		roleField += noReceiptsSuffix
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", err
	}
	token = prefix + strings.ToLower(rand.Text())
	// The first newline ends a last line that an editor left unterminated.
	_, err = fmt.Fprintf(file, "\n%s %x %s%s\n", roleField, sha256.Sum256([]byte(token)), strings.ReplaceAll(restriction.String(), "\n", " "), joinWords(description))
	return token, errors.Join(err, file.Close())
}
