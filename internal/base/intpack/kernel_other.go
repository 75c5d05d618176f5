//go:build !amd64 || purego

package intpack

// hasAVX512 is constant, so the compiler removes every call of the functions below.
const hasAVX512 = false

func unpackAVX512([]byte, int, int64, int, *Buffer)            { panic("no AVX-512") }
func interleaveAVX512(*Bitmap, *Buffer, *Buffer, int, *Buffer) { panic("no AVX-512") }
func expandRunsAVX512(*Bitmap, *Buffer, int, *Buffer)          { panic("no AVX-512") }
func accumulateAVX512(int64, int, *Buffer)                     { panic("no AVX-512") }
func markChangesAVX512(*Buffer, int, *Bitmap)                  { panic("no AVX-512") }
func findBoundsAVX512(*Buffer, int) (low, high int64)          { panic("no AVX-512") }
func compressAVX512(*Bitmap, *Buffer, int, *Buffer) int        { panic("no AVX-512") }
func matchSpanAVX512(*Buffer, int, int64, uint64, *Bitmap)     { panic("no AVX-512") }
func matchSetAVX512(*Buffer, int, []uint64, *Bitmap)           { panic("no AVX-512") }
