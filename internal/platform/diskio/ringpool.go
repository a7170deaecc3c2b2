package diskio

import "sync"

// A ringPool has the rings that a queue lends to pollers. It makes as many as are ever in use at once.
type ringPool struct {
	mu   sync.Mutex
	free []*ring
	// exhausted is set once the kernel has refused one.
	exhausted, closed bool
}

// take returns nil if there is none to be had.
func (p *ringPool) take(q *Queue) (r *ring) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n := len(p.free); n > 0 {
		r, p.free = p.free[n-1], p.free[:n-1]
	} else if !p.exhausted {
		var err error
		if r, err = newRing(q); err != nil {
			p.exhausted = true
			q.log.Warn("Linux AIO has too few contexts, so fewer cores finish disk reads; raise fs.aio-max-nr", "error", err)
		}
	}
	return r
}

// put may follow close, since a ring's last read may have failed, and have been finished by a plain thread.
func (p *ringPool) put(r *ring) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		r.close()
	} else {
		p.free = append(p.free, r)
	}
}

func (p *ringPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	var closing sync.WaitGroup
	for _, r := range p.free {
		closing.Go(r.close) // each waits for the kernel, for tens of milliseconds
	}
	closing.Wait()
	p.free, p.closed = nil, true
}
