//go:build !purego

#include "textflag.h"

// func loadLine(address *byte)
TEXT ·loadLine(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	RET

// func loadLines(base unsafe.Pointer, size uintptr, indexes []uint32, first uint32)
TEXT ·loadLines(SB), NOSPLIT, $0-44
	MOVQ  base+0(FP), AX
	MOVQ  size+8(FP), BX
	MOVQ  indexes_base+16(FP), SI
	MOVQ  indexes_len+24(FP), CX
	MOVL  first+40(FP), DI
	TESTQ CX, CX
	JZ    done

loop:
	MOVL       (SI), DX
	SUBL       DI, DX
	IMULQ      BX, DX
	PREFETCHT1 (AX)(DX*1)
	ADDQ       $4, SI
	DECQ       CX
	JNZ        loop

done:
	RET
