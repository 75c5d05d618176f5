// Package hungdisk hangs each kind of disk call in turn, on a worker and on a coordinator of a cluster on a virtual clock.
//
// A goroutine that waits for a sync.Mutex stops that clock. So if a disk call holds one, the test ends at the timeout
// of go test, whose dump of the goroutines shows the call and its waiters.
package hungdisk
