package input

import (
	"encoding"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"
)

const (
	// maxYAMLDepth limits the nesting of lists and mappings.
	maxYAMLDepth = 256
	// maxAliasNodes is the number of nodes that aliases can add to the one node per byte of a file.
	maxAliasNodes = 2_000_000
)

// ScalarShorthand is implemented by a struct or slice that a file may also write as one scalar.
type ScalarShorthand interface {
	SetFromScalar(text string) error
}

// lineError is an error at a line of a YAML file.
type lineError struct {
	line    int
	message string
}

func (e *lineError) Error() string { return fmt.Sprintf("line %d: %s", e.line, e.message) }

func newLineError(node *yaml.Node, format string, args ...any) error {
	return &lineError{node.Line, fmt.Sprintf(format, args...)}
}

// nodeDecoder stores YAML nodes in Go values. The library's own decoder resolves a scalar by its spelling
// before it sees the target, which turns 014 into 12 and the name 1.10 into 1.1.
type nodeDecoder struct {
	remainingNodes int
	depth          int
}

func newNodeDecoder(fileSize int) *nodeDecoder {
	return &nodeDecoder{remainingNodes: fileSize + maxAliasNodes}
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool {
	return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null"
}

// enterNode charges node to the limits. The caller decrements d.depth afterwards.
func (d *nodeDecoder) enterNode(node *yaml.Node) error {
	d.depth++
	d.remainingNodes -= 1 + len(node.Content)/2
	switch {
	case d.depth > maxYAMLDepth:
		return newLineError(node, "nesting exceeds the limit of %d levels", maxYAMLDepth)
	case d.remainingNodes < 0:
		return newLineError(node, "aliases expand to more than the limit of %d values", maxAliasNodes)
	case !strings.HasPrefix(node.ShortTag(), "!!") || node.ShortTag() == "!!binary":
		return newLineError(node, "tag %q is not supported", node.Tag)
	}
	return nil
}

// decodeNode stores node in target. name is the key that errors mention. A null leaves target unchanged.
func (d *nodeDecoder) decodeNode(node *yaml.Node, target reflect.Value, name string) error {
	node = resolveAlias(node)
	defer func() { d.depth-- }()
	if err := d.enterNode(node); err != nil || isNull(node) {
		return err
	}
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.New(target.Type().Elem()))
		target = target.Elem()
	}
	_, isText := target.Addr().Interface().(encoding.TextUnmarshaler)
	switch kind := target.Kind(); {
	case node.Kind == yaml.ScalarNode:
		if err := decodeScalar(node.Value, target); err != nil {
			return newLineError(node, "%s: value %.80q: %v", name, node.Value, err)
		}
		return nil
	case node.Kind == yaml.SequenceNode && kind == reflect.Slice && !isText:
		return d.decodeSequence(node, target, name)
	case node.Kind == yaml.MappingNode && kind == reflect.Struct && !isText:
		return d.decodeStruct(node, target, name)
	case node.Kind == yaml.MappingNode && kind == reflect.Map:
		return d.decodeMap(node, target)
	case node.Kind == yaml.SequenceNode:
		return newLineError(node, "%s: found a list, expected %s", name, describeType(target))
	}
	return newLineError(node, "%s: found a mapping, expected %s", name, describeType(target))
}

func describeType(target reflect.Value) string {
	_, isText := target.Addr().Interface().(encoding.TextUnmarshaler)
	switch {
	case isText || target.Kind() == reflect.String:
		return "a single value"
	case target.Kind() == reflect.Slice:
		return "a list"
	case target.Kind() == reflect.Bool:
		return "true or false"
	case target.CanInt() || target.CanUint():
		return "an integer"
	case target.CanFloat():
		return "a number"
	}
	return "a mapping"
}

func (d *nodeDecoder) decodeSequence(node *yaml.Node, target reflect.Value, name string) error {
	target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	for index, element := range node.Content {
		if err := d.decodeNode(element, target.Index(index), name); err != nil {
			return err
		}
	}
	return nil
}

type mappingEntry struct{ key, value *yaml.Node }

// listEntries returns the entries of a mapping, then those that it inherits through the merge key <<.
func (d *nodeDecoder) listEntries(node *yaml.Node) (entries []mappingEntry, err error) {
	var bases []*yaml.Node
	lines := make(map[string]int, len(node.Content)/2) // by key
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := resolveAlias(pair[0]), resolveAlias(pair[1])
		switch {
		case key.Kind != yaml.ScalarNode:
			return nil, newLineError(key, "a key is a list or a mapping; expected a single value")
		case lines[key.Value] != 0:
			return nil, newLineError(key, "key %.80q is already defined at line %d", key.Value, lines[key.Value])
		case key.Value != "<<":
			entries = append(entries, mappingEntry{key, value})
		case value.Kind == yaml.SequenceNode:
			bases = value.Content
		default:
			bases = pair[1:]
		}
		lines[key.Value] = key.Line
	}
	for _, base := range bases {
		inherited, err := d.listInheritedEntries(resolveAlias(base))
		if err != nil {
			return nil, err
		}
		for _, entry := range inherited {
			if lines[entry.key.Value] == 0 {
				lines[entry.key.Value] = entry.key.Line
				entries = append(entries, entry)
			}
		}
	}
	return entries, nil
}

func (d *nodeDecoder) listInheritedEntries(base *yaml.Node) ([]mappingEntry, error) {
	defer func() { d.depth-- }()
	if err := d.enterNode(base); err != nil {
		return nil, err
	}
	if base.Kind != yaml.MappingNode {
		return nil, newLineError(base, "the value of the merge key << is not a mapping")
	}
	return d.listEntries(base)
}

func (d *nodeDecoder) decodeMap(node *yaml.Node, target reflect.Value) error {
	entries, err := d.listEntries(node)
	if err != nil {
		return err
	}
	target.Set(reflect.MakeMapWithSize(target.Type(), len(entries)))
	for _, entry := range entries {
		key, value := reflect.New(target.Type().Key()).Elem(), reflect.New(target.Type().Elem()).Elem()
		if err := decodeScalar(entry.key.Value, key); err != nil {
			return newLineError(entry.key, "key %.80q: %v", entry.key.Value, err)
		}
		if err := d.decodeNode(entry.value, value, fmt.Sprintf("key %.80q", entry.key.Value)); err != nil {
			return err
		}
		target.SetMapIndex(key, value)
	}
	return nil
}

// listKeys returns the key of each field of a struct type, or "" for a field that a file cannot set.
func listKeys(structType reflect.Type) []string {
	keys := make([]string, structType.NumField())
	for index := range keys {
		if key, _, _ := strings.Cut(structType.Field(index).Tag.Get("json"), ","); key != "-" {
			keys[index] = key
		}
	}
	return keys
}

func (d *nodeDecoder) decodeStruct(node *yaml.Node, target reflect.Value, name string) error {
	entries, err := d.listEntries(node)
	if err != nil {
		return err
	}
	keys := listKeys(target.Type())
	isPresent := make([]bool, len(keys))
	for _, entry := range entries {
		index := slices.Index(keys, entry.key.Value)
		if index < 0 || entry.key.Value == "" {
			keys = slices.DeleteFunc(keys, func(key string) bool { return key == "" })
			return newLineError(entry.key, "unknown field %.80q; expected one of %s", entry.key.Value, strings.Join(keys, ", "))
		}
		isPresent[index] = !isNull(entry.value)
		if err := d.decodeNode(entry.value, target.Field(index), keys[index]); err != nil {
			return err
		}
	}
	for index, key := range keys {
		if !isPresent[index] && target.Type().Field(index).Tag.Get("input") == "required" {
			return newLineError(node, "%s: the key %s is absent", name, key)
		}
	}
	return nil
}

var booleans = map[string]bool{"true": true, "yes": true, "on": true, "false": false, "no": false, "off": false}

// ParseBoolean accepts true, yes, on, false, no and off in any letter case.
func ParseBoolean(text string) (bool, error) {
	value, found := booleans[strings.ToLower(text)]
	if !found {
		return false, errors.New("expected true or false")
	}
	return value, nil
}

func decodeScalar(text string, target reflect.Value) error {
	switch pointer := target.Addr().Interface().(type) {
	case encoding.TextUnmarshaler:
		return pointer.UnmarshalText([]byte(text))
	case ScalarShorthand:
		return pointer.SetFromScalar(text)
	}
	number, numberErr := strconv.ParseFloat(text, 64)
	switch {
	case target.Kind() == reflect.String:
		target.SetString(text)
	case target.Kind() == reflect.Bool:
		value, err := ParseBoolean(text)
		target.SetBool(value)
		return err
	case target.CanFloat() && numberErr == nil && !math.IsNaN(number) && !math.IsInf(number, 0):
		target.SetFloat(number)
	case (target.CanInt() || target.CanUint()) && integerPattern.MatchString(text):
		return decodeInteger(text, target)
	default:
		return errors.New("expected " + describeType(target))
	}
	return nil
}

// integerPattern captures the sign of an integer and its digits without leading zeros, which never mean
// octal.
var integerPattern = regexp.MustCompile(`^([-+]?)(?:(0[xX][0-9a-fA-F_]{1,99}|0o[0-7_]{1,99}|0b[01_]{1,99})|0*(0|[1-9][0-9_]{0,99}))$`)

func decodeInteger(text string, target reflect.Value) error {
	value, isValid := new(big.Int).SetString(integerPattern.ReplaceAllString(text, "$1$2$3"), 0)
	switch {
	case !isValid:
		return errors.New("expected an integer")
	case target.CanInt() && value.IsInt64() && !target.OverflowInt(value.Int64()):
		target.SetInt(value.Int64())
	case target.CanUint() && value.IsUint64() && !target.OverflowUint(value.Uint64()):
		target.SetUint(value.Uint64())
	case target.CanUint():
		return fmt.Errorf("expected an integer in [0, %d]", uint64(math.MaxUint64)>>(64-target.Type().Bits()))
	default:
		return fmt.Errorf("expected a signed integer of %d bits", target.Type().Bits())
	}
	return nil
}
