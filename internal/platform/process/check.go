package process

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
)

// ErrChecked is what a server ends with under OnlyChecking, if it has found nothing wrong.
var ErrChecked = errors.New("the settings are valid")

type onlyChecking struct{}

// OnlyChecking returns a context under which Start, Listen and Lock return ErrChecked, and take nothing.
func OnlyChecking(ctx context.Context) context.Context {
	return context.WithValue(ctx, onlyChecking{}, true)
}

// EndCheck returns ErrChecked under OnlyChecking, and otherwise nil.
func EndCheck(ctx context.Context) error {
	if ctx.Value(onlyChecking{}) != nil {
		return ErrChecked
	}
	return nil
}

// EndCheckAt is EndCheck for a server that would next make or open its folder. A check fails if dir cannot be one.
func EndCheckAt(ctx context.Context, dir string) error {
	checked := EndCheck(ctx)
	if checked == nil {
		return nil
	}
	if _, err := os.ReadDir(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--dir: %w", err)
	}
	return checked
}

// CheckAddress returns an error if addr could not be listened on anywhere. It asks no name server.
func CheckAddress(addr string) error {
	_, port, err := net.SplitHostPort(addr)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	return err
}

// IsEveryAddress reports whether a listener on addr would take all of the machine's addresses.
func IsEveryAddress(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "" || net.ParseIP(host).IsUnspecified()
}
