//go:build !linux

package loader

import "os"

func detectWriter(*os.File) writerState { return writerUnknown }
