package state

import (
	"iter"
	"time"

	"github.com/shardstat/shardstat/internal/base/wire"
	"github.com/shardstat/shardstat/internal/catalog"
	"github.com/shardstat/shardstat/internal/catalog/kv"
	"github.com/shardstat/shardstat/internal/model/schema"
)

// Two files can have a common record only if their time ranges intersect, and only a loader can compare them. The
// catalog makes those comparisons serial. Of two loads of one source that are not exempt from each other:
//
//  1. At most one has a claim on any time.
//  2. Without a claim, neither commits a record within the other's time range or the other's claim.
//
// So whichever commits second into a common range has held a claim since before it read the other's records.

// abandonedClaimAge is the age at which any request deletes a claim that blocks nobody.
const abandonedClaimAge = time.Hour

type claimRecord struct {
	Claim     catalog.Claim `cbor:"1,keyasint"`
	RenewedAt int64         `cbor:"2,keyasint"`
}

// isOlderThan also holds for a renewal that is as far in the future, which a reset of the catalog's time can leave.
func (r *claimRecord) isOlderThan(age time.Duration, now int64) bool {
	return max(now-r.RenewedAt, r.RenewedAt-now) > age.Microseconds()
}

// blocksClaim ignores lineages, because two files can each be a proven rotation of a third and still be copies of each other.
// The claims of one load never conflict, since its offset already orders their commits.
func (r *claimRecord) blocksClaim(requested *catalog.Claim) bool {
	held := &r.Claim
	return held.LoadID != requested.LoadID && held.Attributes.Source == requested.Attributes.Source &&
		held.Times.Intersects(requested.Times) && !held.Attributes.IsIndependentOf(&requested.Attributes.Provenance)
}

// isExempt reports whether no snapshot can have one record in both the claiming load and the other one.
func isExempt(claim *catalog.Claim, otherID string, other *catalog.LoadAttributes) bool {
	own := &claim.Attributes
	isReplacement := own.Replaces == otherID || other.Replaces != "" && (other.Replaces == claim.LoadID || other.Replaces == own.Replaces)
	return claim.LoadID == otherID || isReplacement || own.IsIndependentOf(&other.Provenance) || own.Lineage != "" && own.Lineage == other.Lineage
}

func newClaimKey(table schema.TableID, id catalog.ClaimID) []byte {
	return newKey(claimPrefix, uint64(table), uint64(id))
}

// newSourceClaimPrefix returns the start of the keys that list the claims of one source, so that a commit reads no other.
func newSourceClaimPrefix(table schema.TableID, source string) []byte {
	return append(newKey(sourceClaimPrefix, uint64(table), uint64(len(source))), source...)
}

func listClaims(store kv.Reader, table schema.TableID, source string) iter.Seq2[catalog.ClaimID, *claimRecord] {
	return func(yield func(catalog.ClaimID, *claimRecord) bool) {
		for key := range kv.ScanPrefix(store, newSourceClaimPrefix(table, source)) {
			id := catalog.ClaimID(getLastNumber(key))
			if !yield(id, getRecord[claimRecord](store, newClaimKey(table, id))) {
				return
			}
		}
	}
}

func deleteClaim(store kv.Writer, table schema.TableID, id catalog.ClaimID, record *claimRecord) {
	store.Delete(newClaimKey(table, id))
	store.Delete(appendNumbers(newSourceClaimPrefix(table, record.Claim.Attributes.Source), uint64(id)))
}

// FindBlockingLoad returns the ID of a load with a claim that conflicts with requested and cannot be revoked at now, or "".
func (m *Machine) FindBlockingLoad(store kv.Reader, tableName string, requested *catalog.Claim, now int64) (string, error) {
	t, err := m.findTable(tableName)
	if err != nil {
		return "", err
	}
	for _, held := range listClaims(store, t.getID(), requested.Attributes.Source) {
		if held.blocksClaim(requested) && !held.isOlderThan(catalog.ClaimTimeout, now) {
			return held.Claim.LoadID, nil
		}
	}
	return "", nil
}

// UpdateClaim returns a catalog.ClaimResult.
type UpdateClaim struct {
	Update catalog.ClaimUpdate `cbor:"1,keyasint"`
}

func (c *UpdateClaim) apply(tx *transaction) (any, error) {
	t, err := tx.findTable(c.Update.Table)
	if err != nil {
		return nil, err
	}
	if c.Update.Requested != nil {
		return tx.grantClaim(t, c.Update.Requested)
	}
	key := newClaimKey(t.getID(), c.Update.ID)
	switch record := getRecord[claimRecord](tx.store, key); {
	case record == nil:
	case c.Update.IsRelease:
		deleteClaim(tx.store, t.getID(), c.Update.ID, record)
	default:
		record.RenewedAt = tx.now
		tx.store.Put(key, wire.Marshal(record))
		return catalog.ClaimResult{ID: c.Update.ID}, nil
	}
	return catalog.ClaimResult{}, nil
}

func (tx *transaction) grantClaim(t *table, requested *catalog.Claim) (catalog.ClaimResult, error) {
	table, source := t.getID(), requested.Attributes.Source
	blockingLoad, err := tx.FindBlockingLoad(tx.store, t.getName(), requested, tx.now)
	if err != nil || blockingLoad != "" || !tx.indexEarlierLoads(t) {
		return catalog.ClaimResult{BlockingLoad: blockingLoad}, err
	}
	for id, held := range listClaims(tx.store, table, source) {
		if held.blocksClaim(requested) || held.isOlderThan(abandonedClaimAge, tx.now) {
			deleteClaim(tx.store, table, id, held)
		}
	}
	id := catalog.ClaimID(tx.Revision)
	tx.store.Put(newClaimKey(table, id), wire.Marshal(&claimRecord{Claim: *requested, RenewedAt: tx.now}))
	tx.store.Put(appendNumbers(newSourceClaimPrefix(table, source), uint64(id)), nil)
	return catalog.ClaimResult{ID: id}, nil
}

// checkClaim returns New if the load may commit the records of next with the given attributes, and otherwise a conflict.
func (c *identityCheck) checkClaim(next *catalog.LoadRange, attributes *catalog.LoadAttributes) catalog.IdentityCheckResult {
	if next.Times == nil || attributes.Log == "" {
		return catalog.IdentityCheckResult{Outcome: catalog.New}
	}
	if next.Claim != 0 {
		held := getRecord[claimRecord](&c.pending, newClaimKey(c.table, next.Claim))
		if held == nil || held.Claim.LoadID != next.ID || held.Claim.Attributes.Source != attributes.Source || held.Claim.Times.Extend(next.Times) != held.Claim.Times {
			return newConflict("claim %d was revoked, or does not cover the records of load %q", next.Claim, next.ID)
		}
		return catalog.IdentityCheckResult{Outcome: catalog.New}
	}
	if cursor := getLoadIndexCursor(&c.pending, c.table); cursor == nil || !cursor.IsComplete {
		return newConflict("load %q needs a claim, because none has been granted in this table yet", next.ID)
	}
	needed := &catalog.Claim{LoadID: next.ID, Attributes: *attributes, Times: *next.Times}
	for _, held := range listClaims(&c.pending, c.table, attributes.Source) {
		if held.Claim.Times.Intersects(needed.Times) && !isExempt(needed, held.Claim.LoadID, &held.Claim.Attributes) {
			return newConflict("load %q needs a claim, because load %q has claimed the time of one of its records", next.ID, held.Claim.LoadID)
		}
	}
	for id := range findCandidateLoads(&c.pending, c.table, needed) {
		if getIntersectingLoad(&c.pending, c.table, needed, id) != nil {
			return newConflict("load %q needs a claim, because its records intersect the time range of load %q", next.ID, id)
		}
	}
	return catalog.IdentityCheckResult{Outcome: catalog.New}
}
