package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestNoConnectionGoesRoundTheReadersProxy(t *testing.T) {
	for _, variable := range []string{"ALL_PROXY", "all_proxy", "HTTP_PROXY", "HTTPS_PROXY"} {
		for _, to := range []string{"http://index.invalid", "https://index.invalid", "relay"} {
			t.Run(variable+" "+to, func(t *testing.T) {
				t.Setenv(variable, "socks5h://proxy.invalid:9050")
				dialed := make(chan string, 1000)
				o := Options{Timeout: 50 * time.Millisecond, Transport: &http.Transport{DialContext: func(_ context.Context, _, addr string) (net.Conn, error) {
					dialed <- addr
					return nil, errors.New("no network")
				}}}
				if to == "relay" {
					o.Relay = "https://relay.invalid"
				}
				c, err := New([]string{to}, o)
				if err != nil {
					t.Fatal(err)
				}
				_, _ = c.Find(t.Context(), hash(1))
				c.Close()
				for more := true; more; more = len(dialed) > 0 {
					if addr := <-dialed; addr != "proxy.invalid:9050" {
						t.Fatalf("it dialed %s", addr)
					}
				}
			})
		}
	}
}

func TestAProxyThatCannotBeUsedIsAnError(t *testing.T) {
	for _, value := range []string{"socks4://user:secret@host:1", "socks5://", "http://secret@[", "secret word"} {
		t.Setenv("ALL_PROXY", value)
		if _, err := New([]string{"https://index.invalid"}, Options{}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("with %q, New gives %v", value, err)
		}
	}
}

func TestTwoSpellingsOfAProxysVariableMustAgree(t *testing.T) {
	for _, test := range []struct {
		name, upper, lower string
		agree              bool
	}{
		{"HTTPS_PROXY", "http://office.invalid", "socks5h://own.invalid", false},
		{"NO_PROXY", "index.invalid", "localhost", false},
		{"NO_PROXY", "index.invalid", "", false},
		{"NO_PROXY", "localhost", "localhost", true},
		{"NO_PROXY", "a.invalid,b.invalid", "B.invalid, a.invalid,", true},
		{"NO_PROXY", "a.invalid", "localhost,127.0.0.1,::1,a.invalid", true},
		{"NO_PROXY", "a.invalid,b.invalid", "a.invalid", false},
		{"HTTPS_PROXY", "http://own.invalid:3128/", "OWN.invalid:3128", true},
		{"HTTPS_PROXY", "socks5://own.invalid", "socks5h://own.invalid", true},
		{"HTTPS_PROXY", "http://own.invalid:3128", "http://own.invalid:3129", false},
		{"HTTPS_PROXY", "http://a:b@own.invalid", "http://a:c@own.invalid", false},
		{"HTTPS_PROXY", "", "socks5h://own.invalid", true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Setenv("ALL_PROXY", "socks5h://proxy.invalid")
			t.Setenv(test.name, test.upper)
			t.Setenv(strings.ToLower(test.name), test.lower)
			c, err := New([]string{"https://index.invalid"}, Options{})
			if (err == nil) != test.agree {
				t.Errorf("%+v: %v", test, err)
			}
			if err == nil {
				c.Close()
			}
		})
	}
}
