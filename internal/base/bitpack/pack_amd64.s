//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func packAVX512(data *byte, values *uint32, stepCount int, base uint32, width int, layout *packLayout)
TEXT ·packAVX512(SB), NOSPLIT, $0-48
	MOVQ         data+0(FP), DI
	MOVQ         values+8(FP), SI
	MOVQ         stepCount+16(FP), CX
	MOVL         base+24(FP), AX
	VPBROADCASTD AX, Z16
	MOVQ         width+32(FP), DX
	VPBROADCASTQ DX, Z17
	MOVL         $0xffffffff, AX
	VPBROADCASTQ AX, Z18
	MOVQ         layout+40(FP), BX
	VMOVDQU64    packLayout_shifts(BX), Z19
	VMOVDQU64    (packLayout_permutations+0)(BX), Z20
	VMOVDQU64    (packLayout_permutations+64)(BX), Z21
	VMOVDQU64    (packLayout_permutations+128)(BX), Z22
	VMOVDQU64    (packLayout_permutations+192)(BX), Z23

	// A step writes 2*width bytes.
	ADDQ  DX, DX
	MOVQ  $-1, AX
	BZHIQ DX, AX, AX
	KMOVQ AX, K1

step:
	VMOVDQU32  (SI), Z24
	VPSUBD     Z16, Z24, Z24
	VPSRLQ     $32, Z24, Z25
	VPANDQ     Z18, Z24, Z24
	VPSLLVQ    Z17, Z25, Z25
	VPORQ      Z25, Z24, Z24
	VPSLLVQ    Z19, Z24, Z24
	VPERMB     Z24, Z20, Z25
	VPERMB     Z24, Z21, Z26
	VPERMB     Z24, Z22, Z27
	VPERMB     Z24, Z23, Z28
	VPTERNLOGQ $0xfe, Z27, Z26, Z25 // The union of the three.
	VPORQ      Z28, Z25, Z25
	VMOVDQU8   Z25, K1, (DI)
	ADDQ       $64, SI
	ADDQ       DX, DI
	DECQ       CX
	JNE        step
	RET
