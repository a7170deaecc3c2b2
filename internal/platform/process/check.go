package process

import (
	"context"
	"errors"
	"net"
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
