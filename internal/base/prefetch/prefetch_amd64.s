//go:build !purego

#include "textflag.h"

// func loadLine(address *byte)
TEXT ·loadLine(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET
