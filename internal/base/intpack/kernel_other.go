//go:build !amd64 || purego

package intpack

// These are constant, so the compiler removes every call of the functions below.
const hasAVX512, hasAVX2 = false, false

func unpackGroupsAVX2([]byte, int, int64, int, *int64)        { panic("no AVX2") }
func interleaveAVX2([]byte, *int64, *int64, int, int, *int64) { panic("no AVX2") }
func expandRunsAVX2([]byte, *int64, int, *int64)              { panic("no AVX2") }
func compressAVX2([]byte, *int64, int, *int64) int            { panic("no AVX2") }
func matchSpanAVX2(*int64, int, int64, uint64, []byte)        { panic("no AVX2") }

func unpackAVX512([]byte, int, int64, int, *int64)              { panic("no AVX-512") }
func interleaveAVX512([]byte, *int64, *int64, int, int, *int64) { panic("no AVX-512") }
func expandRunsAVX512([]byte, *int64, int, *int64)              { panic("no AVX-512") }
func convertDecimalsAVX512(float64, int, *int64)                { panic("no AVX-512") }
func accumulateAVX512(int64, int, *Buffer)                      { panic("no AVX-512") }
func markChangesAVX512(*Buffer, int, *Bitmap)                   { panic("no AVX-512") }
func findBoundsAVX512(*Buffer, int) (low, high int64)           { panic("no AVX-512") }
func compressAVX512([]byte, *int64, int, *int64) int            { panic("no AVX-512") }
func matchSpanAVX512(*int64, int, int64, uint64, []byte)        { panic("no AVX-512") }
func matchSetAVX512(*int64, int, []uint64, []byte)              { panic("no AVX-512") }
