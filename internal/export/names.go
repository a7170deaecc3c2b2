package export

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/index"
)

// A file's URL is that of an exporter, or of a cache or bucket, then a slash and the file's name.
const (
	// Root is the folder that has all files.
	Root = "export1/"
	// SeriesFolder has a file for each series. The one with the highest number is in use.
	SeriesFolder = Root + "series/"

	// HeadPath takes a POST of a nonce, and returns a Head.
	HeadPath = "/" + Root + "head"
	// SlotsPath takes a POST of a SlotsRequest, and returns a Part.
	SlotsPath = "/" + Root + "slots"
	// PinPath gives the exporter's Pin as text.
	PinPath = "/pin"

	// NonceSize is that of a request for a Head.
	NonceSize = 16
)

// SeriesName names the file that describes a series.
func SeriesName(number uint64) string { return fmt.Sprintf("%s%06d", SeriesFolder, number) }

// HeadName is the name under which the reply to a nonce is signed.
func HeadName(nonce []byte) string { return fmt.Sprintf("head/%x", nonce) }

// Name is the name under which the reply is signed.
func (r SlotsRequest) Name() string {
	return fmt.Sprintf("slots/%s/%x/%d/%d/%d", r.Series, r.From.Key[:], r.From.Generation, r.Last, r.AtLeast)
}

// Folder has all the files of a series.
func (s Series) Folder() string { return Root + s.ID + "/" }

// ChangesFolder has the files of Changes, a thousand to a folder.
func (s Series) ChangesFolder() string { return s.Folder() + "changes/" }

// ChangesName names a file of Changes. They are numbered from 1.
func (s Series) ChangesName(n uint64) string {
	return fmt.Sprintf("%s%06d/%03d/%03d", s.ChangesFolder(), n/1e6, n/1e3%1e3, n%1e3)
}

// BasesFolder has a BaseFolder for each base.
func (s Series) BasesFolder() string { return s.Folder() + "bases/" }

// A BaseFolder has the files of one base.
type BaseFolder string

// BaseFolder returns that of a base. They are numbered from 1.
func (s Series) BaseFolder(n uint64) BaseFolder {
	return BaseFolder(fmt.Sprintf("%s%06d/", s.BasesFolder(), n))
}

// Plan names the Plan, which is written first.
func (f BaseFolder) Plan() string { return string(f) + "plan" }

// Manifest names the Base, which is written last.
func (f BaseFolder) Manifest() string { return string(f) + "manifest" }

// Records names a file of Records. They are numbered from 0.
func (f BaseFolder) Records(n int) string { return fmt.Sprintf("%srecords/%06d", f, n) }

// Part names a Part of the piece that begins at a slot. They are numbered from 0.
func (f BaseFolder) Part(first index.Slot, n int) string {
	return fmt.Sprintf("%sentries/%05d/%04d", f, first, n)
}

// Piece names the Piece that begins at a slot.
func (f BaseFolder) Piece(first index.Slot) string { return fmt.Sprintf("%spieces/%05d", f, first) }
