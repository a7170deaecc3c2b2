package ledger_test

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A built is a package of the ledger, or one that those import.
type built struct {
	export, dir string
	files       []string
}

func listPackages(t *testing.T) map[string]built {
	out, err := exec.Command("go", "list", "-export", "-deps", "-f", "{{.ImportPath}}\t{{.Export}}\t{{.Dir}}{{range .GoFiles}}\t{{.}}{{end}}", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	all := map[string]built{}
	for line := range strings.Lines(string(out)) {
		words := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		all[words[0]] = built{words[1], words[2], words[3:]}
	}
	return all
}

// writtenFields returns the fields that some files assign to, or to whose elements they do.
func writtenFields(files []*ast.File, info *types.Info) (fields []*types.Var) {
	var note func(ast.Expr)
	note = func(e ast.Expr) {
		switch e := ast.Unparen(e).(type) {
		case *ast.IndexExpr:
			note(e.X)
		case *ast.SelectorExpr:
			if s := info.Selections[e]; s != nil && !inReply(e, info) {
				fields = append(fields, s.Obj().(*types.Var))
			}
		}
	}
	for _, file := range files {
		for n := range ast.Preorder(file) {
			switch n := n.(type) {
			case *ast.AssignStmt:
				for _, left := range n.Lhs {
					note(left)
				}
			case *ast.IncDecStmt:
				note(n.X)
			}
		}
	}
	return fields
}

// inReply reports whether a field is part of a wire.Publisher, which has copies of rows.
func inReply(e *ast.SelectorExpr, info *types.Info) bool {
	outer, nested := e.X.(*ast.SelectorExpr)
	s := info.Selections[e]
	return s != nil && strings.HasSuffix(s.Recv().String(), "wire.Publisher") || nested && inReply(outer, info)
}

// nameFields names the fields of a row, and those of the structs in it.
func nameFields(row types.Type, names map[*types.Var]string) {
	switch t := row.Underlying().(type) {
	case *types.Slice:
		nameFields(t.Elem(), names)
	case *types.Struct:
		for f := range t.Fields() {
			if strings.Contains(f.Pkg().Path(), "/ledger/") {
				names[f] = path.Base(row.String()) + "." + f.Name()
				nameFields(f.Type(), names)
			}
		}
	}
}

// The compiler keeps the packages from importing each other both ways. This keeps them from sharing a field.
func TestEachFieldOfASharedRowHasOneWriter(t *testing.T) {
	const ledger = "github.com/hushdex/hushdex/internal/catalog/ledger"
	// The first two declare the rows, and the others serve what earlier releases have stored.
	exempt := []string{"rows", "wire", "inherited", "rules6", "legacy"}
	all, set := listPackages(t), token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(set, "gc", func(name string) (io.ReadCloser, error) { return os.Open(all[name].export) })}
	t.Run("and each space has one name", func(t *testing.T) {
		p, err := config.Importer.Import(ledger + "/rows")
		if err != nil {
			t.Fatal(err)
		}
		spaces := map[string]string{}
		for _, name := range p.Scope().Names() {
			if c, ok := p.Scope().Lookup(name).(*types.Const); ok && strings.HasSuffix(name, "Space") {
				if other, taken := spaces[c.Val().String()]; taken {
					t.Errorf("%s is also %s", name, other)
				}
				spaces[c.Val().String()] = name
			}
		}
	})
	names := map[*types.Var]string{}
	for name, rows := range map[string][]string{
		"rows": {"Globals", "Provider", "Context", "Rebuild"}, "wire": {"Chain", "OpenList", "Policy", "Contact"}, "history": {"Row", "Mark"},
	} {
		p, err := config.Importer.Import(ledger + "/" + name)
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range rows {
			nameFields(p.Scope().Lookup(row).Type(), names)
		}
	}
	writers := map[string]string{}
	for f, field := range names {
		if home := path.Base(f.Pkg().Path()); !slices.Contains(exempt, home) { // A row that a rule package declares is its own.
			writers[field] = home
		}
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		writer := path.Base(name)
		if !strings.HasPrefix(name, ledger) || slices.Contains(exempt, writer) {
			continue
		}
		var files []*ast.File
		for _, file := range all[name].files {
			parsed, err := parser.ParseFile(set, filepath.Join(all[name].dir, file), nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, parsed)
		}
		info := &types.Info{Selections: map[*ast.SelectorExpr]*types.Selection{}}
		if _, err := config.Check(name, set, files, info); err != nil {
			t.Fatal(err)
		}
		for _, f := range writtenFields(files, info) {
			if field := names[f]; field != "" {
				if other := writers[field]; other != "" && other != writer {
					t.Errorf("packages %s and %s both write %s", other, writer, field)
				}
				writers[field] = writer
			}
		}
	}
	if got := writers["wire.Reading.Cursor"]; got != "history" {
		t.Errorf("a chain's cursor is written by %q, so this test no longer sees the writes", got)
	}
}
