//go:build !purego

#include "textflag.h"

// Each step codes 8 gaps in 32-bit lanes. Their low bits occupy shift <= 15 bytes.
// PEXT and PDEP would be shorter, but AMD processors before Zen 3 run them in microcode.

#define ONE      Y8
#define SHIFT    X9
#define LOW_MASK Y10
#define PREVIOUS Y11

#define BROADCAST(source, target) \
	MOVL         source, AX \
	VMOVD        AX, X0 \
	VPBROADCASTD X0, target

#define EXPAND_BYTES(source, target) \
	MOVQ      source, AX \
	VMOVQ     AX, X0 \
	VPMOVZXBD X0, target

// PREPARE takes the shift in CX.
#define PREPARE \
	BROADCAST($1, ONE) \
	VMOVQ  CX, SHIFT \
	VPSLLD SHIFT, ONE, LOW_MASK \
	VPSUBD ONE, LOW_MASK, LOW_MASK

// ACCUMULATE adds to each lane all the lanes below it.
#define ACCUMULATE(lanes) \
	VPSLLDQ    $4, lanes, Y7 \
	VPADDD     Y7, lanes, lanes \
	VPSLLDQ    $8, lanes, Y7 \
	VPADDD     Y7, lanes, lanes \
	VPSHUFD    $0xff, lanes, Y7 \
	VPERM2I128 $0x08, Y7, Y7, Y7 \
	VPADDD     Y7, lanes, lanes

// WIDEN extends the lanes of Y0 to 64 bits, in Y0 and Y1.
#define WIDEN \
	VEXTRACTI128 $1, Y0, X1 \
	VPMOVZXDQ    X0, Y0 \
	VPMOVZXDQ    X1, Y1

// func packRiceAVX2(lowBits *byte, unary *uint64, maxUnaryBits int, numbers []uint64, sequence Sequence, shift int) (unaryBits int)
TEXT ·packRiceAVX2(SB), NOSPLIT, $64-80
	MOVQ   lowBits+0(FP), DI
	MOVQ   unary+8(FP), R8
	MOVQ   numbers_base+24(FP), SI
	MOVQ   numbers_len+32(FP), BX
	MOVQ   sequence_Min+48(FP), DX
	MOVQ   shift+64(FP), CX
	PREPARE
	DECQ   DX
	BROADCAST(DX, PREVIOUS)
	EXPAND_BYTES($0x0605040302010007, Y12) // rotates the lanes up
	XORL   R9, R9                          // unary bits so far
	MOVQ   CX, R10
	SHRQ   $1, R10                         // the byte in which the fifth gap starts
	IMUL3Q $4, CX, R13
	ANDQ   $7, R13                         // and its bit

step:
	VMOVDQU  (SI), Y0
	VSHUFPS  $0x88, 32(SI), Y0, Y0
	VPERMQ   $0xd8, Y0, Y0
	ADDQ     $64, SI
	VMOVDQA  PREVIOUS, Y1
	CMPB     sequence_IsAscending+56(FP), $0
	JEQ      split
	VPERMD   Y0, Y12, PREVIOUS
	VPBLENDD $1, Y1, PREVIOUS, Y1

split:
	VPSUBD       Y1, Y0, Y0
	VPSUBD       ONE, Y0, Y0      // gaps
	VPAND        LOW_MASK, Y0, Y1
	VPSRLQ       $32, Y1, Y2
	VPSLLQ       SHIFT, Y2, Y2
	VPBLENDD     $0xaa, Y2, Y1, Y1
	VPOR         Y2, Y1, Y1       // the low bits of two gaps per word
	VPSRLDQ      $8, Y1, Y2
	VPSLLQ       SHIFT, Y2, Y2
	VPSLLQ       SHIFT, Y2, Y2
	VPOR         Y2, Y1, Y1       // of four per half
	VEXTRACTI128 $1, Y1, X2
	VMOVQ        X1, AX
	VMOVQ        X2, DX
	MOVQ         AX, (DI)
	LEAQ         (R10*8), R12
	SHRXQ        R12, AX, AX
	SHLXQ        R13, DX, DX
	ORQ          AX, DX
	MOVQ         DX, (DI)(R10*1)
	ADDQ         CX, DI

	VPSRLD  SHIFT, Y0, Y0
	VPADDD  ONE, Y0, Y0
	ACCUMULATE(Y0)
	VPSUBD  ONE, Y0, Y0 // positions of the one bits, from R9
	WIDEN
	VMOVDQU Y0, (SP)
	VMOVDQU Y1, 32(SP)
	MOVQ    56(SP), R11
	CMPQ    R11, $64
	JCC     long
	CMPQ    R9, maxUnaryBits+16(FP)
	JCC     overflow

	// The step's unary bits fit a word, which straddles two of the output.
	VPSRLQ       $32, ONE, Y2
	VPSLLVQ      Y0, Y2, Y0
	VPSLLVQ      Y1, Y2, Y1
	VPOR         Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VPOR         X1, X0, X0
	VPSRLDQ      $8, X0, X1
	VPOR         X1, X0, X0
	VMOVQ        X0, AX
	MOVQ         R9, DX
	SHRQ         $6, DX
	SHLXQ        R9, AX, R12
	ORQ          R12, (R8)(DX*8)
	MOVQ         R9, R12
	NOTQ         R12
	SHRQ         $1, AX
	SHRXQ        R12, AX, AX
	MOVQ         AX, 8(R8)(DX*8)

next:
	LEAQ 1(R9)(R11*1), R9
	SUBQ $8, BX
	JNE  step
	JMP  done

long:
	XORL R12, R12

lane:
	MOVQ  (SP)(R12*8), DX
	ADDQ  R9, DX
	CMPQ  DX, maxUnaryBits+16(FP)
	JCC   overflow
	MOVL  $1, AX
	SHLXQ DX, AX, AX
	SHRQ  $6, DX
	ORQ   AX, (R8)(DX*8)
	INCL  R12
	CMPL  R12, $8
	JNE   lane
	JMP   next

overflow:
	MOVQ $-1, R9

done:
	MOVQ R9, unaryBits+72(FP)
	VZEROUPPER
	RET

// func unpackRiceAVX2(numbers []uint64, lowBits *byte, unaryEnds *uint16, sequence Sequence, shift int)
TEXT ·unpackRiceAVX2(SB), NOSPLIT, $0-64
	MOVQ         numbers_base+0(FP), DI
	MOVQ         numbers_len+8(FP), BX
	MOVQ         lowBits+24(FP), SI
	MOVQ         unaryEnds+32(FP), R8
	MOVQ         sequence_Min+40(FP), DX
	MOVQ         shift+56(FP), CX
	PREPARE
	DECQ         DX
	VMOVQ        DX, X0
	VPBROADCASTQ X0, PREVIOUS

	// Y12 selects each lane's four bytes, and Y13 is its offset in them.
	EXPAND_BYTES($0x0706050403020100, Y1)
	BROADCAST(CX, Y2)
	VPMULLD Y1, Y2, Y1
	BROADCAST($7, Y13)
	VPAND   Y1, Y13, Y13
	VPSRLD  $3, Y1, Y1
	BROADCAST($0x01010101, Y2)
	VPMULLD Y1, Y2, Y1
	BROADCAST($0x03020100, Y12)
	VPADDD  Y1, Y12, Y12

step:
	VBROADCASTI128 (SI), Y0
	VPSHUFB        Y12, Y0, Y0
	VPSRLVD        Y13, Y0, Y0
	VPANDN         LOW_MASK, Y0, Y0 // 1<<shift - 1 - low bits
	VMOVDQU        2(R8), X1
	VPSUBW         (R8), X1, X1
	VPMOVZXWD      X1, Y1           // high bits + 1
	VPSLLD         SHIFT, Y1, Y1
	VPSUBD         Y0, Y1, Y0       // gaps + 1
	VMOVDQA        PREVIOUS, Y2
	CMPB           sequence_IsAscending+48(FP), $0
	JEQ            store
	ACCUMULATE(Y0)
	VPERMQ         $0xff, Y0, Y1
	VPSRLQ         $32, Y1, Y1
	VPADDQ         Y1, PREVIOUS, PREVIOUS

store:
	WIDEN
	VPADDQ  Y2, Y0, Y0
	VPADDQ  Y2, Y1, Y1
	VMOVDQU Y0, (DI)
	VMOVDQU Y1, 32(DI)
	ADDQ    CX, SI
	ADDQ    $16, R8
	ADDQ    $64, DI
	SUBQ    $8, BX
	JNE     step
	VZEROUPPER
	RET
