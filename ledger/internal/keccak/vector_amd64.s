//go:build !purego

#include "textflag.h"

// Keccak-f[1600] (FIPS 202, section 3) on 8 states. Register Z(x+5y) holds word
// (x, y) of every state; Z25 to Z31 are temporaries. Only AVX512F is required.

// Truth tables for VPTERNLOGQ table, c, b, a.
#define XOR3 $0x96 // a ^= b ^ c
#define XOR_ANDNOT $0xd2 // a ^= ^b & c

#define COLUMN_PARITY(a, b, c, d, e, parity) \
	VMOVDQA64  a, parity;          \
	VPTERNLOGQ XOR3, b, c, parity; \
	VPTERNLOGQ XOR3, d, e, parity

#define THETA_COLUMN(leftParity, rightParity, a, b, c, d, e) \
	VPROLQ     $1, rightParity, Z30;     \
	VPTERNLOGQ XOR3, leftParity, Z30, a; \
	VPTERNLOGQ XOR3, leftParity, Z30, b; \
	VPTERNLOGQ XOR3, leftParity, Z30, c; \
	VPTERNLOGQ XOR3, leftParity, Z30, d; \
	VPTERNLOGQ XOR3, leftParity, Z30, e

#define CHI_ROW(a, b, c, d, e) \
	VMOVDQA64  a, Z25; \
	VMOVDQA64  b, Z26; \
	VPTERNLOGQ XOR_ANDNOT, c, b, a; \
	VPTERNLOGQ XOR_ANDNOT, d, c, b; \
	VPTERNLOGQ XOR_ANDNOT, e, d, c; \
	VPTERNLOGQ XOR_ANDNOT, Z25, e, d; \
	VPTERNLOGQ XOR_ANDNOT, Z26, Z25, e

// LOAD_PAIR interleaves the 8 words at offset of blocks[lane] and blocks[lane+1].
#define LOAD_PAIR(lane, offset, evenWords, oddWords) \
	MOVQ        (8*lane)(SI), AX; \
	MOVQ        (8*lane+8)(SI), BX; \
	VMOVDQU64   offset(AX), oddWords; \
	VPUNPCKLQDQ offset(BX), oddWords, evenWords; \
	VPUNPCKHQDQ offset(BX), oddWords, oddWords

// DEINTERLEAVE moves the even 128-bit elements of a and b to a, the odd ones to b.
#define DEINTERLEAVE(a, b) \
	VMOVDQA64  a, Z25; \
	VSHUFI64X2 $0x88, b, Z25, a; \
	VSHUFI64X2 $0xdd, b, Z25, b

// LOAD_WORDS transposes the 8 words at offset of the 8 blocks into w0 to w7.
#define LOAD_WORDS(offset, w0, w1, w2, w3, w4, w5, w6, w7) \
	LOAD_PAIR(0, offset, w0, w1); \
	LOAD_PAIR(2, offset, w2, w3); \
	LOAD_PAIR(4, offset, w4, w5); \
	LOAD_PAIR(6, offset, w6, w7); \
	DEINTERLEAVE(w0, w2); \
	DEINTERLEAVE(w1, w3); \
	DEINTERLEAVE(w4, w6); \
	DEINTERLEAVE(w5, w7); \
	DEINTERLEAVE(w0, w4); \
	DEINTERLEAVE(w1, w5); \
	DEINTERLEAVE(w2, w6); \
	DEINTERLEAVE(w3, w7)

#define ABSORB_WORD(index, word) VPXORQ (64*index)(DI), word, K1, word
#define RESTORE_WORD(index, word) VMOVDQU64.Z (64*index)(DI), K1, word

#define STORE_ROW(y, a, b, c, d, e) \
	VMOVDQU64 a, (320*y+0)(DI); \
	VMOVDQU64 b, (320*y+64)(DI); \
	VMOVDQU64 c, (320*y+128)(DI); \
	VMOVDQU64 d, (320*y+192)(DI); \
	VMOVDQU64 e, (320*y+256)(DI)

// func absorbBlocks(state *[25][8]uint64, blocks *[8]*[136]byte, continueMask uint8)
TEXT ·absorbBlocks(SB), NOSPLIT, $0-17
	MOVQ    state+0(FP), DI
	MOVQ    blocks+8(FP), SI
	MOVBLZX continueMask+16(FP), AX
	KMOVW   AX, K1

	// Load the 17 words of each block. The gather adds offset 128 to each pointer.
	LOAD_WORDS(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	LOAD_WORDS(64, Z8, Z9, Z10, Z11, Z12, Z13, Z14, Z15)
	VMOVDQU64  (SI), Z25
	MOVQ       $128, AX
	KXNORW     K2, K2, K2
	VPGATHERQQ (AX)(Z25*1), K2, Z16

	// Add the previous state in the lanes of K1.
	ABSORB_WORD(0, Z0)
	ABSORB_WORD(1, Z1)
	ABSORB_WORD(2, Z2)
	ABSORB_WORD(3, Z3)
	ABSORB_WORD(4, Z4)
	ABSORB_WORD(5, Z5)
	ABSORB_WORD(6, Z6)
	ABSORB_WORD(7, Z7)
	ABSORB_WORD(8, Z8)
	ABSORB_WORD(9, Z9)
	ABSORB_WORD(10, Z10)
	ABSORB_WORD(11, Z11)
	ABSORB_WORD(12, Z12)
	ABSORB_WORD(13, Z13)
	ABSORB_WORD(14, Z14)
	ABSORB_WORD(15, Z15)
	ABSORB_WORD(16, Z16)
	RESTORE_WORD(17, Z17)
	RESTORE_WORD(18, Z18)
	RESTORE_WORD(19, Z19)
	RESTORE_WORD(20, Z20)
	RESTORE_WORD(21, Z21)
	RESTORE_WORD(22, Z22)
	RESTORE_WORD(23, Z23)
	RESTORE_WORD(24, Z24)

	LEAQ roundConstants<>(SB), AX
	MOVQ $24, CX

round:
	// Theta.
	COLUMN_PARITY(Z0, Z5, Z10, Z15, Z20, Z25)
	COLUMN_PARITY(Z1, Z6, Z11, Z16, Z21, Z26)
	COLUMN_PARITY(Z2, Z7, Z12, Z17, Z22, Z27)
	COLUMN_PARITY(Z3, Z8, Z13, Z18, Z23, Z28)
	COLUMN_PARITY(Z4, Z9, Z14, Z19, Z24, Z29)
	THETA_COLUMN(Z29, Z26, Z0, Z5, Z10, Z15, Z20)
	THETA_COLUMN(Z25, Z27, Z1, Z6, Z11, Z16, Z21)
	THETA_COLUMN(Z26, Z28, Z2, Z7, Z12, Z17, Z22)
	THETA_COLUMN(Z27, Z29, Z3, Z8, Z13, Z18, Z23)
	THETA_COLUMN(Z28, Z25, Z4, Z9, Z14, Z19, Z24)

	// Rho and pi. Pi is one cycle of 24 words, which is followed backward.
	VMOVDQA64 Z1, Z31
	VPROLQ    $44, Z6, Z1
	VPROLQ    $20, Z9, Z6
	VPROLQ    $61, Z22, Z9
	VPROLQ    $39, Z14, Z22
	VPROLQ    $18, Z20, Z14
	VPROLQ    $62, Z2, Z20
	VPROLQ    $43, Z12, Z2
	VPROLQ    $25, Z13, Z12
	VPROLQ    $8, Z19, Z13
	VPROLQ    $56, Z23, Z19
	VPROLQ    $41, Z15, Z23
	VPROLQ    $27, Z4, Z15
	VPROLQ    $14, Z24, Z4
	VPROLQ    $2, Z21, Z24
	VPROLQ    $55, Z8, Z21
	VPROLQ    $45, Z16, Z8
	VPROLQ    $36, Z5, Z16
	VPROLQ    $28, Z3, Z5
	VPROLQ    $21, Z18, Z3
	VPROLQ    $15, Z17, Z18
	VPROLQ    $10, Z11, Z17
	VPROLQ    $6, Z7, Z11
	VPROLQ    $3, Z10, Z7
	VPROLQ    $1, Z31, Z10

	// Chi and iota.
	CHI_ROW(Z0, Z1, Z2, Z3, Z4)
	CHI_ROW(Z5, Z6, Z7, Z8, Z9)
	CHI_ROW(Z10, Z11, Z12, Z13, Z14)
	CHI_ROW(Z15, Z16, Z17, Z18, Z19)
	CHI_ROW(Z20, Z21, Z22, Z23, Z24)
	VPXORQ.BCST (AX), Z0, Z0

	ADDQ $8, AX
	DECQ CX
	JNZ  round

	STORE_ROW(0, Z0, Z1, Z2, Z3, Z4)
	STORE_ROW(1, Z5, Z6, Z7, Z8, Z9)
	STORE_ROW(2, Z10, Z11, Z12, Z13, Z14)
	STORE_ROW(3, Z15, Z16, Z17, Z18, Z19)
	STORE_ROW(4, Z20, Z21, Z22, Z23, Z24)
	VZEROUPPER
	RET

DATA roundConstants<>+0(SB)/8, $0x0000000000000001
DATA roundConstants<>+8(SB)/8, $0x0000000000008082
DATA roundConstants<>+16(SB)/8, $0x800000000000808a
DATA roundConstants<>+24(SB)/8, $0x8000000080008000
DATA roundConstants<>+32(SB)/8, $0x000000000000808b
DATA roundConstants<>+40(SB)/8, $0x0000000080000001
DATA roundConstants<>+48(SB)/8, $0x8000000080008081
DATA roundConstants<>+56(SB)/8, $0x8000000000008009
DATA roundConstants<>+64(SB)/8, $0x000000000000008a
DATA roundConstants<>+72(SB)/8, $0x0000000000000088
DATA roundConstants<>+80(SB)/8, $0x0000000080008009
DATA roundConstants<>+88(SB)/8, $0x000000008000000a
DATA roundConstants<>+96(SB)/8, $0x000000008000808b
DATA roundConstants<>+104(SB)/8, $0x800000000000008b
DATA roundConstants<>+112(SB)/8, $0x8000000000008089
DATA roundConstants<>+120(SB)/8, $0x8000000000008003
DATA roundConstants<>+128(SB)/8, $0x8000000000008002
DATA roundConstants<>+136(SB)/8, $0x8000000000000080
DATA roundConstants<>+144(SB)/8, $0x000000000000800a
DATA roundConstants<>+152(SB)/8, $0x800000008000000a
DATA roundConstants<>+160(SB)/8, $0x8000000080008081
DATA roundConstants<>+168(SB)/8, $0x8000000000008080
DATA roundConstants<>+176(SB)/8, $0x0000000080000001
DATA roundConstants<>+184(SB)/8, $0x8000000080008008
GLOBL roundConstants<>(SB), RODATA|NOPTR, $192
