package policy

import (
	"fmt"
	"math"
)

// DefaultCost is the cost expression of a policy that gives none.
const DefaultCost = "latency_ms + 2 * latency_stddev_ms + 50 * loss_percent + 200 * metered_count"

var variableNames = []string{
	"latency_ms", "latency_stddev_ms", "latency_max_ms", "jitter_ms",
	"loss_percent", "loss_stddev_percent", "relay_count", "metered_count",
}

// variables holds the values of variableNames.
type variables [8]float64

type opcode uint8

const (
	opLinear opcode = iota
	opAdd
	opSubtract
	opMultiply
	opDivide
	opModulo
	opPower
	opMin
	opMax
	opLess
	opLessOrEqual
	opGreater
	opGreaterOrEqual
	opEqual
	opNotEqual
	opAnd
	opOr
	opAbs
	opConditional
)

// costNode is a node of a compiled expression. A condition evaluates to 0 or 1, and anything undefined to NaN.
//
// Leaves are linear combinations of the variables, and the compiler folds sums
// and multiples of leaves, so a typical cost is one leaf. The tree is walked by
// a method and not by closures, which would make the caller's Metrics escape to the heap.
type costNode struct {
	opcode                 opcode
	constant               float64   // opLinear only
	weights                variables // opLinear only
	condition, left, right *costNode
}

type costFunction struct{ root *costNode }

func (f costFunction) evaluate(m *Metrics) float64 {
	return f.root.evaluate(&variables{
		m.LatencyMs, m.LatencyStddevMs, m.LatencyMaxMs, m.JitterMs,
		m.LossPercent, m.LossStddevPercent, m.RelayCount, m.MeteredCount,
	})
}

func (n *costNode) evaluate(values *variables) float64 {
	switch n.opcode {
	case opLinear:
		sum := n.constant
		for index := range n.weights {
			sum += n.weights[index] * values[index]
		}
		return sum
	case opAbs:
		return math.Abs(n.left.evaluate(values))
	case opConditional:
		condition := n.condition.evaluate(values)
		if math.IsNaN(condition) {
			return condition
		}
		if condition != 0 {
			return n.left.evaluate(values)
		}
		return n.right.evaluate(values)
	default:
		return evaluateBinary(n.opcode, n.left.evaluate(values), n.right.evaluate(values))
	}
}

// evaluateBinary returns NaN for an undefined operand, unless the other operand of && or || decides the result.
func evaluateBinary(code opcode, left, right float64) float64 {
	switch {
	case code == opAnd && (left == 0 || right == 0):
		return 0
	case code == opOr && (left == 1 || right == 1):
		return 1
	case math.IsNaN(left) || math.IsNaN(right) || code == opDivide && right == 0 || code == opPower && left == 0 && right < 0:
		return math.NaN()
	}
	return evaluateDefinedBinary(code, left, right)
}

func evaluateDefinedBinary(code opcode, left, right float64) float64 {
	switch code {
	case opAdd:
		return left + right
	case opSubtract:
		return left - right
	case opMultiply:
		return left * right
	case opDivide:
		return left / right
	case opModulo:
		return math.Mod(left, right)
	case opPower:
		return math.Pow(left, right)
	case opMin, opAnd:
		return min(left, right)
	case opMax, opOr:
		return max(left, right)
	case opLess:
		return convertBool(left < right)
	case opLessOrEqual:
		return convertBool(left <= right)
	case opGreater:
		return convertBool(left > right)
	case opGreaterOrEqual:
		return convertBool(left >= right)
	case opEqual:
		return convertBool(left == right)
	case opNotEqual:
		return convertBool(left != right)
	default:
		panic(fmt.Sprintf("opcode %d is not binary", code))
	}
}

func convertBool(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}

func (n *costNode) isConstant() bool { return n.opcode == opLinear && n.weights == variables{} }

// newBinaryNode returns the node for a binary operation, as one leaf if the result is linear.
func newBinaryNode(code opcode, left, right *costNode) *costNode {
	if code == opMultiply && left.isConstant() {
		left, right = right, left
	}
	isSum := (code == opAdd || code == opSubtract) && right.opcode == opLinear
	isScaling := (code == opMultiply || code == opDivide) && right.isConstant()
	if left.opcode != opLinear || (!isSum && !isScaling) {
		return &costNode{opcode: code, left: left, right: right}
	}
	leaf := &costNode{constant: evaluateBinary(code, left.constant, right.constant)}
	for index, operand := range right.weights {
		if isScaling {
			operand = right.constant
		}
		leaf.weights[index] = evaluateBinary(code, left.weights[index], operand)
	}
	return leaf
}
