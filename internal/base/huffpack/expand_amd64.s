//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// ADD_SHIFTED adds to each lane of Z20 the one that is 16-rotation lanes below it. Z19 is zero.
#define ADD_SHIFTED(rotation) \
	VALIGND $rotation, Z19, Z20, Z21 \
	VPADDD  Z21, Z20, Z20

// func expandAVX512(values *uint32, symbols *byte, stepCount int, dictionary *[256]uint32, exceptions []uint32, previous uint32, isDelta bool) (exceptionCount int)
TEXT ·expandAVX512(SB), NOSPLIT, $0-72
	MOVQ         values+0(FP), DI
	MOVQ         symbols+8(FP), SI
	MOVQ         stepCount+16(FP), CX
	MOVQ         dictionary+24(FP), BX
	MOVQ         exceptions_base+32(FP), R8
	MOVQ         exceptions_len+40(FP), R10
	MOVL         previous+56(FP), AX
	VPBROADCASTD AX, Z22
	MOVBLZX      isDelta+60(FP), DX
	MOVL         $const_escapeSymbol, AX
	VPBROADCASTD AX, Z16
	MOVL         $const_maxValue, AX
	VPBROADCASTD AX, Z17
	MOVL         $15, AX
	VPBROADCASTD AX, Z18
	MOVL         $31, AX
	VPBROADCASTD AX, Z26
	VPXORD       Z19, Z19, Z19
	VMOVDQU32    (BX), Z24
	VMOVDQU32    64(BX), Z25
	XORL         R9, R9

step:
	// The most frequent symbols are the smallest, so the first 32 entries of the dictionary usually spare the gather.
	VPMOVZXBD (SI), Z23
	VMOVDQA32 Z23, Z20
	VPERMI2D  Z25, Z24, Z20
	VPCMPUD   $6, Z26, Z23, K2 // greater
	KORTESTW  K2, K2
	JEQ       expanded

	VPCMPEQD   Z16, Z23, K1
	VPGATHERDD (BX)(Z23*4), K2, Z20
	KMOVW      K1, AX
	POPCNTL    AX, AX
	LEAQ       (R8)(R9*4), R11
	ADDQ       AX, R9
	CMPQ       R9, R10
	JGT        done
	VPEXPANDD  (R11), K1, Z20

expanded:
	TESTL DX, DX
	JEQ   store
	ADD_SHIFTED(15)
	ADD_SHIFTED(14)
	ADD_SHIFTED(12)
	ADD_SHIFTED(8)
	VPERMD Z20, Z18, Z21
	VPADDD Z22, Z20, Z20
	VPADDD Z21, Z22, Z22
	VPANDD Z17, Z20, Z20

store:
	VMOVDQU32 Z20, (DI)
	ADDQ      $16, SI
	ADDQ      $64, DI
	DECQ      CX
	JNE       step

done:
	MOVQ R9, exceptionCount+64(FP)
	RET
