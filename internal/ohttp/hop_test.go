package ohttp

import "testing"

func TestPlainHTTPIsOnlyForLoopback(t *testing.T) {
	for url, want := range map[string]bool{
		"https://relay.example": true, "http://localhost:1": true, "http://127.8.9.10/path": true, "http://[::1]:1": true,
		"http://relay.example": false, "HTTP://relay.example": false, "http://10.0.0.1": false, "http://0.0.0.0:1": false, "http://:1": false,
		"http://127.0.0.1.example": false, "http://localhost.example": false, "http://localhost@relay.example": false,
	} {
		if err := CheckHop(url); (err == nil) != want {
			t.Errorf("%s: %v", url, err)
		}
	}
}
