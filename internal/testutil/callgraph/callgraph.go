// Package callgraph finds the interface methods that a package of this module can come to call.
//
// It follows every name that a declaration uses, whatever the branch, so it finds more than any one run would call.
package callgraph

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A Call is a use of an interface's method.
type Call struct {
	// Name is the method's, and Caller the full name of the declaration that uses it.
	Name, Caller string
	// Parameters has their types, with full import paths.
	Parameters []string
}

// A Graph has the module's declarations by full name: PATH.Name, or PATH.Type.Method.
type Graph struct {
	uses  map[string][]string
	calls map[string][]Call
}

type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
	Module                  struct{ Main bool }
}

// Load reads the module's packages that a program is built from, less their generated files.
func Load(ctx context.Context, program string) (*Graph, error) {
	list := exec.CommandContext(ctx, "go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles,Module", program)
	list.Stderr = os.Stderr
	listed, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("go list: %w", err)
	}
	g, files, exports := &Graph{uses: map[string][]string{}, calls: map[string][]Call{}}, token.NewFileSet(), map[string]string{}
	config := types.Config{Importer: importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	for packages := json.NewDecoder(bytes.NewReader(listed)); packages.More(); { // Each comes after its imports.
		var p listedPackage
		if err := packages.Decode(&p); err != nil {
			return nil, err
		}
		if exports[p.ImportPath] = p.Export; !p.Module.Main {
			continue
		}
		if err := g.addPackage(&p, files, &config); err != nil {
			return nil, err
		}
	}
	return g, nil
}

func (g *Graph) addPackage(p *listedPackage, files *token.FileSet, config *types.Config) error {
	var parsed []*ast.File
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(files, filepath.Join(p.Dir, name), nil, parser.ParseComments|parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		parsed = append(parsed, file)
	}
	info := &types.Info{Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}}
	if _, err := config.Check(p.ImportPath, files, parsed, info); err != nil {
		return err
	}
	for _, file := range parsed {
		if ast.IsGenerated(file) {
			continue
		}
		ast.Inspect(file, func(node ast.Node) (descend bool) {
			switch d := node.(type) {
			case *ast.FuncDecl:
				g.addUses(info, d.Name, d)
			case *ast.TypeSpec:
				g.addUses(info, d.Name, d)
			case *ast.ValueSpec:
				for _, name := range d.Names {
					g.addUses(info, name, d)
				}
			default:
				return true
			}
			return false
		})
	}
	return nil
}

func (g *Graph) addUses(info *types.Info, name *ast.Ident, declaration ast.Node) {
	user := fullName(info.Defs[name])
	for node := range ast.Preorder(declaration) {
		identifier, _ := node.(*ast.Ident)
		used := info.Uses[identifier]
		if f, ok := used.(*types.Func); ok && f.Signature().Recv() != nil && types.IsInterface(f.Signature().Recv().Type()) {
			call := Call{Name: f.Name(), Caller: user}
			for parameter := range f.Signature().Params().Variables() {
				call.Parameters = append(call.Parameters, parameter.Type().String())
			}
			g.calls[user] = append(g.calls[user], call)
		} else if name := fullName(used); name != "" {
			g.uses[user] = append(g.uses[user], name)
		}
	}
}

// fullName is empty for what is neither a method nor declared at the top of a package.
func fullName(object types.Object) string {
	if object == nil || object.Pkg() == nil {
		return ""
	}
	if f, ok := object.(*types.Func); ok && f.Signature().Recv() != nil {
		receiver := f.Signature().Recv().Type()
		if pointer, ok := receiver.(*types.Pointer); ok {
			receiver = pointer.Elem()
		}
		if named, ok := types.Unalias(receiver).(*types.Named); ok {
			return fullName(named.Obj()) + "." + f.Name()
		}
	}
	if object.Parent() != object.Pkg().Scope() {
		return ""
	}
	return object.Pkg().Path() + "." + object.Name()
}

// InterfaceCalls returns those that can be reached from the declarations of a package. Each leads on to the methods of that name, of all types that are reached.
func (g *Graph) InterfaceCalls(importPath string) (calls []Call) {
	reached, called := map[string]bool{}, map[string]bool{"ServeHTTP": true}
	var visit func(string)
	visit = func(name string) {
		if reached[name] {
			return
		}
		reached[name], calls = true, append(calls, g.calls[name]...)
		for _, call := range g.calls[name] {
			called[call.Name] = true
		}
		for _, used := range g.uses[name] {
			visit(used)
		}
	}
	for name := range g.uses {
		if strings.HasPrefix(name, importPath+".") {
			visit(name)
		}
	}
	for before := 0; before < len(reached); {
		before = len(reached)
		for method := range g.uses {
			if dot := strings.LastIndexByte(method, '.'); dot > 0 && reached[method[:dot]] && called[method[dot+1:]] {
				visit(method)
			}
		}
	}
	return calls
}
