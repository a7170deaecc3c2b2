package front

import (
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheKernelTakesLessThanAFrameForAReaderThatDoesNotRead(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	reader, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	socket, err := listener.Accept()
	if err := errors.Join(err, reader.(*net.TCPConn).SetReadBuffer(4096)); err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	taken := 0
	newConnection(socket).socket.Control(func(fd int) {
		for err == nil {
			var n int
			n, err = unix.Write(fd, make([]byte, 4096))
			taken += max(n, 0)
		}
	})
	if !errors.Is(err, unix.EAGAIN) || taken > fullFrame {
		t.Errorf("it took %d bytes, and then said %v", taken, err)
	}
}
