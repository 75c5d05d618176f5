package loader

// writerState says whether a process has a file open for writing, and so may continue its last line.
type writerState int

const (
	// writerUnknown is the state of another user's file, and of one on a network file system.
	writerUnknown writerState = iota
	writerAbsent
	writerPresent
)
