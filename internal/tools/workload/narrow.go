package workload

const narrowCustomerCount = 1000

func (d *Dataset) fillNarrowRecords(records *Records, shard, startRow int) {
	d.fillTimes(records[TimeColumn], shard, startRow)
	d.fillKeyIDs(records[KeyColumn], shard, startRow)
	for index, keyID := range records[KeyColumn] {
		records[KeyColumn][index] = d.GetNarrowKey(uint64(keyID))
	}
	d.fillValues(records[ValueColumn], shard, startRow)
	seed := d.getColumnSeed(shard, customerStream)
	for index := range records[CustomerColumn] {
		records[CustomerColumn][index] = int64(d.customerSampler.drawRank(drawBits(seed, uint64(startRow+index))))
	}
}

// GetNarrowKey returns the code of a key of a NarrowTable. Distinct IDs have distinct codes.
func (d *Dataset) GetNarrowKey(keyID uint64) int64 { return int64(drawBits(d.Spec.Seed, keyID)) }

// GetNarrowKeyID is the inverse of GetNarrowKey for all 2^64 codes. Most keys have an ID below Spec.KeyCount.
func (d *Dataset) GetNarrowKeyID(code int64) uint64 { return invertDrawBits(d.Spec.Seed, uint64(code)) }

func (d *Dataset) fillTimes(times []int64, shard, startRow int) {
	seed := d.getColumnSeed(shard, timeStream)
	interval := d.getRowInterval(shard)
	lateThreshold := uint32(d.Spec.LateShare * (1 << 32))
	for index := range times {
		random := drawBits(seed, uint64(startRow+index))
		fraction := float64(random>>44) / (1 << 20)
		offset := int64((float64(startRow+index) + fraction) * interval)
		if uint32(random) < lateThreshold {
			// The median delay is 4 minutes.
			offset = max(0, offset-int64(fraction*fraction*fraction*fraction*float64(Hour)))
		}
		times[index] = StartTime + offset
	}
}

func (d *Dataset) fillKeyIDs(keyIDs []int64, shard, startRow int) {
	sampler, seed := d.keySamplers[shard], d.getColumnSeed(shard, keyStream)
	keyCount, stride, offset := uint64(d.Spec.KeyCount), uint64(1), uint64(0)
	switch d.Spec.Routing {
	case Regional:
		offset = uint64(shard%RegionCount) * (keyCount / RegionCount)
	case HashRouted:
		stride, offset = uint64(d.Spec.ShardCount), uint64(shard)
	}
	for index := range keyIDs {
		keyID := sampler.drawRank(drawBits(seed, uint64(startRow+index)))*stride + offset
		keyIDs[index] = int64(min(keyID, keyID-keyCount)) // keyID modulo keyCount, without a branch
	}
	if d.Spec.HotKeyShare > 0 || d.Spec.SingletonShare > 0 {
		d.replaceKeyIDs(keyIDs, shard, startRow)
	}
}

// replaceKeyIDs applies Spec.HotKeyShare and Spec.SingletonShare.
func (d *Dataset) replaceKeyIDs(keyIDs []int64, shard, startRow int) {
	seed := d.getColumnSeed(shard, keyClassStream)
	hotThreshold := uint32(d.Spec.HotKeyShare * (1 << 32))
	singletonThreshold := uint32((d.Spec.HotKeyShare + d.Spec.SingletonShare) * (1 << 32))
	for index := range keyIDs {
		row := uint64(startRow + index)
		switch class := uint32(drawBits(seed, row)); {
		case class < hotThreshold:
			keyIDs[index] = 0
		case class < singletonThreshold:
			keyIDs[index] = int64(shard+1)<<40 | int64(row)
		}
	}
}
