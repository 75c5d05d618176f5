//go:build !linux

package loader

import "os"

func getBirthTime(*os.File) int64 { return 0 }
