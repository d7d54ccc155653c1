// Package parity is a sliding-window erasure code over GF(2^8).
//
// The sender numbers its symbols, and now and then sends a Repair: a linear
// combination of the latest ones. Windows overlap, so a loss that one repair
// cannot restore is restored together with the next. A block code needs several
// repairs after every write for the same result. See journal/erasure-code.md.
package parity

import (
	"maps"
	"slices"

	"github.com/klauspost/reedsolomon"
)

const (
	// WindowLength is the most symbols that one repair covers.
	WindowLength = 64
	// maxEquationCount bounds a decoder's memory and time. Longer bursts are left to retransmission.
	maxEquationCount = 32
)

var field reedsolomon.LowLevel

// Repair is a linear combination of the symbols numbered [First, First+Count), each padded with zeros to the longest.
type Repair struct {
	First uint64
	Count uint8
	// Row selects the coefficients. Repairs that overlap must differ in Row modulo 128.
	Row  uint8
	Data []byte
}

// getCoefficient returns an element of a Cauchy matrix, every square submatrix of which is invertible.
func (r *Repair) getCoefficient(sequence uint64) byte {
	return reedsolomon.Inv((r.Row | 0x80) ^ byte(sequence&0x7f))
}

// AddSymbol adds the term of a symbol to Data. Adding it again removes it.
func (r *Repair) AddSymbol(sequence uint64, symbol []byte) {
	r.Data = addScaled(r.Data, r.getCoefficient(sequence), symbol)
}

// addScaled returns sum + factor * term. It modifies sum.
func addScaled(sum []byte, factor byte, term []byte) []byte {
	if len(term) > len(sum) {
		sum = append(sum, make([]byte, len(term)-len(sum))...)
	}
	field.GalMulSliceXor(factor, term, sum)
	return sum
}

// Symbol is a restored symbol. Data may have trailing zeros that the original lacked.
type Symbol struct {
	Sequence uint64
	Data     []byte
}

// Decoder restores missing symbols by incremental Gaussian elimination. The zero value is ready to use.
type Decoder struct {
	// equations is in reduced row echelon form: each pivot has the coefficient 1, and occurs in no other equation.
	equations []*equation
}

// equation states that the missing symbols, each multiplied by its coefficient, add up to data.
type equation struct {
	coefficients map[uint64]byte // Without zeros.
	pivot        uint64
	data         []byte
}

func (e *equation) addEquation(factor byte, other *equation) {
	if factor == 0 {
		return
	}
	for sequence, coefficient := range other.coefficients {
		if sum := addScaled([]byte{e.coefficients[sequence]}, factor, []byte{coefficient})[0]; sum != 0 {
			e.coefficients[sequence] = sum
		} else {
			delete(e.coefficients, sequence)
		}
	}
	e.data = addScaled(e.data, factor, other.data)
}

// AddRepair returns the symbols that repair restores. getSymbol returns nil for a missing symbol.
func (d *Decoder) AddRepair(repair Repair, getSymbol func(sequence uint64) []byte) []Symbol {
	end := repair.First + uint64(repair.Count)
	coefficients := map[uint64]byte{}
	for sequence := repair.First; sequence < end; sequence++ {
		if getSymbol(sequence) == nil {
			coefficients[sequence] = repair.getCoefficient(sequence)
		}
	}
	if len(coefficients) == 0 {
		return nil
	}
	repair.Data = slices.Clone(repair.Data)
	for sequence := repair.First; sequence < end; sequence++ {
		repair.AddSymbol(sequence, getSymbol(sequence))
	}
	return d.insertEquation(&equation{coefficients: coefficients, data: repair.Data})
}

// AddSymbol reports the arrival of a symbol that was missing, and returns the symbols that this restores. They may include it.
func (d *Decoder) AddSymbol(sequence uint64, symbol []byte) []Symbol {
	if !slices.ContainsFunc(d.equations, func(e *equation) bool { return e.coefficients[sequence] != 0 }) {
		return nil
	}
	return d.insertEquation(&equation{coefficients: map[uint64]byte{sequence: 1}, data: slices.Clone(symbol)})
}

func (d *Decoder) insertEquation(added *equation) (restored []Symbol) {
	for _, e := range d.equations {
		added.addEquation(added.coefficients[e.pivot], e)
	}
	if len(added.coefficients) == 0 {
		return nil
	}
	normalized := &equation{coefficients: map[uint64]byte{}, pivot: slices.Min(slices.Collect(maps.Keys(added.coefficients)))}
	normalized.addEquation(reedsolomon.Inv(added.coefficients[normalized.pivot]), added)
	for _, e := range d.equations {
		e.addEquation(e.coefficients[normalized.pivot], normalized)
	}
	d.equations = slices.DeleteFunc(append(d.equations, normalized), func(e *equation) bool {
		isSolved := len(e.coefficients) == 1
		if isSolved {
			restored = append(restored, Symbol{e.pivot, e.data})
		}
		return isSolved
	})
	if len(d.equations) > maxEquationCount {
		d.equations = slices.Delete(d.equations, 0, 1)
	}
	return restored
}
