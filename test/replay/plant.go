package main

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// A change takes the right operand of an && or || out of its condition.
type change struct {
	file string
	line int
	// from and to are the offsets of the operator and of the operand's end.
	from, to int
}

func findChanges(files []string) (changes []change, _ error) {
	for _, name := range files {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		positions := token.NewFileSet()
		file, err := parser.ParseFile(positions, name, nil, 0)
		if err != nil {
			return nil, err
		}
		for node := range ast.Preorder(file) {
			if e, ok := node.(*ast.BinaryExpr); ok && (e.Op == token.LAND || e.Op == token.LOR) {
				at := positions.Position(e.OpPos)
				changes = append(changes, change{name, at.Line, at.Offset, positions.Position(e.End()).Offset})
			}
		}
	}
	return changes, nil
}

// plantChanges prints which of some random changes the tapes catch. One that they do not is harmless, or shows a gap in them.
func plantChanges(tapes, results string, files []string, seed uint64, count int) error {
	changes, err := findChanges(files)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "plant")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := check(tapes, results); err != nil {
		return fmt.Errorf("with no change planted: %w", err)
	}
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
	for _, c := range changes[:min(count, len(changes))] {
		dropped, program, err := c.build(scratch)
		if err != nil {
			return err
		}
		verdict := "SURVIVED"
		if out, err := exec.Command(program, "check", tapes, results).CombinedOutput(); err != nil {
			why, _, _ := strings.Cut(string(out), "\n")
			verdict = "caught (" + why + ")"
		}
		fmt.Printf("%s:%d without `%.80s`: %s\n", c.file, c.line, dropped, verdict)
	}
	return nil
}

// build compiles this command with the change, and leaves the source alone.
func (c change) build(scratch string) (dropped, program string, _ error) {
	source, err := os.ReadFile(c.file)
	if err != nil {
		return "", "", err
	}
	// The operand stays, though it is never run, so that the variables in it are still used.
	operator, operand := string(source[c.from:c.from+2]), string(source[c.from+2:c.to])
	idle := map[string]string{"&&": "&& (true || (%s))", "||": "|| (false && (%s))"}[operator]
	changed := string(source[:c.from]) + fmt.Sprintf(idle, operand) + string(source[c.to:])
	planted, overlay := filepath.Join(scratch, "planted.go"), filepath.Join(scratch, "overlay.json")
	replacements, _ := json.Marshal(map[string]any{"Replace": map[string]string{c.file: planted}})
	for name, data := range map[string][]byte{planted: []byte(changed), overlay: replacements} {
		if err := os.WriteFile(name, data, 0o600); err != nil {
			return "", "", err
		}
	}
	program = filepath.Join(scratch, "replay")
	if out, err := exec.Command("go", "build", "-overlay", overlay, "-o", program, "./test/replay").CombinedOutput(); err != nil {
		return "", "", fmt.Errorf("%w: %s", err, out)
	}
	return strings.Join(strings.Fields(operator+operand), " "), program, nil
}
