package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
)

const (
	maxFileBytes = 64 << 10
	// maxTokenCount bounds the nesting depth, in which the YAML parser's memory is quadratic.
	maxTokenCount = 8000
	maxDuration   = 30 * 24 * time.Hour
)

// LineError is a mistake in a scenario file.
type LineError struct {
	// Line counts from 1.
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

// attachLine returns err as a LineError at the line of node, unless err is nil or has a line already.
func attachLine(node ast.Node, key string, err error) error {
	if _, hasLine := errors.AsType[*LineError](err); err == nil || hasLine {
		return err
	}
	return &LineError{getLine(node), fmt.Errorf("%s: %w", key, err)}
}

func getLine(node ast.Node) int { return max(1, node.GetToken().Position.Line) }

// parseDocument returns the root of the only YAML document in data.
func parseDocument(data []byte) (ast.Node, error) {
	if len(data) > maxFileBytes {
		return nil, &LineError{1, fmt.Errorf("the file exceeds %d bytes", maxFileBytes)}
	}
	tokens := lexer.Tokenize(strings.ReplaceAll(strings.TrimPrefix(string(data), "\uFEFF"), "\r\n", "\n"))
	if len(tokens) > maxTokenCount {
		return nil, &LineError{tokens[maxTokenCount].Position.Line, fmt.Errorf("the file exceeds %d YAML tokens", maxTokenCount)}
	}
	file, err := parser.Parse(tokens, 0)
	if syntaxError, ok := errors.AsType[yaml.Error](err); ok && syntaxError.GetToken() != nil {
		return nil, &LineError{max(1, syntaxError.GetToken().Position.Line), fmt.Errorf("invalid YAML: %s", syntaxError.GetMessage())}
	} else if err != nil {
		return nil, &LineError{1, fmt.Errorf("invalid YAML: %w", err)}
	}
	documents := slices.DeleteFunc(file.Docs, func(document *ast.DocumentNode) bool {
		return document.Body == nil || document.Body.Type() == ast.DirectiveType // The parser makes `%YAML 1.2` a document of its own.
	})
	switch len(documents) {
	case 0:
		return nil, &LineError{1, errors.New("the file is empty")}
	case 1:
		return documents[0].Body, nil
	}
	return nil, &LineError{getLine(documents[1].Body), errors.New("a second YAML document begins here; expected one scenario in a file")}
}

// decoder stores the value of one YAML node.
type decoder func(ast.Node) error

// fields maps each permitted key of a YAML mapping to the decoder of its value.
type fields map[string]decoder

// decodeEntries calls visit for each entry of a mapping, and gives its error the key's line. A null
// is an empty mapping.
func decodeEntries(visit func(key string, value ast.Node) error) decoder {
	return func(node ast.Node) error {
		mapping, isMapping := node.(*ast.MappingNode)
		if node.Type() == ast.NullType {
			return nil
		} else if !isMapping {
			return newTypeError(node, "a mapping of keys to values")
		}
		for _, entry := range mapping.Values {
			key := entry.Key.GetToken().Value
			if err := visit(key, entry.Value); err != nil {
				return attachLine(entry.Key, key, err)
			}
		}
		return nil
	}
}

// decodeFields decodes a mapping. validate, unless nil, runs after each key, so that its error has
// the line of the key that caused it.
func decodeFields(known fields, validate func() error) decoder {
	return decodeEntries(func(key string, value ast.Node) error {
		decode, exists := known[key]
		if !exists {
			return fmt.Errorf("unknown key; expected one of %s", strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		}
		if err := decode(value); err != nil || validate == nil {
			return err
		}
		return validate()
	})
}

// decodeSequence calls visit for each item. Any other node is a sequence of one item.
func decodeSequence(visit decoder) decoder {
	return func(node ast.Node) error {
		sequence, isSequence := node.(*ast.SequenceNode)
		if !isSequence {
			return visit(node)
		}
		for index, item := range sequence.Values {
			if err := visit(item); err != nil {
				return attachLine(item, fmt.Sprintf("item %d", index+1), err)
			}
		}
		return nil
	}
}

func newTypeError(node ast.Node, expected string) error {
	switch node.Type() {
	case ast.AnchorType, ast.AliasType, ast.TagType:
		return errors.New("YAML anchors, aliases and tags are not supported")
	case ast.NullType:
		return fmt.Errorf("the value is missing; expected %s", expected)
	}
	return fmt.Errorf("found a %s; expected %s", node.Type().YAMLName(), expected)
}

// decodeScalar stores what parse makes of a scalar's text. expected describes the valid values.
func decodeScalar[T any](target *T, expected string, parse func(text string) (value T, isValid bool)) decoder {
	return func(node ast.Node) error {
		var text string
		switch scalar := node.(type) {
		case *ast.LiteralNode:
			text = scalar.Value.Value
		case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode, *ast.InfinityNode, *ast.NanNode:
			text = node.GetToken().Value
		default:
			return newTypeError(node, expected)
		}
		value, isValid := parse(text)
		if !isValid {
			return fmt.Errorf("%.80q is invalid; expected %s", text, expected)
		}
		*target = value
		return nil
	}
}

// decodeAndStore decodes a T with the decoder that newDecoder returns, and passes it to store.
func decodeAndStore[T any](newDecoder func(*T) decoder, store func(T)) decoder {
	return func(node ast.Node) error {
		var value T
		err := newDecoder(&value)(node)
		if err == nil {
			store(value)
		}
		return err
	}
}

func decodeText[T ~string](target *T) decoder {
	return decodeScalar(target, "text", func(text string) (T, bool) {
		text = strings.TrimSpace(text)
		return T(text), text != ""
	})
}

func decodeBool(target *bool) decoder {
	return decodeScalar(target, "true or false", func(text string) (bool, bool) {
		isTrue := slices.Contains([]string{"true", "True", "TRUE"}, text)
		return isTrue, isTrue || slices.Contains([]string{"false", "False", "FALSE"}, text)
	})
}

// decodeInteger accepts an integer of at least minimum. Underscores may group its digits.
func decodeInteger[T int | uint64](target *T, minimum T) decoder {
	return decodeScalar(target, fmt.Sprintf("an integer of at least %d", minimum), func(text string) (T, bool) {
		value, err := strconv.ParseUint(strings.ReplaceAll(text, "_", ""), 10, 64)
		return T(value), err == nil && T(value) >= minimum
	})
}

func parseFiniteNumber(text string) (float64, bool) {
	value, err := strconv.ParseFloat(strings.ReplaceAll(text, "_", ""), 64)
	return value, err == nil && !math.IsInf(value, 0) && !math.IsNaN(value)
}

func decodePositiveNumber(target *float64) decoder {
	return decodeScalar(target, "a number above 0", func(text string) (float64, bool) {
		value, isValid := parseFiniteNumber(text)
		return value, isValid && value > 0
	})
}

func decodeDurationFrom(target *time.Duration, minimum time.Duration) decoder {
	return decodeScalar(target, fmt.Sprintf("a duration such as 500ms or 2m, from %s to %.0fh", minimum, maxDuration.Hours()), func(text string) (time.Duration, bool) {
		value, err := time.ParseDuration(text)
		return value, err == nil && value >= minimum && value <= maxDuration
	})
}

func decodeDuration(target *time.Duration) decoder {
	return decodeDurationFrom(target, time.Millisecond)
}

func decodeDurationOrZero(target *time.Duration) decoder { return decodeDurationFrom(target, 0) }

func decodeSize(target *int64) decoder {
	return decodeScalar(target, "a size such as 512MiB", func(text string) (int64, bool) {
		value, err := humanize.ParseBytes(text)
		return int64(value), err == nil && int64(value) > 0
	})
}
