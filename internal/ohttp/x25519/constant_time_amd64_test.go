//go:build !purego

package x25519

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// constantTime matches the only instructions that the assembly may have. Secrets are in memory and in vector and mask registers.
// None of these moves anything from there to a general register or a flag, which are all that a branch or an address uses.
var constantTime = func() *regexp.Regexp {
	const address, register = `(\d+\+)?\d*\((BX|CX|DI|SI)\)`, `([XYZ]\d+|K1)`
	return regexp.MustCompile(`^(` + strings.Join([]string{
		`MOVQ \w+\+\d+\(FP\), (CX|DI|SI)`, `LEAQ 63\(SP\), BX`, `ANDQ \$-64, BX`, // the arguments and the frame
		`MOVQ \$\w+, (AX|` + address + `)`, `VMOVQ AX, X\d+`, // constants
		`ADDQ \$2, SI`, `DECQ CX`, `JNZ loop`, `VZEROUPPER`, `RET`,
		`(KMOVW|VMOVDQU(64)?|VP(ADDQ|SUBQ|ANDQ?|XORQ?|S[LR]LQ|MULUDQ|MADD52[HL]UQ|CMPEQQ|BLEND(MQ|VB)|BROADCAST[QW])) ` +
			`((\$\d+|` + register + `|` + address + `), )+(` + register + `|` + address + `)`,
	}, "|") + `)$`)
}()

func TestNoBranchOrAddressOfTheAssemblyDependsOnASecret(t *testing.T) {
	checked := 0
	for line := range strings.Lines(string(must(os.ReadFile("lanes_amd64.s")))) {
		line = strings.TrimSpace(line)
		if line == "" || line == "loop:" || strings.HasPrefix(line, "//") || strings.HasPrefix(line, "TEXT ") {
			continue
		}
		// A move under a mask would touch memory only in the lanes whose secret bit is set.
		masksMemory := strings.Contains(line, "K1, ") && strings.Contains(line, "(")
		if checked++; !constantTime.MatchString(line) || masksMemory {
			t.Errorf("%s is not known to take constant time", line)
		}
	}
	if checked == 0 {
		t.Fatal("there is no assembly")
	}
}
