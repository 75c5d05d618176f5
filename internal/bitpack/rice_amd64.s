//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each step codes 8 numbers, whose low bits occupy shift bytes.
// Only Z16 and above are used, so no VZEROUPPER is needed.

#define ZERO        Z16
#define ONE         Z17
#define SHIFT       Z18
#define LOW_MASK    Z19
#define BIT_OFFSETS Z20
#define PREVIOUS    Z21

// PREPARE takes the shift in CX, the layout in DX and Sequence.Min in PREVIOUS. It leaves the low mask in AX.
#define PREPARE \
	VPXORQ       ZERO, ZERO, ZERO \
	MOVL         $1, AX \
	VPBROADCASTQ AX, ONE \
	VPBROADCASTQ CX, SHIFT \
	SHLQ         CX, AX \
	DECQ         AX \
	VPBROADCASTQ AX, LOW_MASK \
	VMOVDQU64    riceLayout_bitOffsets(DX), BIT_OFFSETS \
	VPSUBQ       ONE, PREVIOUS, PREVIOUS \
	KXNORW       K1, K1, K1

// BEGIN_STEP takes the number of remaining numbers in BX. In the last step it restricts K1 to their lanes.
#define BEGIN_STEP \
	CMPQ  BX, $8 \
	JGE   begin \
	TESTQ BX, BX \
	JLE   done \
	MOVL  $0xff, AX \
	BZHIL BX, AX, AX \
	KMOVW AX, K1 \
begin: \
	SUBQ  $8, BX

// ACCUMULATE adds to each lane all the lanes below it.
#define ACCUMULATE(lanes) \
	VALIGNQ $7, ZERO, lanes, Z31 \
	VPADDQ  Z31, lanes, lanes \
	VALIGNQ $6, ZERO, lanes, Z31 \
	VPADDQ  Z31, lanes, lanes \
	VALIGNQ $4, ZERO, lanes, Z31 \
	VPADDQ  Z31, lanes, lanes

#define OR_ROTATED(count, lanes) \
	VALIGNQ count, lanes, lanes, Z31 \
	VPORQ   Z31, lanes, lanes

// func packRiceAVX512(lowBits *byte, unary *uint64, maxUnaryBits int, numbers []uint64, sequence Sequence, shift int, layout *riceLayout) (unaryBits int)
TEXT ·packRiceAVX512(SB), NOSPLIT, $64-88
	MOVQ         lowBits+0(FP), DI
	MOVQ         unary+8(FP), R8
	MOVQ         numbers_base+24(FP), SI
	MOVQ         numbers_len+32(FP), BX
	VPBROADCASTQ sequence_Min+48(FP), PREVIOUS
	MOVQ         shift+64(FP), CX
	MOVQ         layout+72(FP), DX
	PREPARE
	VMOVDQU64    riceLayout_packedBytes(DX), Z22
	VMOVDQU64    riceLayout_packedBytes+64(DX), Z23
	MOVQ         $0x0101010101010101, R10
	IMULQ        AX, R10                            // the low mask of each byte, if shift < 8
	XORL         R9, R9                             // unary bits so far

step:
	BEGIN_STEP
	VMOVDQU64.Z (SI), K1, Z24
	ADDQ        $64, SI
	VMOVDQA64   PREVIOUS, Z25
	CMPB        sequence_IsAscending+56(FP), $0
	JEQ         split
	VALIGNQ     $7, PREVIOUS, Z24, Z25
	VMOVDQA64   Z24, PREVIOUS

split:
	VPSUBQ   Z25, Z24, Z24
	VPSUBQ.Z ONE, Z24, K1, Z24  // gaps
	VPANDQ   LOW_MASK, Z24, Z25
	CMPQ     CX, $8
	JLT      narrow
	VPSLLVQ  BIT_OFFSETS, Z25, Z25
	VPERMB   Z25, Z22, Z26
	VPERMB   Z25, Z23, Z25
	VPORQ    Z25, Z26, Z25
	VMOVDQU8 Z25, (DI)
	JMP      high

narrow:
	VPMOVQB Z25, X25
	VMOVQ   X25, AX
	PEXTQ   R10, AX, AX
	MOVQ    AX, (DI)

high:
	ADDQ      CX, DI
	VPSRLVQ   SHIFT, Z24, Z24
	VPADDQ.Z  ONE, Z24, K1, Z24
	ACCUMULATE(Z24)
	VPSUBQ    ONE, Z24, Z24     // positions of the one bits, from R9; an unused lane repeats the last
	VMOVDQU64 Z24, (SP)
	MOVQ      56(SP), R11
	CMPQ      R11, $64
	JCC       long
	CMPQ      R9, maxUnaryBits+16(FP)
	JCC       overflow

	// The step's unary bits fit a word, which straddles two of the output.
	VPSLLVQ Z24, ONE, Z24
	OR_ROTATED($4, Z24)
	OR_ROTATED($2, Z24)
	OR_ROTATED($1, Z24)
	VMOVQ   X24, AX
	MOVQ    R9, DX
	SHRQ    $6, DX
	SHLXQ   R9, AX, R12
	ORQ     R12, (R8)(DX*8)
	MOVQ    R9, R12
	NOTQ    R12
	SHRQ    $1, AX
	SHRXQ   R12, AX, AX
	MOVQ    AX, 8(R8)(DX*8)
	LEAQ    1(R9)(R11*1), R9
	JMP     step

long:
	XORL R13, R13

lane:
	MOVQ  (SP)(R13*8), DX
	ADDQ  R9, DX
	CMPQ  DX, maxUnaryBits+16(FP)
	JCC   overflow
	MOVL  $1, AX
	SHLXQ DX, AX, AX
	SHRQ  $6, DX
	ORQ   AX, (R8)(DX*8)
	INCL  R13
	CMPL  R13, $8
	JNE   lane
	LEAQ  1(R9)(R11*1), R9
	JMP   step

overflow:
	MOVQ $-1, R9

done:
	MOVQ R9, unaryBits+80(FP)
	RET

// func unpackRiceAVX512(numbers []uint64, lowBits *byte, unaryEnds *uint16, sequence Sequence, shift int, layout *riceLayout)
TEXT ·unpackRiceAVX512(SB), NOSPLIT, $0-72
	MOVQ         numbers_base+0(FP), DI
	MOVQ         numbers_len+8(FP), BX
	MOVQ         lowBits+24(FP), SI
	MOVQ         unaryEnds+32(FP), R8
	VPBROADCASTQ sequence_Min+40(FP), PREVIOUS
	MOVQ         shift+56(FP), CX
	MOVQ         layout+64(FP), DX
	PREPARE
	VMOVDQU64    riceLayout_laneBytes(DX), Z22
	MOVL         $7, AX
	VPBROADCASTQ AX, Z23

step:
	BEGIN_STEP
	VPERMB    (SI), Z22, Z24
	VPSRLVQ   BIT_OFFSETS, Z24, Z24
	VPANDNQ   LOW_MASK, Z24, Z24    // 1<<shift - 1 - low bits
	VMOVDQU16 2(R8), X25
	VPSUBW    (R8), X25, X25
	VPMOVZXWQ X25, Z25              // high bits + 1
	VPSLLVQ   SHIFT, Z25, Z25
	VPSUBQ    Z24, Z25, Z24         // gaps + 1
	CMPB      sequence_IsAscending+48(FP), $0
	JNE       ascending
	VPADDQ    PREVIOUS, Z24, Z24
	JMP       store

ascending:
	ACCUMULATE(Z24)
	VPERMQ Z24, Z23, Z25
	VPADDQ PREVIOUS, Z24, Z24
	VPADDQ Z25, PREVIOUS, PREVIOUS

store:
	VMOVDQU64 Z24, K1, (DI)
	ADDQ      CX, SI
	ADDQ      $16, R8
	ADDQ      $64, DI
	JMP       step

done:
	RET
