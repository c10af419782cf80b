package main

import (
	asm "github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
)

// ifmaMultiplier uses the instructions that add one half of a 104-bit product to a word.
type ifmaMultiplier struct{ nineteen value }

func (b ifma) newMultiplier() multiplier { return ifmaMultiplier{b.broadcastConstant(19)} }

func (m ifmaMultiplier) addOverflow(overflow, sum value) { asm.VPMADD52LUQ(m.nineteen, overflow, sum) }

// columns holds the ten radix-2^51 columns of a product. A nil column is zero.
type columns [2 * limbCount]vector

// addProductHalf adds the low or the high 52 bits of a*b, as instruction selects, to a column.
func (c *columns) addProductHalf(instruction func(...operand.Op), column int, a, b value) {
	if c[column] == nil {
		c[column] = newZeroVector()
	}
	instruction(a, b, c[column])
}

func (c *columns) doubleColumns() {
	for _, column := range c {
		if column != nil {
			asm.VPADDQ(column, column, column)
		}
	}
}

// foldColumns reduces a product of tight elements to a loose one. Each column sums at most five low
// halves (below 2^52) and five doubled high halves (about 2^51). The largest limb is column 0 plus
// 19 times column 5, about 2^52 + 19*6.5*2^52, which is below 2^59.
func (m ifmaMultiplier) foldColumns(c columns) (loose element) {
	for i := range loose {
		loose[i] = compute(asm.VPADDQ, c[i], compute(asm.VPMULLQ, m.nineteen, c[i+limbCount]))
	}
	return loose
}

// IFMA splits a product at bit 52 and limbs have 51 bits, so a high half counts twice in the next column.
func (m ifmaMultiplier) multiplyElements(a, b element) element {
	var product columns
	for i := range a {
		for j := range b {
			product.addProductHalf(asm.VPMADD52HUQ, i+j+1, a[i], b[j])
		}
	}
	product.doubleColumns()
	for i := range a {
		for j := range b {
			product.addProductHalf(asm.VPMADD52LUQ, i+j, a[i], b[j])
		}
	}
	return m.foldColumns(product)
}

// squareElement is multiplyElements(a, a) with each product of two different limbs computed once.
// It sums the halves of weight 4, then those of weight 2, then those of weight 1.
func (m ifmaMultiplier) squareElement(a element) element {
	var square columns
	for i := range a {
		for j := range i {
			square.addProductHalf(asm.VPMADD52HUQ, i+j+1, a[i], a[j])
		}
	}
	square.doubleColumns()
	for i := range a {
		square.addProductHalf(asm.VPMADD52HUQ, 2*i+1, a[i], a[i])
		for j := range i {
			square.addProductHalf(asm.VPMADD52LUQ, i+j, a[i], a[j])
		}
	}
	square.doubleColumns()
	for i := range a {
		square.addProductHalf(asm.VPMADD52LUQ, 2*i, a[i], a[i])
	}
	return m.foldColumns(square)
}

// newZeroVector emits a VPXORQ without inputs. avo's own VPXORQ counts as reading the register,
// which would keep it live from the start of the function.
func newZeroVector() vector {
	zero := asm.ZMM()
	asm.Instruction(&ir.Instruction{Opcode: "VPXORQ", Operands: []operand.Op{zero, zero, zero}, Outputs: []operand.Op{zero}})
	return zero
}
