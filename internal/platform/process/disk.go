package process

import (
	"math"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// measureDisk exports how full the file system that holds dir is.
func measureDisk(reg prometheus.Registerer, dir string) {
	gauge := func(name, help string, blocks func(*syscall.Statfs_t) uint64) {
		promauto.With(reg).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			var stat syscall.Statfs_t
			if syscall.Statfs(dir, &stat) != nil {
				return math.NaN()
			}
			return float64(blocks(&stat)) * float64(stat.Bsize)
		})
	}
	gauge("hushdex_disk_free_bytes", "Space left on the file system that holds --dir.", func(s *syscall.Statfs_t) uint64 { return s.Bavail })
	gauge("hushdex_disk_size_bytes", "Size of the file system that holds --dir.", func(s *syscall.Statfs_t) uint64 { return s.Blocks })
}
