//go:build !purego

#include "go_asm.h"
#include "textflag.h"

DATA digitCharacters<>+0(SB)/8, $"01234567"
DATA digitCharacters<>+8(SB)/8, $"89abcdef"
GLOBL digitCharacters<>(SB), RODATA|NOPTR, $16

DATA lowNibbles<>+0(SB)/8, $0x0f0f0f0f0f0f0f0f
DATA lowNibbles<>+8(SB)/8, $0x0f0f0f0f0f0f0f0f
GLOBL lowNibbles<>(SB), RODATA|NOPTR, $16

// These describe the last complete entry, and change only when another is complete.
#define ENTRY      R8
#define TEXT_START R9
#define TEXT_END   R10
#define COUNT      R11
#define ENDS       R12

#define TABLE    R13
#define LIMIT    R14
#define CODES    SI
#define OPERANDS DX
#define TARGET   DI

// func decodeAVX2(table *Table, page, output *byte, outputSize int, ends *uint32, state *decoding)
TEXT ·decodeAVX2(SB), NOSPLIT, $0-48
	MOVQ    table+0(FP), TABLE
	MOVQ    ends+32(FP), ENDS
	MOVQ    state+40(FP), AX
	MOVQ    output+16(FP), BX
	MOVQ    page+8(FP), ENTRY
	ADDQ    decoding_offset(AX), ENTRY
	MOVQ    decoding_count(AX), COUNT
	MOVQ    decoding_textStart(AX), TEXT_START
	MOVQ    decoding_textEnd(AX), TEXT_END
	ADDQ    BX, TEXT_START
	ADDQ    BX, TEXT_END
	MOVQ    outputSize+24(FP), LIMIT
	CMPQ    LIMIT, $64
	JB      return
	LEAQ    -const_maxSymbolBytes(BX)(LIMIT*1), LIMIT // A symbol may be written at any address up to LIMIT.
	VMOVDQU digitCharacters<>(SB), X4
	VMOVDQU lowNibbles<>(SB), X5

	// A bucket spans several cache lines, which the decoding would otherwise wait for one after another.
	PREFETCHT0 64(ENTRY)
	PREFETCHT0 128(ENTRY)
	PREFETCHT0 192(ENTRY)

entry:
	// Parse the prefix length into BX, the number of stored codes into CX, and the first code into AX.
	MOVBLZX (ENTRY), AX
	CMPL    AX, $const_escapeCode
	JE      explicitHeader
	LEAQ    1(ENTRY), CODES
	MOVBLZX (Table_headers+header_prefixLength)(TABLE)(AX*4), BX
	MOVBLZX (Table_headers+header_codeCount)(TABLE)(AX*4), CX
	MOVBLZX (Table_headers+header_firstCode)(TABLE)(AX*4), AX

prefix:
	LEAQ  (CODES)(CX*1), OPERANDS
	MOVQ  OPERANDS, CX // CX is the end of the codes from here on.
	LEAQ  (TEXT_START)(BX*1), TARGET
	TESTQ ENDS, ENDS
	JZ    firstCode

	// A prefix has under 128 bytes. What is copied beyond it is overwritten or unused.
	LEAQ    128(TEXT_END), TARGET
	CMPQ    TARGET, LIMIT
	JA      finish
	LEAQ    (TEXT_END)(BX*1), TARGET
	VMOVDQU (TEXT_START), Y0
	VMOVDQU 32(TEXT_START), Y1
	VMOVDQU Y0, (TEXT_END)
	VMOVDQU Y1, 32(TEXT_END)
	CMPL    BX, $64
	JBE     firstCode
	VMOVDQU 64(TEXT_START), Y0
	VMOVDQU 96(TEXT_START), Y1
	VMOVDQU Y0, 64(TEXT_END)
	VMOVDQU Y1, 96(TEXT_END)

firstCode:
	TESTL AX, AX
	JNZ   symbol
	CMPQ  CODES, CX
	JAE   complete

nextCode:
	MOVBLZX (CODES), AX
	INCQ    CODES

symbol:
	// Digits are written whether or not the symbol has any, because a branch would often be mispredicted.
	CMPQ       TARGET, LIMIT
	JA         finish
	CMPL       AX, $const_escapeCode
	JE         verbatim
	MOVQ       Table_literals(TABLE)(AX*8), BX
	MOVQ       BX, (TARGET)
	VMOVQ      (OPERANDS), X0
	VPSRLW     $4, X0, X1
	VPUNPCKLBW X1, X0, X0
	VPAND      X5, X0, X0
	VPSHUFB    X0, X4, X0
	MOVBLZX    Table_literalLengths(TABLE)(AX*1), BX
	VMOVDQU    X0, (TARGET)(BX*1)
	MOVBLZX    Table_textLengths(TABLE)(AX*1), BX
	ADDQ       BX, TARGET
	MOVBLZX    Table_operandLengths(TABLE)(AX*1), BX
	ADDQ       BX, OPERANDS
	CMPQ       CODES, CX
	JB         nextCode

complete:
	TESTQ ENDS, ENDS
	JZ    advance
	MOVQ  TEXT_END, TEXT_START
	MOVQ  TARGET, BX
	SUBQ  output+16(FP), BX
	MOVL  BX, (ENDS)
	ADDQ  $4, ENDS

advance:
	MOVQ TARGET, TEXT_END
	MOVQ OPERANDS, ENTRY
	PREFETCHT0 256(ENTRY)
	DECQ COUNT
	JNZ  entry

finish:
	MOVQ state+40(FP), AX
	SUBQ page+8(FP), ENTRY
	SUBQ output+16(FP), TEXT_START
	SUBQ output+16(FP), TEXT_END
	MOVQ ENTRY, decoding_offset(AX)
	MOVQ COUNT, decoding_count(AX)
	MOVQ TEXT_START, decoding_textStart(AX)
	MOVQ TEXT_END, decoding_textEnd(AX)
	VZEROUPPER

return:
	RET

verbatim:
	MOVBLZX (OPERANDS), BX
	MOVB    BX, (TARGET)
	INCQ    OPERANDS
	INCQ    TARGET
	CMPQ    CODES, CX
	JB      nextCode
	JMP     complete

explicitHeader:
	MOVBLZX 1(ENTRY), BX
	MOVBLZX 2(ENTRY), CX
	MOVL    BX, AX
	ORL     CX, AX
	ANDL    $0x80, AX // AX is 0 for two varints of one byte, which also means that there is no first code.
	JNZ     finish
	LEAQ    3(ENTRY), CODES
	JMP     prefix
