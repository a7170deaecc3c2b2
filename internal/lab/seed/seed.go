// Package seed makes a catalog's table as large as years of ingestion would, in a minute.
//
// It starts from a table into which uploads were really loaded, and adds copies of their rows under new names. The real rows
// end up scattered among those, so a stream that changes them reads the disk as it would in a large catalog, and its
// answers can be checked. Nodes get nothing of the copies.
package seed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// Members adds about so many contexts, shared evenly among some providers, to the tables in the folders of stopped
// members. Those then share the new table's files, by hard links. It returns how many contexts the table has in all.
func Members(ctx context.Context, dirs []string, providers []peer.ID, contexts uint64) (all uint64, err error) {
	var tables []*raftlog.StoppedTable
	var newest *raftlog.StoppedTable // Every member's log goes on from there.
	defer func() {
		for _, t := range tables {
			err = errors.Join(err, t.Close())
		}
	}()
	for _, dir := range dirs {
		t, err := raftlog.OpenStopped(dir)
		if err != nil {
			return 0, err
		}
		if tables = append(tables, t); newest == nil || t.Applied > newest.Applied {
			newest = t
		}
	}
	var c *copies
	if viewErr := newest.View(func(t table.Reader) { c, err = plan(t, providers, contexts) }); viewErr != nil || err != nil {
		return 0, errors.Join(viewErr, err)
	}
	scratch, err := os.MkdirTemp(filepath.Dir(dirs[0]), "seed-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(scratch)) }()
	levels, err := writeFiles(ctx, scratch, newest, c.parts(), c.edited)
	if err != nil {
		return 0, err
	}
	for _, t := range tables {
		if err := t.Replace(func(db *pebble.DB) error { return ingest(ctx, db, levels) }); err != nil {
			return 0, fmt.Errorf("give a member the seeded table: %w", err)
		}
	}
	return c.contexts, nil
}

// ingest adds the lowest level first. Pebble puts each of the others just above what it overlaps.
func ingest(ctx context.Context, db *pebble.DB, levels [][]string) error {
	for _, files := range levels {
		var links []string // Pebble removes the names that it is given.
		for _, file := range files {
			links = append(links, file+".link")
			if err := os.Link(file, file+".link"); err != nil {
				return err
			}
		}
		if err := db.Ingest(ctx, links); err != nil {
			return err
		}
	}
	return nil
}
