//go:build !purego

#include "textflag.h"

// Each step processes 8 values, and so one byte of a Bitmap. CX counts the remaining steps.

#define BEGIN_LOOP \
	TESTQ CX, CX \
	JEQ   done

#define END_LOOP \
	DECQ CX \
	JNE  step

#define BROADCAST(source, target) \
	MOVQ         source, AX \
	VPBROADCASTQ AX, target

// LOAD_LANES sets Z0 to the permutation of the next byte of the bitmap at BX, and AX to its number of set bits. R9 is the table, and Z7 laneShifts.
#define LOAD_LANES \
	MOVBLZX      (BX), AX \
	VPBROADCASTD (R9)(AX*4), Z0 \
	VPSRLVQ      Z7, Z0, Z0 \
	POPCNTL      AX, AX \
	INCQ         BX

// func unpackAVX512(data []byte, width int, base int64, vectorCount int, output *int64)
TEXT ·unpackAVX512(SB), NOSPLIT, $0-56
	MOVQ data_base+0(FP), SI
	MOVQ width+24(FP), DX
	MOVQ vectorCount+40(FP), CX
	MOVQ output+48(FP), DI
	BEGIN_LOOP
	BROADCAST(base+32(FP), Z4)
	TESTQ DX, DX
	JEQ   fill

	// A step reads width bytes, and a value has width bits, so one mask serves both. The masked load never passes the end of data.
	MOVQ         $-1, AX
	BZHIQ        DX, AX, AX
	KMOVQ        AX, K1
	VPBROADCASTQ AX, Z3
	MOVQ         $0x0706050403020100, AX
	VMOVQ        AX, X0
	VPMOVZXBQ    X0, Z0
	VPBROADCASTQ AX, Z5
	VPBROADCASTQ DX, Z1
	VPMULUDQ     Z1, Z0, Z0  // the first bit of each lane
	BROADCAST($7, Z2)
	VPANDQ       Z0, Z2, Z2  // its offset within a byte
	VPSRLQ       $3, Z0, Z0
	BROADCAST($0x0101010101010101, Z1)
	VPMULLQ      Z0, Z1, Z1
	VPADDQ       Z5, Z1, Z1  // the 8 bytes of each lane

step:
	VMOVDQU8.Z (SI), K1, Z0
	VPERMB     Z0, Z1, Z0
	VPSRLVQ    Z2, Z0, Z0
	VPANDQ     Z3, Z0, Z0
	VPADDQ     Z4, Z0, Z0
	VMOVDQU64  Z0, (DI)
	ADDQ       DX, SI
	ADDQ       $64, DI
	END_LOOP

done:
	VZEROUPPER
	RET

fill:
	VMOVDQU64 Z4, (DI)
	ADDQ      $64, DI
	DECQ      CX
	JNE       fill
	JMP       done

// func interleaveAVX512(marks []byte, unmarked, marked *int64, unmarkedMask, vectorCount int, output *int64)
TEXT ·interleaveAVX512(SB), NOSPLIT, $0-64
	MOVQ      marks_base+0(FP), BX
	MOVQ      unmarked+24(FP), SI
	MOVQ      marked+32(FP), R8
	MOVQ      unmarkedMask+40(FP), DX
	MOVQ      vectorCount+48(FP), CX
	MOVQ      output+56(FP), DI
	BEGIN_LOOP
	LEAQ      ·interleavedLanes(SB), R9
	VMOVDQU64 ·laneShifts(SB), Z7

step:
	LOAD_LANES
	VMOVDQU64 (SI), Z1
	VPERMI2Q  (R8), Z1, Z0
	VMOVDQU64 Z0, (DI)
	LEAQ      (R8)(AX*8), R8
	SUBQ      $8, AX
	NEGQ      AX
	ANDQ      DX, AX
	LEAQ      (SI)(AX*8), SI
	ADDQ      $64, DI
	END_LOOP

done:
	VZEROUPPER
	RET

// func expandRunsAVX512(ends []byte, runs *int64, vectorCount int, output *int64)
TEXT ·expandRunsAVX512(SB), NOSPLIT, $0-48
	MOVQ      ends_base+0(FP), BX
	MOVQ      runs+24(FP), SI
	MOVQ      vectorCount+32(FP), CX
	MOVQ      output+40(FP), DI
	BEGIN_LOOP
	LEAQ      ·runLanes(SB), R9
	VMOVDQU64 ·laneShifts(SB), Z7

step:
	LOAD_LANES
	VPERMQ    (SI), Z0, Z0
	VMOVDQU64 Z0, (DI)
	LEAQ      (SI)(AX*8), SI
	ADDQ      $64, DI
	END_LOOP

done:
	VZEROUPPER
	RET

// func convertDecimalsAVX512(divisor float64, vectorCount int, values *int64)
TEXT ·convertDecimalsAVX512(SB), NOSPLIT, $0-24
	MOVQ   vectorCount+8(FP), CX
	MOVQ   values+16(FP), DI
	BEGIN_LOOP
	BROADCAST(divisor+0(FP), Z4)
	VPXORQ Z6, Z6, Z6

step:
	VMOVDQU64 (DI), Z0
	VPMOVQ2M  Z0, K1
	VPABSQ    Z0, Z0
	VCVTQQ2PD Z0, Z0
	VDIVPD    Z4, Z0, Z0
	VPSUBQ    Z0, Z6, K1, Z0
	VMOVDQU64 Z0, (DI)
	ADDQ      $64, DI
	END_LOOP

done:
	VZEROUPPER
	RET

// func accumulateAVX512(first int64, vectorCount int, values *Buffer)
TEXT ·accumulateAVX512(SB), NOSPLIT, $0-24
	MOVQ   vectorCount+8(FP), CX
	MOVQ   values+16(FP), DI
	BEGIN_LOOP
	BROADCAST(first+0(FP), Z4)
	BROADCAST($7, Z5)
	VPXORQ Z6, Z6, Z6

step:
	VMOVDQU64 (DI), Z0
	VALIGNQ   $7, Z6, Z0, Z1
	VPADDQ    Z1, Z0, Z2
	VALIGNQ   $6, Z6, Z2, Z1
	VPADDQ    Z1, Z2, Z2
	VALIGNQ   $4, Z6, Z2, Z1
	VPADDQ    Z1, Z2, Z2     // the sum through each lane
	VPSUBQ    Z0, Z2, Z0
	VPADDQ    Z4, Z0, Z0
	VMOVDQU64 Z0, (DI)
	VPERMQ    Z2, Z5, Z2
	VPADDQ    Z2, Z4, Z4
	ADDQ      $64, DI
	END_LOOP

done:
	VZEROUPPER
	RET

// func markChangesAVX512(values *Buffer, vectorCount int, changes *Bitmap)
TEXT ·markChangesAVX512(SB), NOSPLIT, $0-24
	MOVQ values+0(FP), SI
	MOVQ vectorCount+8(FP), CX
	MOVQ changes+16(FP), BX
	BEGIN_LOOP

step:
	VMOVDQU64 (SI), Z0
	VPCMPQ    $4, 8(SI), Z0, K1
	KMOVB     K1, (BX)
	INCQ      BX
	ADDQ      $64, SI
	END_LOOP

done:
	VZEROUPPER
	RET

#define REDUCE(operation, lanes) \
	VALIGNQ   $4, lanes, lanes, Z0 \
	operation Z0, lanes, lanes \
	VALIGNQ   $2, lanes, lanes, Z0 \
	operation Z0, lanes, lanes \
	VALIGNQ   $1, lanes, lanes, Z0 \
	operation Z0, lanes, lanes

// func findBoundsAVX512(values *Buffer, vectorCount int) (low, high int64)
TEXT ·findBoundsAVX512(SB), NOSPLIT, $0-32
	MOVQ      values+0(FP), SI
	MOVQ      vectorCount+8(FP), CX
	VMOVDQU64 (SI), Z1
	VMOVDQA64 Z1, Z2

step:
	VPMINSQ (SI), Z1, Z1
	VPMAXSQ (SI), Z2, Z2
	ADDQ    $64, SI
	END_LOOP
	REDUCE(VPMINSQ, Z1)
	REDUCE(VPMAXSQ, Z2)
	VMOVQ   X1, low+16(FP)
	VMOVQ   X2, high+24(FP)
	VZEROUPPER
	RET

// func compressAVX512(selection []byte, values *int64, vectorCount int, output *int64) (selectedCount int)
TEXT ·compressAVX512(SB), NOSPLIT, $0-56
	MOVQ      selection_base+0(FP), BX
	MOVQ      values+24(FP), SI
	MOVQ      vectorCount+32(FP), CX
	MOVQ      output+40(FP), DI
	XORL      DX, DX
	BEGIN_LOOP
	LEAQ      ·selectedLanes(SB), R9
	VMOVDQU64 ·laneShifts(SB), Z7

step:
	LOAD_LANES
	VPERMQ    (SI), Z0, Z0
	VMOVDQU64 Z0, (DI)(DX*8)
	ADDQ      AX, DX
	ADDQ      $64, SI
	END_LOOP

done:
	MOVQ DX, selectedCount+48(FP)
	VZEROUPPER
	RET

// func matchSpanAVX512(values *int64, vectorCount int, low int64, span uint64, selection []byte)
TEXT ·matchSpanAVX512(SB), NOSPLIT, $0-56
	MOVQ values+0(FP), SI
	MOVQ vectorCount+8(FP), CX
	MOVQ selection_base+32(FP), BX
	BEGIN_LOOP
	BROADCAST(low+16(FP), Z1)
	BROADCAST(span+24(FP), Z2)

step:
	KMOVB     (BX), K1
	VMOVDQU64 (SI), Z0
	VPSUBQ    Z1, Z0, Z0
	VPCMPUQ   $2, Z2, Z0, K1, K2
	KMOVB     K2, (BX)
	INCQ      BX
	ADDQ      $64, SI
	END_LOOP

done:
	VZEROUPPER
	RET

// func matchSetAVX512(values *int64, vectorCount int, set []uint64, selection []byte)
TEXT ·matchSetAVX512(SB), NOSPLIT, $0-64
	MOVQ values+0(FP), SI
	MOVQ vectorCount+8(FP), CX
	MOVQ set_base+16(FP), R8
	MOVQ selection_base+40(FP), BX
	BEGIN_LOOP
	BROADCAST(set_len+24(FP), Z4)
	BROADCAST($1, Z5)

step:
	KMOVB      (BX), K1
	VMOVDQU64  (SI), Z0
	VPSRLQ     $6, Z0, Z1
	VPCMPUQ    $1, Z4, Z1, K1, K2 // the selected lanes whose word is within the set
	VPXORQ     Z2, Z2, Z2
	VPGATHERQQ (R8)(Z1*8), K2, Z2
	VPRORVQ    Z0, Z2, Z2
	VPTESTMQ   Z5, Z2, K2
	KMOVB      K2, (BX)
	INCQ       BX
	ADDQ       $64, SI
	END_LOOP

done:
	VZEROUPPER
	RET
