//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// A block is decoded in 32 steps of 8 values, which occupy width bytes. VPSHUFB cannot
// cross 128-bit halves, so the upper half is loaded from the byte where the fifth value starts.

DATA laneIndexes<>+0(SB)/8, $0x0706050403020100
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $8

#define SHUFFLE    Y8
#define SHIFTS     Y9
#define VALUE_MASK Y10
#define BASE       Y11
#define LOW        Y12
#define HIGH       Y13

#define PREFETCH_DISTANCE 2048

#define BROADCAST(source, target) \
	MOVL         source, AX \
	VMOVD        AX, X0 \
	VPBROADCASTD X0, target

// PREPARE_DECODE takes the width in CX, and leaves the upper half's byte offset in R11 and the step index, 0, in BX.
#define PREPARE_DECODE \
	VPMOVZXBD laneIndexes<>(SB), Y1 \
	BROADCAST(CX, Y2) \
	VPMULLD   Y1, Y2, Y1 \
	BROADCAST($7, SHIFTS) \
	VPAND     Y1, SHIFTS, SHIFTS \
	VPSRLD    $3, Y1, Y1 \
	VPSHUFD   $0, Y1, Y2 \
	VPSUBD    Y2, Y1, Y1 \
	BROADCAST($0x01010101, SHUFFLE) \
	VPMULLD   Y1, SHUFFLE, Y1 \
	BROADCAST($0x03020100, SHUFFLE) \
	VPADDD    Y1, SHUFFLE, SHUFFLE \
	MOVL      $1, BX \
	SHLQ      CX, BX \
	DECQ      BX \
	BROADCAST(BX, VALUE_MASK) \
	MOVQ      CX, R11 \
	SHRQ      $1, R11 \
	XORL      BX, BX

// DECODE_STEP reads 8 values from SI into Y1.
#define DECODE_STEP \
	PREFETCHT0  PREFETCH_DISTANCE(SI) \
	VMOVDQU     (SI), X1 \
	VINSERTI128 $1, (SI)(R11*1), Y1, Y1 \
	VPSHUFB     SHUFFLE, Y1, Y1 \
	VPSRLVD     SHIFTS, Y1, Y1 \
	VPAND       VALUE_MASK, Y1, Y1 \
	VPADDD      BASE, Y1, Y1 \
	ADDQ        CX, SI

// COMPARE sets a bit of target for each value of Y1 that operation, a minimum or a maximum with bound, leaves unchanged.
#define COMPARE(operation, bound, target) \
	operation bound, Y1, Y2 \
	VPCMPEQD  Y1, Y2, Y2 \
	VMOVMSKPS Y2, target

#define NEXT_STEP(label) \
	INCL BX \
	CMPL BX, $32 \
	JNE  label

// func matchAVX2(data *byte, width int, base, low, high uint32, mask *Mask)
TEXT ·matchAVX2(SB), NOSPLIT, $0-40
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), CX
	MOVQ mask+32(FP), DX
	MOVL base+16(FP), R8
	MOVL low+20(FP), R9
	MOVL high+24(FP), R10
	SUBL R9, R8
	SUBL R9, R10
	BROADCAST(R8, BASE)
	BROADCAST(R10, HIGH)
	PREPARE_DECODE

step:
	DECODE_STEP
	COMPARE(VPMINUD, HIGH, AX)
	ANDB AX, (DX)(BX*1)
	NEXT_STEP(step)
	VZEROUPPER
	RET

// func matchSetAVX2(data *byte, width int, base uint32, set *uint64, mask *Mask)
TEXT ·matchSetAVX2(SB), NOSPLIT, $0-40
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), CX
	MOVQ set+24(FP), DI
	MOVQ mask+32(FP), DX
	MOVL base+16(FP), R8
	BROADCAST(R8, BASE)
	BROADCAST($31, HIGH)
	PREPARE_DECODE

step:
	DECODE_STEP
	VPSRLD     $5, Y1, Y2
	VPCMPEQD   Y3, Y3, Y3
	VPXOR      Y4, Y4, Y4
	VPGATHERDD Y3, (DI)(Y2*4), Y4
	VPANDN     HIGH, Y1, Y1
	VPSLLVD    Y1, Y4, Y4
	VMOVMSKPS  Y4, AX
	ANDB       AX, (DX)(BX*1)
	NEXT_STEP(step)
	VZEROUPPER
	RET

// func extractAVX2(data *byte, width int, base, low, high uint32, mask *Mask, output *[BlockSize]uint32) (count, belowCount int)
TEXT ·extractAVX2(SB), NOSPLIT, $0-64
	MOVQ data+0(FP), SI
	MOVQ width+8(FP), CX
	MOVQ mask+32(FP), DX
	MOVQ output+40(FP), DI
	MOVL base+16(FP), R8
	MOVL low+20(FP), R9
	MOVL high+24(FP), R10
	BROADCAST(R8, BASE)
	BROADCAST(R9, LOW)
	BROADCAST(R10, HIGH)
	PREPARE_DECODE
	LEAQ ·selectedLanes(SB), R13
	XORL R8, R8
	XORL R9, R9

step:
	DECODE_STEP
	MOVBLZX   (DX)(BX*1), R10
	COMPARE(VPMAXUD, LOW, AX)
	ANDL      R10, AX
	XORL      AX, R10
	POPCNTL   R10, R10
	ADDQ      R10, R9
	COMPARE(VPMINUD, HIGH, R12)
	ANDL      R12, AX
	VPMOVZXBD (R13)(AX*8), Y2
	VPERMD    Y1, Y2, Y1
	VMOVDQU   Y1, (DI)(R8*4)
	POPCNTL   AX, AX
	ADDQ      AX, R8
	NEXT_STEP(step)
	MOVQ R8, count+48(FP)
	MOVQ R9, belowCount+56(FP)
	VZEROUPPER
	RET

// func matchUint8AVX2(counters *uint8, minimum uint32, matches *uint64, wordCount int)
TEXT ·matchUint8AVX2(SB), NOSPLIT, $0-32
	MOVQ counters+0(FP), SI
	MOVL minimum+8(FP), AX
	MOVQ matches+16(FP), DI
	MOVQ wordCount+24(FP), CX
	VMOVD AX, X0
	VPBROADCASTB X0, LOW
	SHLQ $1, CX

step:
	VPMINUB   (SI), LOW, Y1
	VPCMPEQB  Y1, LOW, Y1
	VPMOVMSKB Y1, AX
	MOVL      AX, (DI)
	ADDQ      $32, SI
	ADDQ      $4, DI
	DECQ      CX
	JNE       step
	VZEROUPPER
	RET

// func matchUint32AVX2(counters *uint32, minimum uint32, matches *uint64, wordCount int)
TEXT ·matchUint32AVX2(SB), NOSPLIT, $0-32
	MOVQ counters+0(FP), SI
	MOVL minimum+8(FP), R8
	MOVQ matches+16(FP), DI
	MOVQ wordCount+24(FP), CX
	BROADCAST(R8, LOW)
	SHLQ $3, CX

step:
	VMOVDQU (SI), Y1
	COMPARE(VPMAXUD, LOW, AX)
	MOVB    AX, (DI)
	ADDQ    $32, SI
	INCQ    DI
	DECQ    CX
	JNE     step
	VZEROUPPER
	RET

// func matchUint64AVX2(counters *uint64, minimum uint64, matches *uint64, wordCount int)
TEXT ·matchUint64AVX2(SB), NOSPLIT, $0-32
	MOVQ         counters+0(FP), SI
	MOVQ         minimum+8(FP), AX
	MOVQ         matches+16(FP), DI
	MOVQ         wordCount+24(FP), CX
	SHLQ         $3, CX
	VPCMPEQQ     Y3, Y3, Y3
	VPSLLQ       $63, Y3, Y3 // AVX2 compares only signed words, so both sides flip their sign bits.
	VMOVQ        AX, X2
	VPBROADCASTQ X2, Y2
	VPXOR        Y3, Y2, Y2

step:
	VPXOR     (SI), Y3, Y0
	VPXOR     32(SI), Y3, Y1
	VPCMPGTQ  Y0, Y2, Y0
	VPCMPGTQ  Y1, Y2, Y1
	VPACKSSDW Y1, Y0, Y0
	VPERMQ    $0xd8, Y0, Y0
	VMOVMSKPS Y0, AX
	NOTL      AX
	MOVB      AX, (DI)
	ADDQ      $64, SI
	INCQ      DI
	DECQ      CX
	JNE       step
	VZEROUPPER
	RET

#define LIST_LOWEST(offset) \
	TZCNTQ AX, DX \
	ADDL   BX, DX \
	MOVW   DX, offset(DI) \
	BLSRQ  AX, AX

#define LIST_BYTE(offset) \
	MOVBLZX   offset(SI), AX \
	VPMOVZXBW (R9)(AX*8), X1 \
	VPADDW    X0, X1, X1 \
	VMOVDQU   X1, (DI) \
	VPADDW    X2, X0, X0 \
	POPCNTL   AX, AX \
	LEAQ      (DI)(AX*2), DI

// func listValuesAVX2(set Set, values *uint16)
TEXT ·listValuesAVX2(SB), NOSPLIT, $0-32
	MOVQ         set_base+0(FP), SI
	MOVQ         set_len+8(FP), CX
	MOVQ         values+24(FP), DI
	LEAQ         ·selectedLanes(SB), R9
	MOVL         $8, AX
	VMOVD        AX, X2
	VPBROADCASTW X2, X2
	XORL         BX, BX

word:
	MOVQ    (SI), AX
	POPCNTQ AX, R8
	CMPL    R8, $4
	JHI     dense
	LIST_LOWEST(0)
	LIST_LOWEST(2)
	LIST_LOWEST(4)
	LIST_LOWEST(6)
	LEAQ    (DI)(R8*2), DI

next:
	ADDQ $8, SI
	ADDL $64, BX
	DECQ CX
	JNE  word
	RET

dense:
	VMOVD        BX, X0
	VPBROADCASTW X0, X0
	LIST_BYTE(0)
	LIST_BYTE(1)
	LIST_BYTE(2)
	LIST_BYTE(3)
	LIST_BYTE(4)
	LIST_BYTE(5)
	LIST_BYTE(6)
	LIST_BYTE(7)
	JMP          next

// REDUCE leaves the result of operation on all lanes of a vector in its first lane.
#define REDUCE(operation, vector, lowHalf) \
	VEXTRACTI128 $1, vector, X2 \
	operation    X2, lowHalf, lowHalf \
	VPSHUFD      $0x4e, lowHalf, X2 \
	operation    X2, lowHalf, lowHalf \
	VPSHUFD      $0xb1, lowHalf, X2 \
	operation    X2, lowHalf, lowHalf

// func findBlockBoundsAVX2(values *[BlockSize]uint32) (low, high uint32)
TEXT ·findBlockBoundsAVX2(SB), NOSPLIT, $0-16
	MOVQ    values+0(FP), SI
	VMOVDQU (SI), Y0
	VMOVDQU Y0, Y1
	MOVL    $32, AX

step:
	VPMINUD (SI)(AX*1), Y0, Y0
	VPMAXUD (SI)(AX*1), Y1, Y1
	ADDL    $32, AX
	CMPL    AX, $(4*const_BlockSize)
	JNE     step
	REDUCE(VPMINUD, Y0, X0)
	REDUCE(VPMAXUD, Y1, X1)
	VMOVD   X0, AX
	VMOVD   X1, BX
	MOVL    AX, low+8(FP)
	MOVL    BX, high+12(FP)
	VZEROUPPER
	RET
