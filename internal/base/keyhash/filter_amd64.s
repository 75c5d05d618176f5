//go:build !purego

#include "textflag.h"

DATA laneIndexes<>+0(SB)/8, $0x0706050403020100
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $8

// func filterIntsAVX512(numbers *int64, length int, firstIndex, start, width uint64, output *uint64) int
TEXT ·filterIntsAVX512(SB), NOSPLIT, $0-56
	MOVQ         numbers+0(FP), SI
	MOVQ         length+8(FP), CX
	MOVQ         output+40(FP), DI
	MOVQ         firstIndex+16(FP), AX
	VPBROADCASTQ AX, Z0
	VPMOVZXBQ    laneIndexes<>(SB), Z2
	VPADDQ       Z0, Z2, Z2
	MOVQ         start+24(FP), AX
	VPBROADCASTQ AX, Z3
	MOVQ         width+32(FP), AX
	VPBROADCASTQ AX, Z4
	MOVQ         $0xff51afd7ed558ccd, AX
	VPBROADCASTQ AX, Z5
	MOVQ         $0xc4ceb9fe1a85ec53, AX
	VPBROADCASTQ AX, Z6
	MOVQ         $8, AX
	VPBROADCASTQ AX, Z7
	XORQ         BX, BX

loop:
	// Z0 becomes the high 40 bits of Mix.
	VMOVDQU64 (SI), Z0
	VPSRLQ    $33, Z0, Z1
	VPXORQ    Z1, Z0, Z0
	VPMULLQ   Z5, Z0, Z0
	VPSRLQ    $33, Z0, Z1
	VPXORQ    Z1, Z0, Z0
	VPMULLQ   Z6, Z0, Z0
	VPSRLQ    $33, Z0, Z1
	VPXORQ    Z1, Z0, Z0
	VPSRLQ    $24, Z0, Z0

	// Compressing into memory is slow on some processors, so all lanes are stored.
	VPSUBQ        Z3, Z0, Z1
	VPCMPUQ       $1, Z4, Z1, K1
	VPSLLQ        $24, Z0, Z0
	VPORQ         Z2, Z0, Z0
	VPCOMPRESSQ   Z0, K1, Z0
	VMOVDQU64     Z0, (DI)(BX*8)
	KMOVB         K1, AX
	POPCNTL       AX, AX
	ADDQ          AX, BX
	VPADDQ        Z7, Z2, Z2
	ADDQ          $64, SI
	SUBQ          $8, CX
	JNZ           loop

	MOVQ BX, ret+48(FP)
	VZEROUPPER
	RET
