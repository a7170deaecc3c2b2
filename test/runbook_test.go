package test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var formatVerb = regexp.MustCompile(`%(\[\d\])?[.\d]*[a-z]`)

// messageText returns the string that a literal, or a sum of them, spells. Like the runbook, it writes … for whatever varies.
func messageText(e ast.Expr) string {
	switch e := e.(type) {
	case *ast.BasicLit:
		if e.Kind == token.STRING {
			return formatVerb.ReplaceAllString(must(strconv.Unquote(e.Value)), "…")
		}
	case *ast.BinaryExpr:
		return messageText(e.X) + messageText(e.Y)
	}
	return "…"
}

func parseGo(path string) *ast.File { return must(parser.ParseFile(token.NewFileSet(), path, nil, 0)) }

// runbookQuotes returns what the runbook quotes in the first column of its tables of messages, and the messages in its prose.
func runbookQuotes() (quotes []string) {
	messages, _, _ := strings.Cut(readFile("docs/runbook.md"), "\n## Alerts\n")
	for _, place := range regexp.MustCompile("(?m)^\\| [^|]*|^`.*?` is followed|says `.*?`( or `.*?`)?").FindAllString(messages, -1) {
		for _, quote := range regexp.MustCompile("`(.*?)`").FindAllStringSubmatch(place, -1) {
			quotes = append(quotes, quote[1])
		}
	}
	return quotes
}

// This covers the lines that status and the archive word themselves, and not the reasons that other processes pass to them.
func TestTheRunbookHasEveryProblemAndNotice(t *testing.T) {
	t.Parallel()
	quotes, found := runbookQuotes(), 0
	word := regexp.MustCompile(`\w+`)
	for _, path := range append(must(filepath.Glob("../internal/tools/status/*.go")), "../internal/catalog/archiving/status.go") {
		if name := filepath.Base(path); name == "gate.go" || strings.HasSuffix(name, "_test.go") { // gate.go words can-stop's answers
			continue
		}
		ast.Inspect(parseGo(path), func(n ast.Node) bool {
			if call, ok := n.(*ast.CallExpr); ok && callsAdd(call) {
				text := messageText(call.Args[0])
				onlyPassesOn := len(word.FindAllString(text, -1)) <= 2 // as in "catalog member …: …"
				if found++; !onlyPassesOn && !slices.ContainsFunc(quotes, func(q string) bool { return strings.Contains(text, q) }) {
					t.Errorf("docs/runbook.md has no row for %q, of %s", text, path)
				}
			}
			return true
		})
	}
	if found == 0 {
		t.Error("found no message")
	}
}

func callsAdd(call *ast.CallExpr) bool {
	callee := call.Fun
	if method, ok := callee.(*ast.SelectorExpr); ok {
		callee = method.Sel
	}
	name, ok := callee.(*ast.Ident)
	return ok && name.Name == "add"
}

func TestTheRunbookQuotesOnlyWhatTheProgramSays(t *testing.T) {
	t.Parallel()
	var said strings.Builder
	for _, folder := range []string{"tools/status", "catalog", "node/replica"} {
		check(filepath.WalkDir("../internal/"+folder, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") {
				ast.Inspect(parseGo(path), func(n ast.Node) bool {
					if e, ok := n.(ast.Expr); ok {
						said.WriteString(messageText(e) + "\n")
					}
					return true
				})
			}
			return err
		}))
	}
	for _, quote := range runbookQuotes() {
		if !strings.Contains(said.String(), quote) {
			t.Errorf("docs/runbook.md quotes %q, which no message has", quote)
		}
	}
}
