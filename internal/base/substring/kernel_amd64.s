//go:build !purego

#include "textflag.h"

// func findCandidateAVX2(text *byte, offsetCount int, needle *byte, middle, last int) int
TEXT ·findCandidateAVX2(SB), NOSPLIT, $0-48
	MOVQ         text+0(FP), SI
	MOVQ         offsetCount+8(FP), CX
	MOVQ         needle+16(FP), DI
	MOVQ         middle+24(FP), R8
	MOVQ         last+32(FP), R9
	VPBROADCASTB (DI), Y2
	VPBROADCASTB (DI)(R8*1), Y3
	VPBROADCASTB (DI)(R9*1), Y4
	ADDQ         SI, R8
	ADDQ         SI, R9
	SUBQ         $32, CX
	XORL         BX, BX

step:
	VPCMPEQB  (SI)(BX*1), Y2, Y0
	VPCMPEQB  (R8)(BX*1), Y3, Y1
	VPAND     Y1, Y0, Y0
	VPCMPEQB  (R9)(BX*1), Y4, Y1
	VPAND     Y1, Y0, Y0
	VPMOVMSKB Y0, AX
	TESTL     AX, AX
	JNE       found
	MOVQ      BX, DX
	ADDQ      $32, BX
	CMPQ      BX, CX
	JLE       step

	// The last step overlaps its predecessor, so that it ends with the text.
	MOVQ CX, BX
	CMPQ DX, CX
	JNE  step
	MOVQ $-1, ret+40(FP)
	VZEROUPPER
	RET

found:
	BSFL AX, AX
	ADDQ BX, AX
	MOVQ AX, ret+40(FP)
	VZEROUPPER
	RET

// Adding the first byte makes 'A' the smallest signed byte, and the 26 letters those below the second. The third is the bit of the case.
DATA caseConstants<>+0(SB)/4, $0x00209a3f
GLOBL caseConstants<>(SB), RODATA|NOPTR, $4

// func copyLowercaseAVX2(target, text *byte, length int)
TEXT ·copyLowercaseAVX2(SB), NOSPLIT, $0-24
	MOVQ         target+0(FP), DI
	MOVQ         text+8(FP), SI
	MOVQ         length+16(FP), CX
	VPBROADCASTB caseConstants<>+0(SB), Y2
	VPBROADCASTB caseConstants<>+1(SB), Y3
	VPBROADCASTB caseConstants<>+2(SB), Y4
	SUBQ         $32, CX
	XORL         BX, BX

step:
	VMOVDQU  (SI)(BX*1), Y0
	VPADDB   Y2, Y0, Y1
	VPCMPGTB Y1, Y3, Y1
	VPAND    Y4, Y1, Y1
	VPOR     Y1, Y0, Y0
	VMOVDQU  Y0, (DI)(BX*1)
	MOVQ     BX, DX
	ADDQ     $32, BX
	CMPQ     BX, CX
	JLE      step

	// The last step overlaps its predecessor, so that it ends with the text.
	MOVQ CX, BX
	CMPQ DX, CX
	JNE  step
	VZEROUPPER
	RET
