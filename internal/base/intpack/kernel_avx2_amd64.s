//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each step processes one byte of a bitmap, as two vectors of 4 values. CX counts the remaining steps.

// LOAD_NIBBLES sets R10 and R11 to the offsets in a nibbleTable of both halves of the next byte at BX.
#define LOAD_NIBBLES \
	MOVBLZX (BX), R10 \
	INCQ    BX \
	MOVL    R10, R11 \
	ANDL    $15, R10 \
	ANDL    $0xf0, R11 \
	SHLL    $5, R10 \
	ADDL    R11, R11

#define BEGIN_STEPS \
	TESTQ CX, CX \
	JEQ   done \
step:

#define END_STEPS \
	DECQ CX \
	JNE  step \
done: \
	VZEROUPPER

#define UNPACK(first, second, shuffle, shifts) \
	VMOVDQU     (SI)(first*1), X0 \
	VINSERTI128 $1, (SI)(second*1), Y0, Y0 \
	VPSHUFB     shuffle, Y0, Y0 \
	VPSRLVQ     shifts, Y0, Y0 \
	VPAND       Y5, Y0, Y0 \
	VPADDQ      Y6, Y0, Y0 \
	VMOVDQU     Y0, (DI) \
	ADDQ        $32, DI

// func unpackAVX2(data []byte, width int, layout *groupLayout, base int64, vectorCount int, output *int64)
TEXT ·unpackAVX2(SB), NOSPLIT, $0-64
	MOVQ         data_base+0(FP), SI
	MOVQ         width+24(FP), DX
	MOVQ         layout+32(FP), BX
	MOVQ         base+40(FP), AX
	MOVQ         vectorCount+48(FP), CX
	MOVQ         output+56(FP), DI
	VMOVQ        AX, X6
	VPBROADCASTQ X6, Y6
	VMOVDQU      groupLayout_shuffles(BX), Y1
	VMOVDQU      groupLayout_shuffles+32(BX), Y2
	VMOVDQU      groupLayout_shifts(BX), Y3
	VMOVDQU      groupLayout_shifts+32(BX), Y4
	VPBROADCASTQ groupLayout_mask(BX), Y5
	MOVQ         groupLayout_offsets(BX), R8
	MOVQ         groupLayout_offsets+8(BX), R9
	MOVQ         groupLayout_offsets+16(BX), R10
	MOVQ         groupLayout_offsets+24(BX), R11
	BEGIN_STEPS
	UNPACK(R8, R9, Y1, Y3)
	UNPACK(R10, R11, Y2, Y4)
	ADDQ DX, SI
	END_STEPS
	RET

// The complement of a nibble's offset is its exclusive or with that of 15.
#define INTERLEAVE(nibble) \
	VMOVDQU   (R9)(nibble*1), Y0 \
	VPERMD    (R8), Y0, Y0 \
	VMOVDQU   (R12)(nibble*1), Y2 \
	POPCNTL   nibble, AX \
	LEAQ      (R8)(AX*8), R8 \
	XORL      $0x1e0, nibble \
	VMOVDQU   (R9)(nibble*1), Y1 \
	VPERMD    (SI), Y1, Y1 \
	VBLENDVPD Y2, Y0, Y1, Y0 \
	VMOVDQU   Y0, (DI) \
	POPCNTL   nibble, AX \
	ANDQ      DX, AX \
	LEAQ      (SI)(AX*8), SI \
	ADDQ      $32, DI

// func interleaveAVX2(marks []byte, unmarked, marked *int64, unmarkedMask, vectorCount int, output *int64)
TEXT ·interleaveAVX2(SB), NOSPLIT, $0-64
	MOVQ marks_base+0(FP), BX
	MOVQ unmarked+24(FP), SI
	MOVQ marked+32(FP), R8
	MOVQ unmarkedMask+40(FP), DX
	MOVQ vectorCount+48(FP), CX
	MOVQ output+56(FP), DI
	LEAQ ·runNibbles(SB), R9
	LEAQ ·blendNibbles(SB), R12
	BEGIN_STEPS
	LOAD_NIBBLES
	INTERLEAVE(R10)
	INTERLEAVE(R11)
	END_STEPS
	RET

// PERMUTE stores the permutation of the vector at SI. Then dense advances by a vector, and sparse by the nibble's set bits.
#define PERMUTE(nibble, dense, sparse) \
	VMOVDQU (R9)(nibble*1), Y0 \
	VPERMD  (SI), Y0, Y0 \
	VMOVDQU Y0, (DI) \
	POPCNTL nibble, AX \
	LEAQ    (sparse)(AX*8), sparse \
	ADDQ    $32, dense

// func expandRunsAVX2(ends []byte, runs *int64, vectorCount int, output *int64)
TEXT ·expandRunsAVX2(SB), NOSPLIT, $0-48
	MOVQ ends_base+0(FP), BX
	MOVQ runs+24(FP), SI
	MOVQ vectorCount+32(FP), CX
	MOVQ output+40(FP), DI
	LEAQ ·runNibbles(SB), R9
	BEGIN_STEPS
	LOAD_NIBBLES
	PERMUTE(R10, DI, SI)
	PERMUTE(R11, DI, SI)
	END_STEPS
	RET

// func compressAVX2(selection []byte, values *int64, vectorCount int, output *int64) (selectedCount int)
TEXT ·compressAVX2(SB), NOSPLIT, $0-56
	MOVQ selection_base+0(FP), BX
	MOVQ values+24(FP), SI
	MOVQ vectorCount+32(FP), CX
	MOVQ output+40(FP), DI
	LEAQ ·selectedNibbles(SB), R9
	BEGIN_STEPS
	LOAD_NIBBLES
	PERMUTE(R10, SI, DI)
	PERMUTE(R11, SI, DI)
	END_STEPS
	SUBQ output+40(FP), DI
	SHRQ $3, DI
	MOVQ DI, selectedCount+48(FP)
	RET

// MARK_OUTSIDE sets the 4 low bits of outside for the values beyond the span.
#define MARK_OUTSIDE(outside) \
	VMOVDQU   (SI), Y0 \
	VPSUBQ    Y1, Y0, Y0 \
	VPCMPGTQ  Y2, Y0, Y0 \
	VMOVMSKPD Y0, outside \
	ADDQ      $32, SI

#define CLEAR_OUTSIDE \
	SHLL $4, R11 \
	ORL  R11, R10 \
	NOTL R10 \
	ANDB R10, (BX) \
	INCQ BX

// AVX2 compares only signed numbers, so both sides have their signs inverted.
// func matchSpanAVX2(values *int64, vectorCount int, low int64, span uint64, selection []byte)
TEXT ·matchSpanAVX2(SB), NOSPLIT, $0-56
	MOVQ         values+0(FP), SI
	MOVQ         vectorCount+8(FP), CX
	MOVQ         low+16(FP), AX
	MOVQ         span+24(FP), DX
	MOVQ         selection_base+32(FP), BX
	BTCQ         $63, AX
	BTCQ         $63, DX
	VMOVQ        AX, X1
	VMOVQ        DX, X2
	VPBROADCASTQ X1, Y1
	VPBROADCASTQ X2, Y2
	BEGIN_STEPS
	MARK_OUTSIDE(R10)
	MARK_OUTSIDE(R11)
	CLEAR_OUTSIDE
	END_STEPS
	RET
