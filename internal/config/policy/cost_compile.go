package policy

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser"
)

// maxCostLength bounds the length of an expression in bytes, and so its nesting and evaluation time.
const maxCostLength = 1024

// valueType is the static type of a subexpression.
type valueType string

const (
	typeNumber    valueType = "number"
	typeCondition valueType = "condition"
)

var binaryOperators = map[string]struct {
	opcode                  opcode
	operandType, resultType valueType
}{
	"+": {opAdd, typeNumber, typeNumber}, "-": {opSubtract, typeNumber, typeNumber},
	"*": {opMultiply, typeNumber, typeNumber}, "/": {opDivide, typeNumber, typeNumber},
	"%": {opModulo, typeNumber, typeNumber},
	"^": {opPower, typeNumber, typeNumber}, "**": {opPower, typeNumber, typeNumber},
	"<": {opLess, typeNumber, typeCondition}, "<=": {opLessOrEqual, typeNumber, typeCondition},
	">": {opGreater, typeNumber, typeCondition}, ">=": {opGreaterOrEqual, typeNumber, typeCondition},
	"==": {opEqual, typeNumber, typeCondition}, "!=": {opNotEqual, typeNumber, typeCondition},
	"&&": {opAnd, typeCondition, typeCondition}, "and": {opAnd, typeCondition, typeCondition},
	"||": {opOr, typeCondition, typeCondition}, "or": {opOr, typeCondition, typeCondition},
}

// CheckCostComment refuses "//" in a new cost. Its lines are joined, so the parser would drop all that follows as a comment.
// Compile accepts it, because committed versions may have such a cost.
func CheckCostComment(expression string) error {
	if strings.Contains(expression, "//") {
		return errors.New(`"//" would hide the rest of the expression; write / to divide, or /* text */ for a comment`)
	}
	return nil
}

// compileCost parses and type-checks a cost expression.
func compileCost(expression string) (costFunction, error) {
	if len(expression) > maxCostLength {
		return costFunction{}, fmt.Errorf("expression length %d exceeds the maximum of %d bytes", len(expression), maxCostLength)
	}
	tree, err := parser.Parse(strings.ToLower(expression))
	if syntaxError, ok := errors.AsType[*file.Error](err); ok {
		err = fmt.Errorf("syntax error at column %d of %q: %s", syntaxError.Column+1, expression, syntaxError.Message)
	}
	if err != nil {
		return costFunction{}, err
	}
	root, err := compileTyped(tree.Node, typeNumber)
	return costFunction{root}, err
}

func compileTyped(syntax ast.Node, expectedType valueType) (*costNode, error) {
	node, actualType, err := compileNode(syntax)
	if err == nil && actualType != expectedType {
		err = fmt.Errorf("%q is a %s, expected a %s, as in: loss_percent > 1 ? 100 : 0", syntax, actualType, expectedType)
	}
	return node, err
}

func compileOperands(expectedType valueType, operands ...ast.Node) (nodes []*costNode, err error) {
	nodes = make([]*costNode, len(operands))
	for index, operand := range operands {
		if nodes[index], err = compileTyped(operand, expectedType); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

func compileNode(syntax ast.Node) (*costNode, valueType, error) {
	switch syntax := syntax.(type) {
	case *ast.IntegerNode:
		return &costNode{constant: float64(syntax.Value)}, typeNumber, nil
	case *ast.FloatNode:
		return &costNode{constant: syntax.Value}, typeNumber, nil
	case *ast.IdentifierNode:
		index := slices.Index(variableNames, syntax.Value)
		if index < 0 {
			return nil, "", fmt.Errorf("unknown variable %q, expected one of: %s", syntax.Value, strings.Join(variableNames, ", "))
		}
		leaf := &costNode{}
		leaf.weights[index] = 1
		return leaf, typeNumber, nil
	case *ast.UnaryNode:
		return compileUnary(syntax)
	case *ast.BinaryNode:
		return compileBinary(syntax)
	case *ast.ConditionalNode:
		return compileConditional(syntax)
	case *ast.BuiltinNode:
		return compileCall(syntax)
	}
	return nil, "",
		fmt.Errorf("unsupported syntax at column %d, expected arithmetic, comparisons, ?:, min, max or abs", syntax.Location().From+1)
}

// compileUnary compiles -x as 0 - x, +x as 0 + x and !x as 0 == x.
func compileUnary(syntax *ast.UnaryNode) (*costNode, valueType, error) {
	code, operandType := opEqual, typeCondition
	if operator, isSign := binaryOperators[syntax.Operator]; isSign {
		code, operandType = operator.opcode, typeNumber
	}
	operand, err := compileTyped(syntax.Node, operandType)
	if err != nil {
		return nil, "", err
	}
	return newBinaryNode(code, &costNode{}, operand), operandType, nil
}

func compileBinary(syntax *ast.BinaryNode) (*costNode, valueType, error) {
	operator, ok := binaryOperators[syntax.Operator]
	if !ok {
		return nil, "", fmt.Errorf("unsupported operator %q", syntax.Operator)
	}
	// The parser expands a < b < c to a < b && b < c with a shared b, so nested chains would grow exponentially.
	if left, ok := syntax.Left.(*ast.BinaryNode); ok {
		if right, ok := syntax.Right.(*ast.BinaryNode); ok && left.Right == right.Left {
			return nil, "", errors.New("chained comparison, expected the form a < b && b < c")
		}
	}
	operands, err := compileOperands(operator.operandType, syntax.Left, syntax.Right)
	if err != nil {
		return nil, "", err
	}
	if (operator.opcode == opDivide || operator.opcode == opModulo) && operands[1].isConstant() && operands[1].constant == 0 {
		return nil, "", fmt.Errorf("division by zero in %q", syntax)
	}
	return newBinaryNode(operator.opcode, operands[0], operands[1]), operator.resultType, nil
}

func compileConditional(syntax *ast.ConditionalNode) (*costNode, valueType, error) {
	condition, err := compileTyped(syntax.Cond, typeCondition)
	if err != nil {
		return nil, "", err
	}
	branches, err := compileOperands(typeNumber, syntax.Exp1, syntax.Exp2)
	if err != nil {
		return nil, "", err
	}
	return &costNode{opcode: opConditional, condition: condition, left: branches[0], right: branches[1]}, typeNumber, nil
}

func compileCall(syntax *ast.BuiltinNode) (*costNode, valueType, error) {
	code, ok := map[string]opcode{"min": opMin, "max": opMax, "abs": opAbs}[syntax.Name]
	if argumentCount := len(syntax.Arguments); !ok || argumentCount == 0 || (code == opAbs) != (argumentCount == 1) {
		return nil, "",
			fmt.Errorf("unsupported call of %s with %d arguments, expected abs(x), min(x, y, ...) or max(x, y, ...)", syntax.Name, argumentCount)
	}
	arguments, err := compileOperands(typeNumber, syntax.Arguments...)
	if err != nil {
		return nil, "", err
	}
	node := arguments[0]
	if code == opAbs {
		node = &costNode{opcode: opAbs, left: node}
	}
	for _, argument := range arguments[1:] {
		node = newBinaryNode(code, node, argument)
	}
	return node, typeNumber, nil
}
