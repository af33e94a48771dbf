package protocol

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/descriptorpb"

	"kilntrace/internal/base/input"
)

// MaxProtoFileSize is the size limit of one .proto file, in bytes.
const MaxProtoFileSize = 1 << 20

// loadProtoFiles fills the grpc protocols of d from their proto_files, which are relative to directory.
func loadProtoFiles(d *Description, directory string) *input.Validator {
	var v input.Validator
	methods := make([][]protoreflect.MethodDescriptor, len(d.Protocols))
	for i := range d.Protocols {
		p, path := &d.Protocols[i], fmt.Sprintf("$.protocols[%d]", i)
		v.Require(len(p.Methods)+len(p.Schemas) == 0, path, "protocol %q: methods and schemas are derived from proto_files; remove them", p.Name)
		if !strings.EqualFold(p.Codec, GRPC) || v.Err() != nil {
			continue
		}
		v.Require(len(p.ProtoFiles) > 0, path, "protocol %q has no proto_files", p.Name)
		v.Require(len(p.Messages) == 0, path+".messages", "protocol %q: codec grpc takes its messages from proto_files", p.Name)
		var err error
		methods[i], err = compileMethods(p, directory)
		v.Require(err == nil, path+".proto_files", "%v", err)
		v.Require(len(methods[i]) > 0, path+".proto_files", "the proto_files of protocol %q define no rpc", p.Name)
	}
	names := newGRPCNames(slices.Concat(methods...))
	for i := range methods {
		if len(methods[i]) > 0 {
			describeMethods(&d.Protocols[i], methods[i], names)
		}
	}
	return &v
}

// compileMethods returns the methods of the services that the ProtoFiles of p define.
func compileMethods(p *Protocol, directory string) (methods []protoreflect.MethodDescriptor, err error) {
	locate := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(directory, path)
	}
	var importRoots, fileRoots []string
	for _, path := range p.ImportPaths {
		importRoots = append(importRoots, locate(path))
	}
	for _, file := range p.ProtoFiles {
		fileRoots = append(fileRoots, filepath.Dir(locate(file)))
	}
	messages, imports := messageSet{}, map[importKey]protoreflect.FileDescriptor{}
	sources := map[protoreflect.FullName]string{} // the file of each service
	for _, file := range p.ProtoFiles {
		path := locate(file)
		roots := slices.Concat(importRoots, []string{directory, filepath.Dir(path)}, sortRoots(fileRoots, path))
		compiled, err := compileFile(file, path, &importResolver{roots, imports, map[string]protoreflect.FileDescriptor{}})
		if err != nil {
			return nil, err
		}
		services := compiled.Services()
		for i := range services.Len() {
			service := services.Get(i)
			if earlier, found := sources[service.FullName()]; found && isSameFile(locate(earlier), path) {
				continue
			} else if found {
				return nil, fmt.Errorf("%s: service %q is already defined in %s", file, service.FullName(), earlier)
			}
			sources[service.FullName()] = file
			for j := range service.Methods().Len() {
				method := service.Methods().Get(j)
				if err := cmp.Or(messages.addMessage(method.Input()), messages.addMessage(method.Output())); err != nil {
					return nil, fmt.Errorf("%s: %w", file, err)
				}
				methods = append(methods, method)
			}
		}
	}
	return methods, nil
}

// messageSet holds the latest descriptor of each message type. Several compilations can define one.
type messageSet map[protoreflect.FullName]protoreflect.MessageDescriptor

// addMessage adds message and the types of its fields. It returns an error if one has another definition in s.
func (s messageSet) addMessage(message protoreflect.MessageDescriptor) error {
	earlier := s[message.FullName()]
	if earlier == message {
		return nil
	} else if earlier != nil && !proto.Equal(describeWithoutOptions(earlier), describeWithoutOptions(message)) {
		return fmt.Errorf("message %q is already defined, with other fields, in %s", message.FullName(), earlier.ParentFile().Path())
	}
	s[message.FullName()] = message
	for i := range message.Fields().Len() {
		if nested := message.Fields().Get(i).Message(); nested != nil {
			if err := s.addMessage(nested); err != nil {
				return err
			}
		}
	}
	return nil
}

// describeWithoutOptions returns the fields of message. Custom options are not comparable between compilations.
func describeWithoutOptions(message protoreflect.MessageDescriptor) *descriptorpb.DescriptorProto {
	fields := protodesc.ToDescriptorProto(message).GetField()
	for _, field := range fields {
		field.Options = nil
	}
	return &descriptorpb.DescriptorProto{Field: fields}
}

// sortRoots returns roots with those first that contain path.
func sortRoots(roots []string, path string) []string {
	var containing, others []string
	for _, root := range roots {
		if name, err := filepath.Rel(root, path); err == nil && filepath.IsLocal(name) {
			containing = append(containing, root)
		} else {
			others = append(others, root)
		}
	}
	return append(containing, others...)
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// compileFile compiles the file at path, which errors call name. A compiler
// identifies files by name, so each listed file has its own: two may have one name, and another may import one by a second name.
func compileFile(name, path string, resolver *importResolver) (protoreflect.FileDescriptor, error) {
	source, err := openProtoFile(path)
	if err != nil {
		return nil, err
	}
	imports := protocompile.WithStandardImports(&protocompile.SourceResolver{ImportPaths: resolver.roots, Accessor: openProtoFile})
	var mutex sync.Mutex // the compiler resolves on several goroutines
	compiler := protocompile.Compiler{MaxParallelism: 1, Resolver: protocompile.ResolverFunc(func(imported string) (protocompile.SearchResult, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if imported == name {
			return protocompile.SearchResult{Source: source}, nil
		} else if compiled := resolver.findCompiled(imported); compiled != nil {
			return protocompile.SearchResult{Desc: compiled}, nil
		}
		return imports.FindFileByPath(imported)
	})}
	files, err := compiler.Compile(context.Background(), name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; add the directory of that import to import_paths", err)
	} else if err != nil {
		return nil, err
	}
	resolver.addImports(files[0])
	return files[0], nil
}

func openProtoFile(path string) (io.ReadCloser, error) {
	if info, err := os.Stat(path); err != nil {
		return nil, err
	} else if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a regular file", path)
	}
	text, err := input.ReadText(path, MaxProtoFileSize)
	return io.NopCloser(bytes.NewReader(text)), err
}
