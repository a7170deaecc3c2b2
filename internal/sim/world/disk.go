package world

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A Disk is a file system in memory that can fail.
//
// Pebble writes its files on goroutines of its own, so which files it has at a
// given moment cannot be replayed, though what they hold can. In its folders a
// disk therefore does less: it never fills or tears, a crash keeps exactly what
// was synced, and CorruptPebble spoils every table at once.
type Disk struct {
	// Full makes writes fail with ENOSPC.
	Full bool
	// ReadOnly makes them fail with EROFS.
	ReadOnly bool
	// Unreadable makes reads of the files with this extension fail with EIO, and Cramped writes to them with ENOSPC. No byte changes.
	Unreadable, Cramped string
	// NoRoom, if set, takes the place of ENOSPC.
	NoRoom syscall.Errno

	world   *World
	files   *vfs.MemFS
	mounted bool
	fuse    int      // counts down the operations until the power is cut
	pebble  sync.Map // the folders that Pebble has locked
}

func newDisk(w *World) *Disk { return &Disk{world: w, files: vfs.NewCrashableMem()} }

func (d *Disk) isPebble(name string) bool {
	for name = path.Join("/", name); name != "/"; name = path.Dir(name) {
		if _, locked := d.pebble.Load(name); locked {
			return true
		}
	}
	return false
}

type mounted struct{ vfs.FS }

// Tune keeps Pebble from merging. A merge would find a spoiled table at a moment that no seed decides.
func (mounted) Tune(options *pebble.Options) {
	options.DisableAutomaticCompactions, options.L0StopWritesThreshold = true, math.MaxInt32
}

func (d *Disk) mount() vfs.FS {
	d.mounted = true
	return mounted{errorfs.Wrap(d.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLock && path.Base(op.Path) == "LOCK" && path.Base(path.Dir(op.Path)) != "store" { // a node's store has such a lock too
			d.pebble.Store(path.Join("/", path.Dir(op.Path)), true)
		}
		if d.isPebble(op.Path) { // its goroutines do not take turns with the simulation
			return nil
		}
		if d.Unreadable != "" && path.Ext(op.Path) == d.Unreadable && (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) {
			return syscall.EIO
		}
		if d.Cramped != "" && path.Ext(op.Path) == d.Cramped && op.Kind == errorfs.OpFileWrite {
			return cmp.Or(d.NoRoom, syscall.ENOSPC)
		}
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose || !d.mounted {
			return nil
		}
		d.fuse--
		if d.fuse == 0 {
			d.crash(true)
		}
		if d.ReadOnly && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return syscall.EROFS
		}
		if d.Full && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) {
			return cmp.Or(d.NoRoom, syscall.ENOSPC)
		}
		return nil
	}))}
}

// crash swaps in what survives. The dying program keeps the old files.
func (d *Disk) crash(powerCut bool) {
	d.fuse = 0
	if !d.mounted && !powerCut {
		return
	}
	d.mounted = false
	written := whole(d.files)
	d.files = d.files.CrashClone(vfs.CrashCloneCfg{})
	survives := func() bool { return !powerCut || d.world.Chance(0.5) }
	for _, name := range list(d.files, "/") {
		if _, err := written.Stat(name); err != nil && !d.isPebble(name) && survives() {
			must(d.files.Remove(name))
		}
	}
	for _, name := range list(written, "/") {
		data, _ := written.UnsafeGetFileDataBuffer(name)
		synced, err := d.files.UnsafeGetFileDataBuffer(name)
		if d.isPebble(name) || err == nil && bytes.Equal(data, synced) || !survives() {
			continue
		}
		if !bytes.HasPrefix(data, synced) {
			must(d.files.Remove(name))
			synced = nil
		}
		tail := data[len(synced):]
		if powerCut {
			tail = d.tear(tail)
		}
		must(d.files.MkdirAll(path.Dir(name), 0o700))
		file, err := d.files.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		must(err)
		_, err = file.WriteAt(tail, int64(len(synced)))
		must(err)
	}
	if powerCut {
		d.files = whole(d.files)
	}
}

// tear cuts data short, and sometimes leaves a hole in it.
func (d *Disk) tear(data []byte) []byte {
	random := d.world.Rand
	data = data[:random.IntN(len(data)+1)]
	if d.world.Chance(0.3) {
		hole := data[random.IntN(len(data)+1):]
		clear(hole[:random.IntN(len(hole)+1)])
	}
	return data
}

// Files gives a stopped process's files to a tool.
func (d *Disk) Files() vfs.FS { return d.files }

// An Image is a copy of a disk.
type Image struct{ files *vfs.MemFS }

// Image copies what has been synced.
func (d *Disk) Image() Image { return Image{d.files.CrashClone(vfs.CrashCloneCfg{})} }

// Restore gives a stopped process the disk that an image shows. The zero Image is an empty disk.
func (d *Disk) Restore(image Image) {
	d.files = vfs.NewCrashableMem()
	if image.files != nil {
		d.files = whole(image.files)
	}
}

// Corrupt flips one bit of one of the product's own files, running or not, and reports whether there was any.
func (d *Disk) Corrupt() bool {
	names := slices.DeleteFunc(list(d.files, "/"), func(name string) bool {
		if d.isPebble(name) {
			return true
		}
		data, _ := d.files.UnsafeGetFileDataBuffer(name)
		return len(data) == 0
	})
	if len(names) == 0 {
		return false
	}
	d.Flip(Pick(d.world, names), func(size int) int { return d.world.Rand.IntN(8 * size) })
	return true
}

// CorruptPebble spoils the start of every Pebble table of a stopped process.
func (d *Disk) CorruptPebble() {
	for _, name := range list(d.files, "/") {
		if d.isPebble(name) && path.Ext(name) == ".sst" {
			d.Flip(name, func(int) int { return 0 })
		}
	}
}

// Flip inverts one bit of a file.
func (d *Disk) Flip(name string, choose func(size int) (bit int)) {
	file, err := d.files.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	must(err)
	if data, _ := d.files.UnsafeGetFileDataBuffer(name); len(data) > 0 {
		bit := choose(len(data))
		data[bit/8] ^= 1 << (bit % 8)
	}
	must(file.Sync())
	must(file.Close())
}

// whole copies everything, synced or not, as synced.
func whole(files *vfs.MemFS) *vfs.MemFS {
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// list returns the files under dir, in order. It skips any that vanish meanwhile.
func list(files *vfs.MemFS, dir string) (names []string) {
	children, _ := files.List(dir)
	slices.Sort(children)
	for _, child := range children {
		name := path.Join(dir, child)
		if info, err := files.Stat(name); err == nil && info.IsDir() {
			names = append(names, list(files, name)...)
		} else if err == nil {
			names = append(names, name)
		}
	}
	return names
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
