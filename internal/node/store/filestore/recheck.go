package filestore

import (
	"errors"
	"slices"
)

func (s *fileStore) Recheck(name string) error {
	if err := s.reopen(name); err != nil {
		return err
	}
	v := s.view()
	defer v.Release()
	files := v.disk.files()
	i := slices.IndexFunc(files, func(f *file) bool { return f.number.String() == name })
	if i < 0 {
		return nil
	}
	// What earlier reads left in memory says nothing of the disk now.
	s.memory.blocks.Forget(uint32(files[i].number))
	if p, _, found := v.disk.partOf(files[i]); found {
		p.damage.forget()
	}
	for c := new(scrubber); ; {
		if _, finished, err := s.scrubFile(c, v.disk, files[i]); finished || err != nil {
			return err
		}
	}
}

// reopen opens an entry file again, if it was lost when it was last opened.
func (s *fileStore) reopen(name string) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	l := s.layout().clone()
	parts := slices.Clone(l.fileSets[entryTree].parts)
	i := slices.IndexFunc(parts, func(p part) bool { return p.lost && p.number.String() == name })
	if i < 0 {
		return nil
	}
	f, err := s.openEntries(parts[i].fileInfo, nil)
	if err != nil {
		return err
	}
	if f.lost {
		return errors.Join(f.explain(f.lostBy, parts[i].live), f.close())
	}
	parts[i].entryFile = f
	l.fileSets[entryTree] = newFileSet(parts)

	s.writing.Lock()
	defer s.writing.Unlock()
	next := s.current.snapshot
	next.rebase(l)
	s.install(next)
	return nil
}
