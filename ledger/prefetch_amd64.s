//go:build !purego

#include "textflag.h"

TEXT ·prefetch(SB), NOSPLIT, $0-24
	MOVQ values_base+0(FP), SI
	MOVQ values_len+8(FP), CX
	JMP  test

next:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $8, SI

test:
	DECQ CX
	JGE  next
	RET

TEXT ·prefetchWords(SB), NOSPLIT, $0-24
	JMP ·prefetch(SB)
