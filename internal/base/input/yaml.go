package input

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
)

// MaxYAMLSize is the size limit of a YAML file, in bytes.
const MaxYAMLSize = 16 << 20

// ReadYAML decodes the one document of the file at path into target, by the json tags of its fields.
// The target's type, not the spelling, decides what a scalar means: 010 is the integer 10 or the
// string "010". An unknown or repeated key is an error, and so is the absence of a key whose field has the
// tag `input:"required"`. Each error names its line. ReadYAML returns the file's text, for Locate.
func ReadYAML(path string, target any) ([]byte, error) {
	text, err := ReadText(path, MaxYAMLSize)
	if err != nil {
		return nil, err
	}
	root, err := parseDocument(text)
	if err == nil && root != nil {
		err = newNodeDecoder(len(text)).decodeNode(root, reflect.ValueOf(target).Elem(), "the document")
	}
	if located, found := errors.AsType[*lineError](err); found {
		return nil, Errorf("%s:%d: %s", path, located.line, located.message)
	}
	if err != nil {
		return nil, Errorf("%s: %w", path, err)
	}
	return text, nil
}

// versionDirective matches a %YAML line. The parser refuses version 1.2, and the versions differ only in the
// resolution of scalars, which nodeDecoder replaces.
var versionDirective = regexp.MustCompile(`(?m)^%YAML 1\.[12]\b`)

// parseDocument returns the root of the only document that is not empty, or nil if there is none.
func parseDocument(text []byte) (root *yaml.Node, err error) {
	text = versionDirective.ReplaceAll(text, nil)
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		err := decoder.Decode(&document)
		if err == io.EOF {
			return root, nil
		}
		if syntax, found := errors.AsType[*yaml.LoadError](err); found && syntax.Mark.Line > 0 {
			return nil, convertSyntaxError(syntax)
		}
		if offset := bytes.IndexFunc(text, isInvalidCharacter); err != nil && offset >= 0 { // such an error has no line
			return nil, &lineError{1 + bytes.Count(text[:offset], []byte("\n")), err.Error()}
		}
		if err != nil {
			return nil, err
		}
		if len(document.Content) == 0 || isNull(document.Content[0]) {
			continue
		}
		if root != nil {
			return nil, newLineError(&document, "a second YAML document starts here; remove the separator --- and merge the two")
		}
		root = document.Content[0]
	}
}

func isInvalidCharacter(r rune) bool {
	return r == utf8.RuneError || unicode.IsControl(r) && !unicode.IsSpace(r)
}

func convertSyntaxError(syntax *yaml.LoadError) error {
	message := "invalid YAML: " + syntax.Message
	if syntax.ContextMsg != "" && syntax.ContextMark.Line > 0 {
		message += " (" + syntax.ContextMsg + " at line " + strconv.Itoa(syntax.ContextMark.Line) + ")"
	}
	return &lineError{syntax.Mark.Line, message}
}

// Locate returns the line of the node at yamlPath, such as "$.hosts[2].name". For an absent node it
// returns the line of the nearest ancestor, or 1.
func Locate(text []byte, yamlPath string) int {
	node, _ := parseDocument(text)
	line := 1
	for element := range strings.FieldsFuncSeq(yamlPath, func(r rune) bool { return strings.ContainsRune("$.[]", r) }) {
		if node != nil {
			node = findChild(resolveAlias(node), element)
		}
		if node != nil {
			line = node.Line
		}
	}
	return line
}

// findChild returns the element of a sequence at the index name, or the value of a mapping's key, or nil.
func findChild(node *yaml.Node, name string) *yaml.Node {
	if index, err := strconv.Atoi(name); err == nil && node.Kind == yaml.SequenceNode && index >= 0 && index < len(node.Content) {
		return node.Content[index]
	}
	for index := 0; node.Kind == yaml.MappingNode && index < len(node.Content); index += 2 {
		if node.Content[index].Value == name {
			return node.Content[index+1]
		}
	}
	return nil
}
