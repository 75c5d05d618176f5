//go:build !purego

#include "go_asm.h"
#include "textflag.h"

#define OFFSETS   Z16
#define INDEXES   Z17
#define COUNT     Z18
#define LOW_BYTE  Z19
#define ONE       Z20
#define FOUR      Z21
#define ALL_BITS  Z22
#define ZERO      Z23
#define START     Z8
#define REMAINING Z9
#define END       Z10
#define FIRST     Z11
#define CODES_END Z12
#define ACTIVE    K1

#define BROADCAST(source, target) \
	MOVL         source, AX \
	VPBROADCASTD AX, target

// GATHER sets the lanes of target that mask selects to the 4 bytes at source, and the others to 0.
#define GATHER(source, mask, target) \
	KMOVW      mask, K2 \
	VPXORD     target, target, target \
	VPGATHERDD source, K2, target

// LOOK_UP replaces each byte of Z0 with its element of entryWalk.symbols, which is in Z24 to Z27.
#define LOOK_UP \
	VPMOVB2M  Z0, K2 \
	VMOVDQA32 Z0, Z1 \
	VPERMI2B  Z25, Z24, Z0 \
	VPERMI2B  Z27, Z26, Z1 \
	VMOVDQU8  Z1, K2, Z0

// ADD_OPERANDS adds to END the lengths of the operands of the 4 codes in each lane of Z0.
#define ADD_OPERANDS \
	LOOK_UP \
	VPANDD     Z28, Z0, Z0 \
	VPMADDUBSW Z29, Z0, Z0 \
	VPMADDWD   Z30, Z0, Z0 \
	VPADDD     Z0, END, END

// func walkAVX512(walk *entryWalk, table *Table, page *byte, count int, indexes *[laneCount]uint32) (isComplete bool)
TEXT ·walkAVX512(SB), NOSPLIT, $0-41
	MOVQ      walk+0(FP), DI
	MOVQ      table+8(FP), BX
	MOVQ      page+16(FP), SI
	MOVQ      count+24(FP), AX
	MOVB      $0, isComplete+40(FP)
	VPBROADCASTD AX, COUNT
	VMOVDQU32 entryWalk_offsets(DI), OFFSETS
	MOVQ      indexes+32(FP), AX
	VMOVDQU32 (AX), INDEXES
	VMOVDQU32 (entryWalk_symbols+0)(DI), Z24
	VMOVDQU32 (entryWalk_symbols+64)(DI), Z25
	VMOVDQU32 (entryWalk_symbols+128)(DI), Z26
	VMOVDQU32 (entryWalk_symbols+192)(DI), Z27
	BROADCAST($0xff, LOW_BYTE)
	BROADCAST($1, ONE)
	BROADCAST($4, FOUR)
	BROADCAST($-1, ALL_BITS)
	BROADCAST($(const_operandLengthMask*0x01010101), Z28)
	BROADCAST($0x01010101, Z29)
	BROADCAST($0x00010001, Z30)
	BROADCAST($0x00808000, Z31)
	BROADCAST($const_mayHaveSuffix, Z14)
	BROADCAST($(const_hasSuffix-const_mayHaveSuffix), Z15)
	VPXORD    ZERO, ZERO, ZERO
	XORL      CX, CX // the position in the buckets
	MOVQ      DI, DX // DI plus a row of lanes for each position

entry:
	// Z2 gets the header from the table. After escapeCode, it gets the two lengths that follow, which are in the same bytes of a header.
	VPCMPUD   $1, COUNT, INDEXES, ACTIVE // less
	GATHER((SI)(OFFSETS*1), ACTIVE, Z0)
	VPANDD    LOW_BYTE, Z0, Z1
	VPCMPEQD  LOW_BYTE, Z1, K3
	VPTESTMD  Z31, Z0, K3, K4
	KORTESTW  K4, K4
	JNE       return
	GATHER(Table_headers(BX)(Z1*4), ACTIVE, Z2)
	VPSLLD    $8, Z0, Z0
	VPSRLD    $16, Z0, K3, Z2
	VPADDD    ONE, OFFSETS, START
	VPADDD    ONE, START, K3, START
	VPADDD    ONE, START, K3, START
	VPSRLD    $(8*header_codeCount), Z2, REMAINING
	VPANDD    LOW_BYTE, REMAINING, REMAINING
	VPSRLD    $(8*header_firstCode), Z2, FIRST
	VPANDD    LOW_BYTE, FIRST, FIRST
	VPADDD    REMAINING, START, CODES_END
	VMOVDQU32 START, entryWalk_codesStarts(DX)
	VMOVDQU32 CODES_END, entryWalk_codesEnds(DX)
	VMOVDQU32 FIRST, entryWalk_firstCodes(DX)
	VMOVDQA32 CODES_END, END
	VMOVDQA32 FIRST, Z0
	ADD_OPERANDS

	// The last code replaces the first, if any is stored.
	VPCMPD     $6, ZERO, REMAINING, K3 // greater
	KMOVW      K3, K2
	VPGATHERDD -1(SI)(CODES_END*1), K2, FIRST
	VMOVDQA32  FIRST, Z0
	LOOK_UP
	VPTESTMD   Z14, Z0, ACTIVE, K2
	KMOVW      K2, entryWalk_candidates(DI)(CX*2)
	VPTESTMD   Z15, Z0, ACTIVE, K2
	KMOVW      K2, entryWalk_matches(DI)(CX*2)

codes:
	// The bytes beyond the codes become code 0, which has no operand. A shift by 32 or more gives 0.
	GATHER((SI)(START*1), K3, Z0)
	VPSLLD   $3, REMAINING, Z1
	VPSLLVD  Z1, ALL_BITS, Z1
	VPANDND  Z0, Z1, Z0
	ADD_OPERANDS
	VPADDD   FOUR, START, START
	VPSUBD   FOUR, REMAINING, REMAINING
	VPCMPD   $6, ZERO, REMAINING, K3
	KORTESTW K3, K3
	JNE      codes

	VMOVDQU32 END, entryWalk_ends(DX)
	VMOVDQA32 END, OFFSETS
	VPADDD    ONE, INDEXES, INDEXES
	ADDQ      $64, DX
	INCL      CX
	CMPL      CX, $const_BucketSize
	JNE       entry
	MOVB      $1, isComplete+40(FP)

return:
	VZEROUPPER
	RET
