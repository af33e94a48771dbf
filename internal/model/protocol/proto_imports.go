package protocol

import (
	"os"
	"path/filepath"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// importKey is the name of an import, and the path of its file. That is empty for a standard import.
type importKey struct{ name, path string }

// importResolver lets the compilation of one listed file reuse the imports that those of earlier files have compiled.
type importResolver struct {
	roots    []string
	compiled map[importKey]protoreflect.FileDescriptor // shared by all compilations
	reusable map[string]protoreflect.FileDescriptor    // the results of findCompiled, by name
}

func (r *importResolver) makeKey(name string) importKey {
	for _, root := range r.roots {
		if _, err := os.Stat(filepath.Join(root, name)); err == nil {
			return importKey{name, filepath.Join(root, name)}
		}
	}
	return importKey{name: name}
}

// findCompiled returns the compiled import with name, if r.roots resolve it and all its imports to the same files, and otherwise nil.
func (r *importResolver) findCompiled(name string) protoreflect.FileDescriptor {
	if file, found := r.reusable[name]; found {
		return file
	}
	file := r.compiled[r.makeKey(name)]
	r.reusable[name] = nil
	for i := 0; file != nil && i < file.Imports().Len(); i++ {
		if imported := file.Imports().Get(i); r.findCompiled(imported.Path()) != imported.FileDescriptor {
			return nil
		}
	}
	r.reusable[name] = file
	return file
}

// addImports records the direct and indirect imports of file.
func (r *importResolver) addImports(file protoreflect.FileDescriptor) {
	for i := range file.Imports().Len() {
		imported := file.Imports().Get(i).FileDescriptor
		if key := r.makeKey(imported.Path()); r.compiled[key] != imported {
			r.compiled[key] = imported
			r.addImports(imported)
		}
	}
}
