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

// func unpackAVX512(data []byte, width int, base int64, vectorCount int, output *Buffer)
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

// func interleaveAVX512(marks *Bitmap, unmarked, marked *Buffer, vectorCount int, output *Buffer)
TEXT ·interleaveAVX512(SB), NOSPLIT, $0-40
	MOVQ marks+0(FP), BX
	MOVQ unmarked+8(FP), SI
	MOVQ marked+16(FP), R8
	MOVQ vectorCount+24(FP), CX
	MOVQ output+32(FP), DI
	BEGIN_LOOP

step:
	MOVBLZX     (BX), AX
	KMOVB       (BX), K1
	KNOTB       K1, K2
	VMOVDQU64   (SI), Z1
	VMOVDQU64   (R8), Z2
	VPEXPANDQ   Z1, K2, Z1
	VPEXPANDQ   Z2, K1, Z1
	VMOVDQU64   Z1, (DI)
	POPCNTL     AX, AX
	LEAQ        (R8)(AX*8), R8
	NEGQ        AX
	LEAQ        64(SI)(AX*8), SI
	INCQ        BX
	ADDQ        $64, DI
	END_LOOP

done:
	VZEROUPPER
	RET

// func expandRunsAVX512(ends *Bitmap, runs *Buffer, vectorCount int, output *Buffer)
TEXT ·expandRunsAVX512(SB), NOSPLIT, $0-32
	MOVQ ends+0(FP), BX
	MOVQ runs+8(FP), SI
	MOVQ vectorCount+16(FP), CX
	MOVQ output+24(FP), DI
	LEAQ ·runOffsets(SB), R8
	BEGIN_LOOP

step:
	MOVBLZX   (BX), AX
	VPMOVZXBQ (R8)(AX*8), Z0
	VPERMQ    (SI), Z0, Z0
	VMOVDQU64 Z0, (DI)
	POPCNTL   AX, AX
	LEAQ      (SI)(AX*8), SI
	INCQ      BX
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

// func compressAVX512(selection *Bitmap, values *Buffer, vectorCount int, output *Buffer) (selectedCount int)
TEXT ·compressAVX512(SB), NOSPLIT, $0-40
	MOVQ selection+0(FP), BX
	MOVQ values+8(FP), SI
	MOVQ vectorCount+16(FP), CX
	MOVQ output+24(FP), DI
	XORL DX, DX
	BEGIN_LOOP

step:
	MOVBLZX     (BX), AX
	KMOVB       (BX), K1
	VMOVDQU64   (SI), Z0
	VPCOMPRESSQ Z0, K1, Z0
	VMOVDQU64   Z0, (DI)(DX*8)
	POPCNTL     AX, AX
	ADDQ        AX, DX
	INCQ        BX
	ADDQ        $64, SI
	END_LOOP

done:
	MOVQ DX, selectedCount+32(FP)
	VZEROUPPER
	RET

// func matchSpanAVX512(values *Buffer, vectorCount int, low int64, span uint64, selection *Bitmap)
TEXT ·matchSpanAVX512(SB), NOSPLIT, $0-40
	MOVQ values+0(FP), SI
	MOVQ vectorCount+8(FP), CX
	MOVQ selection+32(FP), BX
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

// func matchSetAVX512(values *Buffer, vectorCount int, set []uint64, selection *Bitmap)
TEXT ·matchSetAVX512(SB), NOSPLIT, $0-48
	MOVQ values+0(FP), SI
	MOVQ vectorCount+8(FP), CX
	MOVQ set_base+16(FP), R8
	MOVQ selection+40(FP), BX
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
