package protocol

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/reflect/protoreflect"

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
	var roots, names []string
	for _, path := range p.ImportPaths {
		roots = append(roots, locate(path))
	}
	roots = append(roots, directory)
	for _, file := range p.ProtoFiles {
		if _, err := os.Stat(locate(file)); err != nil {
			return nil, err
		}
		roots = append(roots, filepath.Dir(locate(file)))
	}
	// A file must have the name by which others import it, or it would be compiled twice.
	for _, file := range p.ProtoFiles {
		for _, root := range roots {
			if name, err := filepath.Rel(root, locate(file)); err == nil && filepath.IsLocal(name) {
				names = append(names, filepath.ToSlash(name))
				break
			}
		}
	}
	compiler := protocompile.Compiler{
		Resolver: protocompile.WithStandardImports(&protocompile.SourceResolver{ImportPaths: roots, Accessor: openProtoFile}), MaxParallelism: 1,
	}
	files, err := compiler.Compile(context.Background(), names...)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; add the directory of that import to import_paths", err)
	}
	for i := 0; i < len(files) && err == nil; i++ {
		for j := range files[i].Services().Len() {
			service := files[i].Services().Get(j)
			for k := range service.Methods().Len() {
				if method := service.Methods().Get(k); !slices.Contains(methods, method) {
					methods = append(methods, method)
				}
			}
		}
	}
	return methods, err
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
