package schema

import (
	"regexp"
	"regexp/syntax"
)

// countedPattern is a jsonschema.Regexp that adds the cost of each match to its validator.
type countedPattern struct {
	*regexp.Regexp
	validator   *validator
	programSize int
	// program and visitSteps are set by the first call of addStateCost. visitSteps has the last step that reached each instruction.
	program    *syntax.Prog
	visitSteps []uint64
	step       uint64
}

func (p *countedPattern) MatchString(text string) bool {
	addMatchCost(p, text)
	return p.Regexp.MatchString(text)
}

func addMatchCost[Text string | []byte](p *countedPattern, text Text) {
	if p.validator.countsPatternStates {
		p.addStateCost(string(text))
	} else {
		p.validator.addCost(len(text) * p.programSize / bytesPerCost)
	}
}

// addStateCost counts the pairs of an instruction and an offset that a match can reach, which each engine of package
// regexp visits at most once. In "^[a-z]{1,253}$" that is a few instructions for each byte, and not all 500.
func (p *countedPattern) addStateCost(text string) {
	if p.program == nil {
		tree, _ := syntax.Parse(p.String(), syntax.Perl) // regexp.Compile has accepted it.
		p.program, _ = syntax.Compile(tree.Simplify())
		p.visitSteps = make([]uint64, len(p.program.Inst))
	}
	var pending, next []uint32
	stateCount := 0
	for offset, character := range text {
		p.step++
		for pending = append(pending, uint32(p.program.Start)); len(pending) > 0; {
			index := pending[len(pending)-1]
			pending = pending[:len(pending)-1]
			if p.visitSteps[index] == p.step {
				continue
			}
			p.visitSteps[index] = p.step
			stateCount++
			switch instruction := &p.program.Inst[index]; instruction.Op {
			case syntax.InstMatch, syntax.InstFail:
			case syntax.InstAlt, syntax.InstAltMatch:
				pending = append(pending, instruction.Out, instruction.Arg)
			case syntax.InstEmptyWidth, syntax.InstCapture, syntax.InstNop:
				if offset == 0 || instruction.Op != syntax.InstEmptyWidth || syntax.EmptyOp(instruction.Arg)&syntax.EmptyBeginText == 0 {
					pending = append(pending, instruction.Out)
				}
			default:
				if instruction.MatchRune(character) {
					next = append(next, instruction.Out)
				}
			}
		}
		pending, next = next, pending
		p.validator.addCost(stateCount / statesPerCost)
		stateCount %= statesPerCost
	}
}
