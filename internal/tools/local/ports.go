package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
)

const (
	// Reservations are whole blocks, below the ports that Linux gives to outgoing connections.
	blockSize  = 100
	firstBlock = 100
	endBlock   = 327
)

// Ports is a range of loopback ports that no other holder of a Ports, in any process, has.
type Ports struct {
	Base   int
	claims []io.Closer
}

// ReservePorts finds at least n free ports in a row. It claims each block by
// binding its first port for UDP, which leaves the TCP ports free to use.
func ReservePorts(n int) (*Ports, error) {
	blocks := (n + blockSize - 1) / blockSize
	for range 200 {
		p := &Ports{Base: (firstBlock + rand.N(endBlock-firstBlock-blocks)) * blockSize}
		for i := range blocks {
			claim, err := net.ListenPacket("udp", loopback(p.Base+i*blockSize))
			if err != nil {
				break
			}
			p.claims = append(p.claims, claim)
		}
		if len(p.claims) == blocks && checkFree(p.Base, blocks*blockSize) == nil {
			return p, nil
		}
		p.Release()
	}
	return nil, errors.New("found no free range of loopback ports")
}

// folderPorts holds the reservations of clusters that chose their own ports, by folder.
var folderPorts = struct {
	sync.Mutex
	held map[string]*Ports
}{held: map[string]*Ports{}}

// reserveForFolder returns the first of n ports, which stay reserved until dir is removed or this process ends.
// The folder remembers them, so they must not go to another cluster while its own is closed.
func reserveForFolder(dir string, n int) (base int, _ error) {
	folderPorts.Lock()
	defer folderPorts.Unlock()
	for folder, ports := range folderPorts.held {
		if _, err := os.Stat(folder); folder == dir || errors.Is(err, fs.ErrNotExist) {
			ports.Release()
			delete(folderPorts.held, folder)
		}
	}
	ports, err := ReservePorts(n)
	if err != nil {
		return 0, err
	}
	folderPorts.held[dir] = ports
	return ports.Base, nil
}

// Release ends the reservation.
func (p *Ports) Release() {
	for _, claim := range p.claims {
		claim.Close()
	}
}

func checkFree(base, n int) error {
	for port := base; port < base+n; port++ {
		if err := bind(port); err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d (--base-port moves a new cluster): port %d: %w", base, base+n-1, port, err)
		}
	}
	return nil
}

// bind tries a port without listening on it. A child that is being started
// holds a copy of every socket for a moment, and a listening one would keep the port taken.
func bind(port int) error {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
