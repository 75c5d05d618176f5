//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// A step tests 32 values, which occupy 4*width bytes. Each 128-bit half holds 16 of them, and two shuffles
// spread those over 16-bit lanes. A multiplication moves each value to the top of its lane. The bits
// below it belong to its predecessor, and cannot change the outcome of the comparison.
#define STEP(outside) \
	VMOVDQU     (SI), X0 \
	VINSERTI128 $1, (SI)(CX*2), Y0, Y0 \
	LEAQ        (SI)(CX*4), SI \
	VPSHUFB     Y9, Y0, Y1 \
	VPSHUFB     Y8, Y0, Y0 \
	VPMULLW     Y10, Y0, Y0 \
	VPMULLW     Y10, Y1, Y1 \
	VPSUBW      Y11, Y0, Y0 \
	VPSUBW      Y11, Y1, Y1 \
	VPCMPGTW    Y12, Y0, Y0 \
	VPCMPGTW    Y12, Y1, Y1 \
	VPACKSSWB   Y1, Y0, Y0 \
	VPMOVMSKB   Y0, outside

#define MATCH_WORD(offset) \
	PREFETCHT0 1024(SI) \
	STEP(AX) \
	STEP(BX) \
	SHLQ $32, BX \
	ORQ  BX, AX \
	NOTQ AX \
	ANDQ AX, offset(DX)

// func matchNarrowAVX2(data *byte, width int, layout *narrowLayout, low, limit uint16, mask *Mask)
TEXT ·matchNarrowAVX2(SB), NOSPLIT, $0-40
	MOVQ           data+0(FP), SI
	MOVQ           width+8(FP), CX
	MOVQ           layout+16(FP), DI
	MOVQ           mask+32(FP), DX
	VBROADCASTI128 narrowLayout_shuffles(DI), Y8
	VBROADCASTI128 (narrowLayout_shuffles+16)(DI), Y9
	VBROADCASTI128 narrowLayout_multipliers(DI), Y10
	MOVWLZX        low+24(FP), AX
	MOVWLZX        limit+26(FP), BX
	VMOVD          AX, X11
	VMOVD          BX, X12
	VPBROADCASTW   X11, Y11
	VPBROADCASTW   X12, Y12
	MATCH_WORD(0)
	MATCH_WORD(8)
	MATCH_WORD(16)
	MATCH_WORD(24)
	VZEROUPPER
	RET
