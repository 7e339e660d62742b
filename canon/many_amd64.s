//go:build !purego

// SHA-256 of padded messages, as in FIPS 180-4, section 6.2.2.

#include "go_asm.h"
#include "textflag.h"

// In sum16, a register has one word of each message. Z0 to Z7 are the working variables, Z8 to Z23 the last sixteen words
// of the schedule, and Z24 to Z27 scratch.

// CROSS shuffles four registers in two steps. The results are in w, x, y and z.
#define CROSS(LO1, HI1, LO2, HI2, a, b, c, d, w, x, y, z) \
	LO1(b, a, Z24); HI1(b, a, Z25); LO1(d, c, Z26); HI1(d, c, Z27); \
	LO2(Z26, Z24, w); HI2(Z26, Z24, x); LO2(Z27, Z25, y); HI2(Z27, Z25, z)
#define LO32(a, b, c) VPUNPCKLDQ a, b, c
#define HI32(a, b, c) VPUNPCKHDQ a, b, c
#define LO64(a, b, c) VPUNPCKLQDQ a, b, c
#define HI64(a, b, c) VPUNPCKHQDQ a, b, c
#define EVEN(a, b, c) VSHUFI32X4 $0x88, a, b, c
#define ODD(a, b, c) VSHUFI32X4 $0xdd, a, b, c
#define WORDS(a, b, c, d) CROSS(LO32, HI32, LO64, HI64, a, b, c, d, a, b, c, d)
#define QUARTERS(a, b, c, d) CROSS(EVEN, ODD, EVEN, ODD, a, b, c, d, a, c, b, d)

// TRANSPOSE turns a register for each message into one for each word, or back.
#define TRANSPOSE \
	WORDS(Z8, Z9, Z10, Z11); WORDS(Z12, Z13, Z14, Z15); WORDS(Z16, Z17, Z18, Z19); WORDS(Z20, Z21, Z22, Z23); \
	QUARTERS(Z8, Z12, Z16, Z20); QUARTERS(Z9, Z13, Z17, Z21); QUARTERS(Z10, Z14, Z18, Z22); QUARTERS(Z11, Z15, Z19, Z23)

// SIGMA adds to sum the exclusive or of x rotated by i, rotated by j, and rotated or shifted by k.
#define SIGMA(x, i, j, LAST, k, sum) \
	VPRORD $i, x, Z24; VPRORD $j, x, Z25; LAST $k, x, Z26; VPTERNLOGD $0x96, Z26, Z25, Z24; VPADDD Z24, sum, sum

// LOGIC adds to sum the function of x, y and z that has a truth table: 0xca is Ch, and 0xe8 is Maj.
#define LOGIC(table, x, y, z, sum) VMOVDQA32 x, Z27; VPTERNLOGD $table, z, y, Z27; VPADDD Z27, sum, sum

#define ROUND(t, a, b, c, d, e, f, g, h, w, w15, w7, w2) \
	VPADDD.BCST (4*t)(BX), w, Z27; VPADDD Z27, h, h; LOGIC(0xca, e, f, g, h); SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPADDD h, d, d; LOGIC(0xe8, a, b, c, h); SIGMA(a, 2, 13, VPRORD, 22, h)

// LATER_ROUND first makes its word from those of 16, 15, 7 and 2 rounds before.
#define LATER_ROUND(t, a, b, c, d, e, f, g, h, w, w15, w7, w2) \
	SIGMA(w15, 7, 18, VPSRLD, 3, w); VPADDD w7, w, w; SIGMA(w2, 17, 19, VPSRLD, 10, w); \
	ROUND(t, a, b, c, d, e, f, g, h, w, w15, w7, w2)

#define SIXTEEN(R) \
	R(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z8, Z9, Z17, Z22); \
	R(1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z9, Z10, Z18, Z23); \
	R(2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z10, Z11, Z19, Z8); \
	R(3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z11, Z12, Z20, Z9); \
	R(4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z12, Z13, Z21, Z10); \
	R(5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z13, Z14, Z22, Z11); \
	R(6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z14, Z15, Z23, Z12); \
	R(7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z15, Z16, Z8, Z13); \
	R(8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, Z17, Z9, Z14); \
	R(9, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, Z18, Z10, Z15); \
	R(10, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, Z19, Z11, Z16); \
	R(11, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, Z20, Z12, Z17); \
	R(12, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, Z21, Z13, Z18); \
	R(13, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, Z22, Z14, Z19); \
	R(14, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, Z23, Z15, Z20); \
	R(15, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, Z8, Z16, Z21)

#define EACH_MESSAGE(F) \
	F(0, Z8); F(1, Z9); F(2, Z10); F(3, Z11); F(4, Z12); F(5, Z13); F(6, Z14); F(7, Z15); \
	F(8, Z16); F(9, Z17); F(10, Z18); F(11, Z19); F(12, Z20); F(13, Z21); F(14, Z22); F(15, Z23)
#define LOAD(i, z) MOVL (i*message__size+message_start)(DX), AX; VMOVDQU32 (SI)(AX*1), z; VPSHUFB Z31, z, z
#define STORE(i, z) \
	MOVL (i*message__size+message_index)(DX), AX; SHLQ $5, AX; VPSHUFB Z31, z, Z0; VMOVDQU Y0, (DI)(AX*1); DECQ CX; JZ done

// The hashes so far are on the stack. K1 has the lanes whose messages have not ended.
#define EACH_VARIABLE(F) \
	F(0, Z0, Z8); F(1, Z1, Z9); F(2, Z2, Z10); F(3, Z3, Z11); F(4, Z4, Z12); F(5, Z5, Z13); F(6, Z6, Z14); F(7, Z7, Z15)
#define START(i, z, w) VPBROADCASTD ·initialState+(4*i)(SB), z; VMOVDQU32 z, (64*i)(SP)
#define ACCUMULATE(i, z, w) VMOVDQU32 (64*i)(SP), w; VPADDD z, w, K1, w; VMOVDQU32 w, (64*i)(SP); VMOVDQA32 w, z

TEXT ·sum16(SB), 0, $512-48
	MOVQ            sums+0(FP), DI
	MOVQ            text+8(FP), SI
	MOVQ            messages+16(FP), DX
	MOVQ            blocks+24(FP), R9
	VBROADCASTI32X4 ·bigEndian(SB), Z31
	EACH_VARIABLE(START)
	XORL            CX, CX

block:
	EACH_MESSAGE(LOAD)
	TRANSPOSE
	LEAQ ·roundConstants(SB), BX
	SIXTEEN(ROUND)
	MOVL $3, R8

rounds:
	ADDQ $64, BX
	SIXTEEN(LATER_ROUND)
	DECL R8
	JNZ  rounds

	VPBROADCASTD CX, Z24
	VPCMPUD      $1, (R9), Z24, K1 // less than
	EACH_VARIABLE(ACCUMULATE)
	ADDQ         $64, SI
	INCQ         CX
	CMPQ         CX, most+32(FP)
	JB           block

	TRANSPOSE
	MOVQ count+40(FP), CX
	EACH_MESSAGE(STORE)

done:
	VZEROUPPER
	RET

// In sum2, each message has a pointer, a place on the stack, its variables in two registers (ABEF and CDGH), and its schedule
// in four. X0 and X13 are scratch.

#define FOUR_ROUNDS(t, abef, cdgh, w) \
	MOVOU (16*t)(BX), X0; PADDL w, X0; SHA256RNDS2 X0, abef, cdgh; PSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef
#define FIRST(t, text, abef, cdgh, w) MOVOU (16*t)(text), w; PSHUFB X14, w; FOUR_ROUNDS(t, abef, cdgh, w)
#define LATER(t, abef, cdgh, w, w12, w8, w4) \
	SHA256MSG1 w12, w; MOVO w4, X13; PALIGNR $4, w8, X13; PADDL X13, w; SHA256MSG2 w4, w; FOUR_ROUNDS(t, abef, cdgh, w)
#define EACH_HALF(F) F(0, X1); F(16, X2); F(32, X7); F(48, X8)
#define SAVE(at, x) MOVOU x, at(SP)
#define ADD_SAVED(at, x) MOVOU at(SP), X13; PADDL X13, x
#define FINISH(message, abef, cdgh) \
	MOVL message_index(message), AX; SHLQ $5, AX; PSHUFD $0x1b, abef, X0; PSHUFD $0x1b, cdgh, X13; \
	PSHUFB X14, X0; PSHUFB X14, X13; MOVO X0, abef; PUNPCKLQDQ X13, X0; PUNPCKHQDQ X13, abef; \
	MOVOU X0, (DI)(AX*1); MOVOU abef, 16(DI)(AX*1)

TEXT ·sum2(SB), NOSPLIT, $64-32
	MOVQ       sums+0(FP), DI
	MOVQ       long+16(FP), R8
	MOVQ       short+24(FP), R9
	MOVL       message_start(R8), SI
	MOVL       message_start(R9), DX
	ADDQ       text+8(FP), SI
	ADDQ       text+8(FP), DX
	MOVOU      ·bigEndian(SB), X14
	MOVOU      ·initialState(SB), X7
	MOVOU      ·initialState+16(SB), X13
	MOVO       X7, X8
	PUNPCKLQDQ X13, X7
	PUNPCKHQDQ X13, X8
	PSHUFD     $0x1b, X7, X7
	PSHUFD     $0x1b, X8, X8
	MOVO       X7, X1
	MOVO       X8, X2
	XORL       CX, CX

block:
	EACH_HALF(SAVE)
	LEAQ ·roundConstants(SB), BX
	FIRST(0, SI, X1, X2, X3); FIRST(0, DX, X7, X8, X9)
	FIRST(1, SI, X1, X2, X4); FIRST(1, DX, X7, X8, X10)
	FIRST(2, SI, X1, X2, X5); FIRST(2, DX, X7, X8, X11)
	FIRST(3, SI, X1, X2, X6); FIRST(3, DX, X7, X8, X12)
	MOVL $3, AX

rounds:
	ADDQ $64, BX
	LATER(0, X1, X2, X3, X4, X5, X6); LATER(0, X7, X8, X9, X10, X11, X12)
	LATER(1, X1, X2, X4, X5, X6, X3); LATER(1, X7, X8, X10, X11, X12, X9)
	LATER(2, X1, X2, X5, X6, X3, X4); LATER(2, X7, X8, X11, X12, X9, X10)
	LATER(3, X1, X2, X6, X3, X4, X5); LATER(3, X7, X8, X12, X9, X10, X11)
	DECL AX
	JNZ  rounds

	EACH_HALF(ADD_SAVED)
	ADDQ $64, SI
	ADDQ $64, DX
	INCL CX
	CMPL CX, message_blocks(R9)
	JNE  next
	FINISH(R9, X7, X8)

next:
	CMPL CX, message_blocks(R8)
	JB   block
	FINISH(R8, X1, X2)
	RET
