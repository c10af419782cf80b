// Command generator writes the assembly of package vector. Run it with `go generate` there.
//
// It is a module of its own, so that snownet does not depend on avo. Functions named defineX emit
// a whole assembly function, whose contract is in ../kernels_amd64.go. The others emit instructions
// into the current function. Each kernel is written once, in terms of a backend, and emitted for
// AVX-512 IFMA and for AVX2. avo assigns registers but never spills them, so intermediate results
// that do not fit go to a scratch area on the stack.
package main

import (
	"fmt"

	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const (
	laneCount  = 8
	wordSize   = 8
	vectorSize = laneCount * wordSize
)

// laneOffset holds the byte offset of the lanes that a body processes. AVX2 runs each body twice, for
// one half of every vector. It is nil for a body that processes all lanes.
var laneOffset reg.Register

func main() {
	defineFieldKernels()
	definePointKernels()
	defineBucketKernel()
	defineHashKernel()
	asm.Generate()
}

// defineKernel emits an assembly function that runs the body of the selected backend. Its signature
// needs only the parameters' names and sizes, so every pointer is a *byte; go vet compares it with
// the Go declaration.
func defineKernel(name, signature string, emitBody func()) {
	asm.TEXT(name, 0, signature)
	asm.CMPB(locateGlobal("usesIFMA"), operand.U8(0))
	asm.JEQ(operand.LabelRef("avx2"))

	target, laneOffset = ifma{}, nil
	emitBody()
	asm.VZEROUPPER()
	asm.RET()

	asm.Label("avx2")
	target, laneOffset = avx2{}, asm.GP64()
	asm.XORQ(laneOffset, laneOffset)
	asm.Label("nextHalf")
	emitBody()
	asm.XORQ(operand.U8(halfVectorSize), laneOffset)
	asm.JNZ(operand.LabelRef("nextHalf"))
	asm.VZEROUPPER()
	asm.RET()
}

// locateGlobal returns the address of a variable of package vector.
func locateGlobal(name string) operand.Mem {
	return operand.NewDataAddr(operand.Symbol{Name: "·" + name}, 0)
}

func loadInteger(parameter string) reg.Register { return asm.Load(asm.Param(parameter), asm.GP64()) }

func loadPointer(parameter string) operand.Mem { return operand.Mem{Base: loadInteger(parameter)} }

// loadLanes reads a pointer to vectors, and returns the address of the first lane to process.
func loadLanes(parameter string) operand.Mem {
	pointer := loadPointer(parameter)
	if laneOffset != nil {
		asm.ADDQ(laneOffset, pointer.Base)
	}
	return pointer
}

// emitLoop repeats emitBody counter times. The counter must be positive.
func emitLoop(label string, counter reg.Register, emitBody func()) {
	label = fmt.Sprintf("%s_x%d", label, target.getLaneCount())
	asm.Label(label)
	emitBody()
	asm.DECQ(counter)
	asm.JNZ(operand.LabelRef(label))
}

// allocateScratch reserves size bytes of stack, aligned to a cache line.
func allocateScratch(size int) operand.Mem {
	base := asm.GP64()
	asm.LEAQ(asm.AllocLocal(size+vectorSize).Offset(vectorSize-1), base)
	asm.ANDQ(operand.I8(-vectorSize), base)
	return operand.Mem{Base: base}
}

// defineTable emits read-only words.
func defineTable(name string, words ...uint64) operand.Mem {
	table := asm.GLOBL(name, asm.RODATA|asm.NOPTR)
	for index, word := range words {
		asm.DATA(index*wordSize, operand.U64(word))
	}
	return table
}
