package catalog

import (
	"strconv"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/settings"
)

// This file gives the settings that a member follows: the log's, or else those of its flags.

func (c *Catalog) logBudget() int64 { return c.settings.Bytes(settings.LogBudget, c.cfg.LogBudget) }

func (c *Catalog) replaceAfter() time.Duration {
	return c.settings.Duration(settings.ReplaceAfter, c.cfg.ReplaceAfter)
}

func (c *Catalog) archiveHistory() time.Duration {
	return c.settings.Duration(settings.ArchiveHistory, c.cfg.Archive.History)
}

// followedSettings is what the member tells operators.
func (c *Catalog) followedSettings() settings.Values {
	return settings.Values{
		settings.ReplaceAfter:   c.replaceAfter().String(),
		settings.LogBudget:      strconv.FormatInt(c.logBudget()>>20, 10),
		settings.ArchiveHistory: c.archiveHistory().String(),
	}
}
