package profile

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// The limits of what a profile can add to the protocol description.
const (
	MaxAddedTypes  = 4096
	MaxAddedFields = 64 // per type
)

// loader accumulates the files of one profile.
type loader struct {
	description *protocol.Description
	deployment  *deployment.Deployment
	types       []wire.Type           // of description
	described   map[string]*wire.Type // types, by name
	added       map[string]*wire.Type // the types that only the profile has
	endpoints   map[Endpoint]*Endpoint
	count       int // of messages
	files       [][]*Message
	spans       []*span
	warnings    warningSet
}

// Load reads the profile files at paths; a directory stands for the files in it. The content of each file
// determines its format. The description and the deployment resolve value names, span names and services.
func Load(paths []string, description *protocol.Description, site *deployment.Deployment) (*Profile, error) {
	l := loader{
		description: description, deployment: site, types: description.Types(),
		described: map[string]*wire.Type{}, added: map[string]*wire.Type{}, endpoints: map[Endpoint]*Endpoint{},
	}
	for index := range l.types {
		l.described[l.types[index].Name] = &l.types[index]
	}
	for _, path := range expandDirectories(paths) {
		if err := l.readFile(path); err != nil {
			return nil, err
		}
	}
	converted, err := l.convertSpans()
	if err != nil {
		return nil, err
	}
	if l.count == 0 {
		return nil, input.Errorf("%s: the profile holds no messages", strings.Join(paths, ", "))
	}
	result := &Profile{Types: slices.Clone(l.types), Warnings: l.warnings.listWarnings()}
	for _, name := range slices.Sorted(maps.Keys(l.added)) {
		result.Types = append(result.Types, *l.added[name])
	}
	files := append(l.files, converted.messages)
	orphans, err := linkParents(files)
	if err != nil {
		return nil, err
	}
	if len(orphans) > 0 {
		result.Warnings = append(result.Warnings,
			fmt.Sprintf("%d messages name a parent that the profile lacks and count as roots, such as %v",
				len(orphans), orphans[0].Location))
	}
	correctTimes(converted.exchanges)
	if err := result.listTraces(slices.Concat(files...)); err != nil {
		return nil, err
	}
	return result, nil
}

func expandDirectories(paths []string) (files []string) {
	for _, path := range paths {
		entries, err := os.ReadDir(path)
		if err != nil { // a file, or else readFile reports the error
			files = append(files, path)
		}
		for _, entry := range entries {
			if !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
				files = append(files, filepath.Join(path, entry.Name()))
			}
		}
	}
	slices.Sort(files)
	return slices.Compact(files)
}

// resolveType returns the type of a message, and adds it if it is new.
func (l *loader) resolveType(message *Message) (*wire.Type, error) {
	messageType := cmp.Or(l.described[message.Type], l.added[message.Type])
	if messageType == nil && !model.IsReplyOutcome(message.Type) {
		return nil, fmt.Errorf("type name %q is reserved for an outcome of calls", message.Type)
	}
	if messageType == nil {
		if len(l.added) == MaxAddedTypes {
			return nil, fmt.Errorf("type %q exceeds the limit of %d types that the protocol lacks", message.Type, MaxAddedTypes)
		}
		messageType = &wire.Type{Name: message.Type, Kind: message.Kind}
		l.added[message.Type] = messageType
	}
	if messageType.Kind != message.Kind {
		return nil, fmt.Errorf("type %q has another kind in the protocol or earlier in the profile", message.Type)
	}
	return messageType, nil
}

// registerMessage checks a message against its type, parses its fields and shares its strings. A field
// that the protocol does not describe is not on the wire, and is dropped.
func (l *loader) registerMessage(message *Message, fields map[string]string) error {
	l.count++
	if l.count > MaxMessages {
		return fmt.Errorf("the profile exceeds the limit of %d messages", MaxMessages)
	}
	messageType, err := l.resolveType(message)
	if err != nil {
		return err
	}
	if l.added[message.Type] != nil {
		if err := extendType(messageType, message.Failure, fields); err != nil {
			return err
		}
	}
	message.Type, message.Failure = messageType.Name, message.Failure || messageType.Failure
	message.From, message.To = l.internEndpoint(message.From), l.internEndpoint(message.To)
	for _, field := range messageType.Fields {
		if text, found := fields[field.Name]; found {
			value, err := field.ParseValue(text)
			if err != nil {
				return err
			}
			message.Fields = append(message.Fields, Field{field.Name, value.Number})
			message.Failure = message.Failure || slices.Contains(field.FailureValues, value.Number)
		}
	}
	return nil
}

// extendType adds what one message shows to a type that only the profile has. Fields are sorted by name.
func extendType(messageType *wire.Type, failure bool, fields map[string]string) error {
	messageType.Failure = messageType.Failure || failure
	for name, text := range fields {
		index, found := slices.BinarySearchFunc(messageType.Fields, name, func(f wire.Field, name string) int {
			return cmp.Compare(f.Name, name)
		})
		if !found && len(messageType.Fields) == MaxAddedFields {
			return fmt.Errorf("type %q exceeds the limit of %d fields", messageType.Name, MaxAddedFields)
		} else if !found {
			messageType.Fields = slices.Insert(messageType.Fields, index, wire.Field{Name: name})
		}
		field := &messageType.Fields[index]
		if _, isInteger := wire.ParseInteger(text); !isInteger {
			field.Text = true
		} else if strings.HasPrefix(text, "-") {
			field.Signed = true
		}
	}
	return nil
}

func (l *loader) internEndpoint(endpoint *Endpoint) *Endpoint {
	if existing := l.endpoints[*endpoint]; existing != nil {
		return existing
	}
	l.endpoints[*endpoint] = endpoint
	return endpoint
}
