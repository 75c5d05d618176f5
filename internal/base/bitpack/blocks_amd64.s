//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each value is moved to the top of a lane, and compared with bounds that are shifted alike. The bits below it belong
// to its predecessor, and cannot change the outcome. AVX2 compares only signed numbers, so every sign bit is inverted.

#define DATA_BASE   R8
#define BLOCK       R9
#define MASK        R10
#define REMAINING   R11
#define BELOW_COUNT R12
#define WIDTH       CX
#define HALF_WIDTH  R13

#define SHUFFLE        Y8
#define SECOND_SHUFFLE Y9
#define SHIFTS         Y10
#define LOW            Y11
#define HIGH           Y12
#define SIGN_BITS      Y13
#define PACKED_ORDER   Y14

DATA packedOrder<>+0(SB)/8, $0x0703060205010400
GLOBL packedOrder<>(SB), RODATA|NOPTR, $8

// COMPARE_WIDE sets the 32-bit lanes of below and above for the next 8 values. VPSHUFB cannot
// cross 128-bit halves, so the upper half is loaded from the byte where the fifth value starts.
#define COMPARE_WIDE(below, above) \
	VMOVDQU     (SI), X0 \
	VINSERTI128 $1, (SI)(HALF_WIDTH*1), Y0, Y0 \
	ADDQ        WIDTH, SI \
	VPSHUFB     SHUFFLE, Y0, Y0 \
	VPSLLVD     SHIFTS, Y0, Y0 \
	VPXOR       SIGN_BITS, Y0, Y0 \
	VPCMPGTD    Y0, LOW, below \
	VPCMPGTD    HIGH, Y0, above

#define COMPARE_WIDE_PAIR(below, above) \
	COMPARE_WIDE(below, above) \
	COMPARE_WIDE(Y1, Y2) \
	VPACKSSDW Y1, below, below \
	VPACKSSDW Y2, above, above

#define PACK_BITS(first, second, target) \
	VPACKSSWB second, first, first \
	VPERMD    first, PACKED_ORDER, first \
	VPMOVMSKB first, target

// MATCH_NARROW tests 32 values. Each 128-bit half holds 16 of them, and two shuffles spread those over
// 16-bit lanes. A multiplication shifts them. LOW is subtracted, so one comparison finds those outside the bounds.
#define MATCH_NARROW(offset) \
	VMOVDQU     (SI), X0 \
	VINSERTI128 $1, (SI)(WIDTH*2), Y0, Y0 \
	LEAQ        (SI)(WIDTH*4), SI \
	VPSHUFB     SECOND_SHUFFLE, Y0, Y1 \
	VPSHUFB     SHUFFLE, Y0, Y0 \
	VPMULLW     SHIFTS, Y0, Y0 \
	VPMULLW     SHIFTS, Y1, Y1 \
	VPSUBW      LOW, Y0, Y0 \
	VPSUBW      LOW, Y1, Y1 \
	VPCMPGTW    HIGH, Y0, Y0 \
	VPCMPGTW    HIGH, Y1, Y1 \
	VPACKSSWB   Y1, Y0, Y0 \
	VPMOVMSKB   Y0, AX \
	ANDNL       offset(MASK), AX, AX \
	MOVL        AX, offset(MASK)

#define ADD_SELECTED(offset) \
	POPCNTQ offset(MASK), AX \
	ADDQ    AX, BELOW_COUNT

// func splitBlocksAVX2(data *byte, blocks *Block, masks []Mask, low, high uint32, narrowLimit int) (belowCount int)
TEXT ·splitBlocksAVX2(SB), NOSPLIT, $0-64
	MOVQ         data+0(FP), DATA_BASE
	MOVQ         blocks+8(FP), BLOCK
	MOVQ         masks_base+16(FP), MASK
	MOVQ         masks_len+24(FP), REMAINING
	XORL         BELOW_COUNT, BELOW_COUNT
	VPCMPEQD     SIGN_BITS, SIGN_BITS, SIGN_BITS
	VPSLLD       $31, SIGN_BITS, SIGN_BITS
	VPMOVZXBD    packedOrder<>(SB), PACKED_ORDER

block:
	VMOVDQU (MASK), Y0
	VPTEST  Y0, Y0
	JEQ     next
	MOVL    Block_Min(BLOCK), SI
	MOVL    Block_Max(BLOCK), DI
	MOVL    low+40(FP), BX
	MOVL    high+44(FP), DX
	CMPL    DI, BX
	JCS     allBelow
	CMPL    SI, DX
	JHI     clear

	// BX and DX become the bounds within the block's range, less its minimum.
	CMPL    BX, SI
	CMOVLCS SI, BX
	CMPL    DX, DI
	CMOVLHI DI, DX
	SUBL    SI, BX
	SUBL    SI, DX
	SUBL    SI, DI
	MOVL    DX, AX
	SUBL    BX, AX
	CMPL    AX, DI
	JEQ     next
	BSRL    DI, WIDTH
	INCL    WIDTH
	MOVL    Block_Offset(BLOCK), SI
	ADDQ    DATA_BASE, SI
	IMUL3Q  $blockLayout__size, WIDTH, DI
	LEAQ    ·blockLayouts(SB), R13
	ADDQ    R13, DI
	CMPQ    WIDTH, narrowLimit+48(FP)
	JLE     narrow

	// A shift count is taken modulo 32, so -WIDTH shifts by 32-WIDTH.
	MOVL         WIDTH, AX
	NEGL         AX
	INCL         DX
	SHLXL        AX, BX, BX
	SHLXL        AX, DX, DX
	DECL         DX
	VMOVD        BX, X0
	VMOVD        DX, X1
	VPBROADCASTD X0, LOW
	VPBROADCASTD X1, HIGH
	VPXOR        SIGN_BITS, LOW, LOW
	VPXOR        SIGN_BITS, HIGH, HIGH
	VMOVDQU      blockLayout_wideShuffle(DI), SHUFFLE
	VMOVDQU      blockLayout_wideShifts(DI), SHIFTS
	MOVQ         WIDTH, HALF_WIDTH
	SHRQ         $1, HALF_WIDTH
	XORL         DI, DI

wideStep:
	// The hardware prefetcher stops at page boundaries.
	PREFETCHT0 3072(SI)
	PREFETCHT0 3136(SI)
	COMPARE_WIDE_PAIR(Y3, Y4)
	COMPARE_WIDE_PAIR(Y5, Y6)
	PACK_BITS(Y3, Y5, AX)
	PACK_BITS(Y4, Y6, BX)
	MOVL       (MASK)(DI*4), DX
	ORL        AX, BX
	ANDL       DX, AX
	ANDNL      DX, BX, DX
	MOVL       DX, (MASK)(DI*4)
	POPCNTL    AX, AX
	ADDQ       AX, BELOW_COUNT
	INCL       DI
	CMPL       DI, $8
	JNE        wideStep
	JMP        next

narrow:
	// AX is the difference between the bounds.
	MOVL           $16, DX
	SUBL           WIDTH, DX
	INCL           AX
	SHLXL          DX, BX, BX
	SHLXL          DX, AX, AX
	XORL           $0x8000, BX
	ADDL           $0x7fff, AX
	VMOVD          BX, X0
	VMOVD          AX, X1
	VPBROADCASTW   X0, LOW
	VPBROADCASTW   X1, HIGH
	VBROADCASTI128 blockLayout_narrowShuffles(DI), SHUFFLE
	VBROADCASTI128 (blockLayout_narrowShuffles+16)(DI), SECOND_SHUFFLE
	VBROADCASTI128 blockLayout_narrowMultipliers(DI), SHIFTS
	PREFETCHT0     1024(SI)
	PREFETCHT0     1088(SI)
	MATCH_NARROW(0)
	MATCH_NARROW(4)
	MATCH_NARROW(8)
	MATCH_NARROW(12)
	MATCH_NARROW(16)
	MATCH_NARROW(20)
	MATCH_NARROW(24)
	MATCH_NARROW(28)
	JMP            next

allBelow:
	ADD_SELECTED(0)
	ADD_SELECTED(8)
	ADD_SELECTED(16)
	ADD_SELECTED(24)

clear:
	VPXOR   Y0, Y0, Y0
	VMOVDQU Y0, (MASK)

next:
	ADDQ $Block__size, BLOCK
	ADDQ $32, MASK
	DECQ REMAINING
	JNE  block
	MOVQ BELOW_COUNT, belowCount+56(FP)
	VZEROUPPER
	RET
