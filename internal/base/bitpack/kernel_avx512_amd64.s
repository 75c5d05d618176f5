//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// A block is decoded in 16 steps of 16 values. The values of one step occupy
// 2*width bytes, so every step starts at a byte boundary and uses the same byte
// permutation and shifts. Only Z16 and above are used, so no VZEROUPPER is needed.

DATA laneIndexes<>+0(SB)/8, $0x0706050403020100
DATA laneIndexes<>+8(SB)/8, $0x0f0e0d0c0b0a0908
DATA laneIndexes<>+16(SB)/8, $0x1716151413121110
DATA laneIndexes<>+24(SB)/8, $0x1f1e1d1c1b1a1918
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $32

#define PERMUTATION Z16
#define SHIFTS      Z17
#define VALUE_MASK  Z18
#define BASE        Z19
#define LOW         Z20
#define HIGH        Z21

// The hardware prefetcher stops at page boundaries; this distance is about three blocks.
#define PREFETCH_DISTANCE 2048

#define BROADCAST(source, target) \
	MOVL         source, AX \
	VPBROADCASTD AX, target

// PREPARE_DECODE takes the width in CX, and leaves the bytes per step in CX and the step index, 0, in BX.
#define PREPARE_DECODE \
	VPMOVZXBD    laneIndexes<>(SB), Z22 \
	VPBROADCASTD CX, Z23 \
	VPMULLD      Z22, Z23, Z22 \
	BROADCAST($7, SHIFTS) \
	VPANDD       Z22, SHIFTS, SHIFTS \
	VPSRLD       $3, Z22, Z22 \
	BROADCAST($0x01010101, PERMUTATION) \
	VPMULLD      Z22, PERMUTATION, Z22 \
	BROADCAST($0x03020100, PERMUTATION) \
	VPADDD       Z22, PERMUTATION, PERMUTATION \
	MOVL         $1, AX \
	SHLQ         CX, AX \
	DECQ         AX \
	VPBROADCASTD AX, VALUE_MASK \
	ADDQ         CX, CX \
	XORL         BX, BX

// UNPACK_STEP reads 16 values from SI into Z22, without their base.
#define UNPACK_STEP \
	PREFETCHT0 PREFETCH_DISTANCE(SI) \
	VPERMB     (SI), PERMUTATION, Z22 \
	VPSRLVD    SHIFTS, Z22, Z22 \
	VPANDD     VALUE_MASK, Z22, Z22 \
	ADDQ       CX, SI

// DECODE_STEP reads 16 values from SI into Z22, and their bits of the mask at DX into K1.
#define DECODE_STEP \
	UNPACK_STEP \
	VPADDD BASE, Z22, Z22 \
	KMOVW  (DX)(BX*2), K1

#define NEXT_STEP(label) \
	INCL BX \
	CMPL BX, $16 \
	JNE  label

#define LESS             $1
#define LESS_OR_EQUAL    $2
#define GREATER_OR_EQUAL $5

// func matchAVX512(data *byte, width int, base, low, high uint32, mask *Mask)
TEXT ·matchAVX512(SB), NOSPLIT, $0-40
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), CX
	MOVQ mask+32(FP), DX
	MOVL base+16(FP), R8
	MOVL low+20(FP), R9
	MOVL high+24(FP), R10
	VPBROADCASTD R8, BASE
	VPBROADCASTD R9, LOW
	VPBROADCASTD R10, HIGH
	PREPARE_DECODE

step:
	DECODE_STEP
	VPCMPUD GREATER_OR_EQUAL, LOW, Z22, K1, K2
	VPCMPUD LESS_OR_EQUAL, HIGH, Z22, K2, K3
	KMOVW   K3, (DX)(BX*2)
	NEXT_STEP(step)
	RET

// func matchSetAVX512(data *byte, width int, base uint32, set *uint64, limit uint32, mask *Mask)
TEXT ·matchSetAVX512(SB), NOSPLIT, $0-48
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), CX
	MOVQ set+24(FP), DI
	MOVQ mask+40(FP), DX
	MOVL base+16(FP), R8
	MOVL limit+32(FP), R9
	VPBROADCASTD R8, BASE
	VPBROADCASTD R9, HIGH
	BROADCAST($1, LOW)
	PREPARE_DECODE

step:
	DECODE_STEP
	VPCMPUD    LESS, HIGH, Z22, K1, K2
	VPSRLD     $5, Z22, Z23
	VPXORD     Z24, Z24, Z24
	VPGATHERDD (DI)(Z23*4), K2, Z24
	VPRORVD    Z22, Z24, Z24
	VPTESTMD   LOW, Z24, K3
	KMOVW      K3, (DX)(BX*2)
	NEXT_STEP(step)
	RET

// func extractAVX512(data *byte, width int, base, low, high uint32, mask *Mask, output *[BlockSize]uint32) (count, belowCount int)
TEXT ·extractAVX512(SB), NOSPLIT, $0-64
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), CX
	MOVQ mask+32(FP), DX
	MOVQ output+40(FP), DI
	MOVL base+16(FP), R8
	MOVL low+20(FP), R9
	MOVL high+24(FP), R10
	VPBROADCASTD R8, BASE
	VPBROADCASTD R9, LOW
	VPBROADCASTD R10, HIGH
	PREPARE_DECODE
	XORL R8, R8
	XORL R9, R9

step:
	DECODE_STEP
	VPCMPUD     LESS, LOW, Z22, K1, K2
	KANDNW      K1, K2, K3
	VPCMPUD     LESS_OR_EQUAL, HIGH, Z22, K3, K3
	VPCOMPRESSD Z22, K3, Z22
	VMOVDQU32   Z22, (DI)(R8*4)
	KMOVW       K3, AX
	POPCNTL     AX, AX
	ADDQ        AX, R8
	KMOVW       K2, R10
	POPCNTL     R10, R10
	ADDQ        R10, R9
	NEXT_STEP(step)
	MOVQ R8, count+48(FP)
	MOVQ R9, belowCount+56(FP)
	RET

// TEST_FILTER clears the bits of K1 whose indexes, modulo 1,024, are not set in a table of two vectors.
#define TEST_FILTER(indexes, lowHalf, highHalf) \
	VPSRLD   $5, indexes, Z24 \
	VPERMI2D highHalf, lowHalf, Z24 \
	VPRORVD  indexes, Z24, Z24 \
	VPTESTMD Z25, Z24, K1, K1

// func extractFilteredAVX512(data *byte, width int, base, low, high uint32, filter *Filter, mask *Mask, output *[BlockSize]uint32) (count int)
TEXT ·extractFilteredAVX512(SB), NOSPLIT, $0-64
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), CX
	MOVQ filter+32(FP), R11
	MOVQ mask+40(FP), DX
	MOVQ output+48(FP), DI
	MOVL base+16(FP), R8
	MOVL low+20(FP), R9
	MOVL high+24(FP), R10
	VPBROADCASTD R8, BASE
	VPBROADCASTD R9, LOW
	VPBROADCASTD R10, HIGH
	BROADCAST($1, Z25)
	BROADCAST($const_filterMultiplier, Z26)
	VMOVDQU32 (R11), Z27
	VMOVDQU32 128(R11), Z28
	VMOVDQU32 256(R11), Z29
	PREPARE_DECODE
	XORL R8, R8

step:
	DECODE_STEP
	VPCMPUD GREATER_OR_EQUAL, LOW, Z22, K1, K1
	VPCMPUD LESS_OR_EQUAL, HIGH, Z22, K1, K1
	TEST_FILTER(Z22, Z27, 64(R11))
	VPSRLD  $10, Z22, Z23
	TEST_FILTER(Z23, Z28, 192(R11))
	VPMULLD Z26, Z22, Z23
	VPSRLD  $22, Z23, Z23
	TEST_FILTER(Z23, Z29, 320(R11))
	VPCOMPRESSD Z22, K1, Z22
	VMOVDQU32   Z22, (DI)(R8*4)
	KMOVW       K1, AX
	POPCNTL     AX, AX
	ADDQ        AX, R8
	NEXT_STEP(step)
	MOVQ R8, count+56(FP)
	RET

// func matchUint8AVX512(counters *uint8, minimum uint32, matches *uint64, wordCount int)
TEXT ·matchUint8AVX512(SB), NOSPLIT, $0-32
	MOVQ counters+0(FP), SI
	MOVL minimum+8(FP), AX
	MOVQ matches+16(FP), DI
	MOVQ wordCount+24(FP), CX
	VPBROADCASTB AX, LOW

step:
	VPCMPUB LESS_OR_EQUAL, (SI), LOW, K1
	KMOVQ   K1, (DI)
	ADDQ    $64, SI
	ADDQ    $8, DI
	DECQ    CX
	JNE     step
	RET

// func matchUint32AVX512(counters *uint32, minimum uint32, matches *uint64, wordCount int)
TEXT ·matchUint32AVX512(SB), NOSPLIT, $0-32
	MOVQ counters+0(FP), SI
	MOVL minimum+8(FP), AX
	MOVQ matches+16(FP), DI
	MOVQ wordCount+24(FP), CX
	VPBROADCASTD AX, LOW
	SHLQ $2, CX

step:
	VPCMPUD LESS_OR_EQUAL, (SI), LOW, K1
	KMOVW   K1, (DI)
	ADDQ    $64, SI
	ADDQ    $2, DI
	DECQ    CX
	JNE     step
	RET

// func matchUint64AVX512(counters *uint64, minimum uint64, matches *uint64, wordCount int)
TEXT ·matchUint64AVX512(SB), NOSPLIT, $0-32
	MOVQ counters+0(FP), SI
	MOVQ minimum+8(FP), AX
	MOVQ matches+16(FP), DI
	MOVQ wordCount+24(FP), CX
	VPBROADCASTQ AX, LOW
	SHLQ $2, CX

step:
	VPCMPUQ  LESS_OR_EQUAL, (SI), LOW, K1
	VPCMPUQ  LESS_OR_EQUAL, 64(SI), LOW, K2
	KUNPCKBW K1, K2, K1
	KMOVW    K1, (DI)
	ADDQ     $128, SI
	ADDQ     $2, DI
	DECQ     CX
	JNE      step
	RET

// func listValuesAVX512(set Set, values *uint16)
TEXT ·listValuesAVX512(SB), NOSPLIT, $0-32
	MOVQ         set_base+0(FP), SI
	MOVQ         set_len+8(FP), CX
	MOVQ         values+24(FP), DI
	VPMOVZXBW    laneIndexes<>(SB), Z22
	MOVL         $32, AX
	VPBROADCASTW AX, Z23
	ADDQ         CX, CX

step:
	KMOVD         (SI), K1
	POPCNTL       (SI), AX
	VPXORQ        Z24, Z24, Z24 // Zen 4 and 5 would wait for the previous value, even with zero masking.
	VPCOMPRESSW   Z22, K1, Z24
	VMOVDQU16     Z24, (DI)
	VPADDW        Z23, Z22, Z22
	LEAQ          (DI)(AX*2), DI
	ADDQ          $4, SI
	DECQ          CX
	JNE           step
	RET
