package summaryscan

// SetLookupLimit lets small data take the paths of scans with many keys.
func (t *Totals) SetLookupLimit(keyCount float64) { t.lookupLimit = keyCount }
