// Command bubbles prints a pattern for the tests below the current folder that run under testing/synctest. .ci/run needs it
// for the race detector.
//
// It follows names, through any number of helpers, tables and packages. It knows no types, so it takes all methods
// of one name for the same. That may add a test to the pattern, but cannot leave one out.
package main

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"log"
	"os"
	"path"
	"slices"
	"strings"
)

const module = "github.com/tidewater-ledger/tidewater"

// A symbol is something that a package declares. A method has no package.
type symbol struct{ pkg, name string }

// users gives the symbols whose declarations mention another.
type users map[symbol][]symbol

func main() {
	tests, err := find(os.DirFS("."))
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("^(%s)$\n", strings.Join(tests, "|"))
}

func find(tree fs.FS) ([]string, error) {
	u := users{}
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case name == ".git" || name == "bin":
			return fs.SkipDir
		case entry.IsDir() || path.Ext(name) != ".go":
			return nil
		}
		return u.read(tree, name)
	})
	var tests []string
	for s := range u.reaching(symbol{"testing/synctest", "Test"}) {
		if strings.HasPrefix(s.name, "Test") || strings.HasPrefix(s.name, "Fuzz") {
			tests = append(tests, s.name)
		}
	}
	slices.Sort(tests)
	return slices.Compact(tests), err
}

func (u users) reaching(target symbol) map[symbol]bool {
	reached := map[symbol]bool{}
	for queue := slices.Clone(u[target]); len(queue) > 0; queue = queue[1:] {
		if s := queue[0]; !reached[s] {
			reached[s] = true
			queue = append(queue, u[s]...)
		}
	}
	return reached
}

func (u users) read(tree fs.FS, name string) error {
	text, err := fs.ReadFile(tree, name)
	if err != nil {
		return err
	}
	file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	pkg, imports := path.Join(module, path.Dir(name)), importsOf(file)
	note := func(user symbol, declaration ast.Node) {
		for _, s := range mentions(declaration, pkg, imports) {
			u[s] = append(u[s], user)
		}
	}
	ast.Inspect(file, func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.FuncDecl:
			if n.Recv == nil {
				note(symbol{pkg, n.Name.Name}, n)
			} else {
				note(symbol{"", n.Name.Name}, n)
			}
		case *ast.ValueSpec:
			for _, variable := range n.Names {
				note(symbol{pkg, variable.Name}, n)
			}
		default:
			return true
		}
		return false
	})
	return nil
}

// importsOf gives the path of each import, by the name that the file uses.
func importsOf(file *ast.File) map[string]string {
	imports := map[string]string{}
	for _, spec := range file.Imports {
		imported := strings.Trim(spec.Path.Value, `"`)
		if spec.Name == nil {
			imports[path.Base(imported)] = imported
		} else {
			imports[spec.Name.Name] = imported
		}
	}
	return imports
}

func mentions(declaration ast.Node, pkg string, imports map[string]string) (all []symbol) {
	ast.Inspect(declaration, func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.Ident:
			all = append(all, symbol{pkg, n.Name})
		case *ast.SelectorExpr:
			all = append(all, symbol{"", n.Sel.Name})
			if qualifier, ok := n.X.(*ast.Ident); ok {
				all = append(all, symbol{imports[qualifier.Name], n.Sel.Name})
			}
			all = append(all, mentions(n.X, pkg, imports)...)
			return false
		}
		return true
	})
	return all
}
