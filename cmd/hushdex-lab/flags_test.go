package main

import (
	"testing"

	"github.com/hushdex/hushdex/internal/platform/cli/clitest"
)

func TestARepeatedFlagAddsUpOrIsRefused(t *testing.T) { clitest.RepeatEveryFlag(t, root) }
