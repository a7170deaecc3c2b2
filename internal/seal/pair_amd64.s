//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// SHA-256 is big-endian. These shuffles reverse all 16 bytes, and those of each word.
DATA reverseAll<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverseAll<>+8(SB)/8, $0x0001020304050607
GLOBL reverseAll<>(SB), RODATA|NOPTR, $16

DATA reverseWords<>+0(SB)/8, $0x0405060700010203
DATA reverseWords<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL reverseWords<>(SB), RODATA|NOPTR, $16

// The first lane is at AX, with its state in X1 and X2 and its last 16 message words in X3 to X6.
// The second is at BX, with X7 and X8, and X9 to X12. X14 is reverseAll, X15 is reverseWords, and X0 and X13 are scratch.

// START loads the state's words a to h, in the order that SHA256RNDS2 wants.
#define START(lane, abef, cdgh) \
	MOVOU      lane_start+0(lane), X0; \
	MOVOU      lane_start+16(lane), abef; \
	PSHUFB     X14, X0; \
	PSHUFB     X14, abef; \
	MOVO       abef, cdgh; \
	PUNPCKHQDQ X0, abef; \
	PUNPCKLQDQ X0, cdgh

// FINISH stores the sum of the state and the start.
#define FINISH(lane, abef, cdgh) \
	START(lane, X3, X4); \
	PADDL      X3, abef; \
	PADDL      X4, cdgh; \
	MOVO       cdgh, X0; \
	PUNPCKHQDQ abef, X0; \
	PUNPCKLQDQ abef, cdgh; \
	PSHUFB     X14, X0; \
	PSHUFB     X14, cdgh; \
	MOVOU      X0, lane_sum+0(lane); \
	MOVOU      cdgh, lane_sum+16(lane)

// ROUNDS does rounds 4i to 4i+3, whose message words are w.
#define ROUNDS(i, w, abef, cdgh) \
	MOVOU       (16*(i))(CX), X0; \
	PADDL       w, X0; \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0; \
	SHA256RNDS2 X0, cdgh, abef

// EXPAND replaces the oldest four message words, w0, with the next four.
#define EXPAND(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0; \
	MOVO       w3, X13; \
	PALIGNR    $4, w2, X13; \
	PADDL      X13, w0; \
	SHA256MSG2 w3, w0

// EARLY does four of the first 16 rounds in both lanes, and LATE four of the others.
#define EARLY(i, a, b) \
	MOVOU  (lane_block+16*(i))(AX), a; \
	MOVOU  (lane_block+16*(i))(BX), b; \
	PSHUFB X15, a; \
	PSHUFB X15, b; \
	ROUNDS(i, a, X1, X2); \
	ROUNDS(i, b, X7, X8)

#define LATE(i, a0, a1, a2, a3, b0, b1, b2, b3) \
	EXPAND(a0, a1, a2, a3); \
	EXPAND(b0, b1, b2, b3); \
	ROUNDS(i, a0, X1, X2); \
	ROUNDS(i, b0, X7, X8)

#define SIXTEEN_LATE(i) \
	LATE(i+0, X3, X4, X5, X6, X9, X10, X11, X12); \
	LATE(i+1, X4, X5, X6, X3, X10, X11, X12, X9); \
	LATE(i+2, X5, X6, X3, X4, X11, X12, X9, X10); \
	LATE(i+3, X6, X3, X4, X5, X12, X9, X10, X11)

// func compressPair(a, b *lane, constants *[64]uint32)
TEXT ·compressPair(SB), NOSPLIT, $0-24
	MOVQ  a+0(FP), AX
	MOVQ  b+8(FP), BX
	MOVQ  constants+16(FP), CX
	MOVOU reverseAll<>(SB), X14
	MOVOU reverseWords<>(SB), X15
	START(AX, X1, X2)
	START(BX, X7, X8)
	EARLY(0, X3, X9)
	EARLY(1, X4, X10)
	EARLY(2, X5, X11)
	EARLY(3, X6, X12)
	SIXTEEN_LATE(4)
	SIXTEEN_LATE(8)
	SIXTEEN_LATE(12)
	FINISH(AX, X1, X2)
	FINISH(BX, X7, X8)
	RET
