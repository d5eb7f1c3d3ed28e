#include "textflag.h"

// func loadLine(address unsafe.Pointer)
TEXT ·loadLine(SB), NOSPLIT, $0-8
	MOVQ address+0(FP), AX
	PREFETCHT0 (AX)
	RET

// func loadLines(address unsafe.Pointer, byteCount uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET
