package kubezone

import (
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

func TestAZoneIsNeverGuessed(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply, known := map[string]string{
			"labelled": `{"metadata": {"labels": {"` + Label + `": "b"}}}`, "bare": `{"metadata": {}}`, "garbled": "<html>",
		}[strings.TrimPrefix(r.URL.Path, "/api/v1/nodes/")]
		if !known || r.Header.Get("Authorization") != "Bearer made-up" {
			w.WriteHeader(http.StatusForbidden)
			reply = `{"message": "may not"}`
		}
		fmt.Fprint(w, reply)
	}))
	defer server.Close()
	account := t.TempDir()
	host, port, err := net.SplitHostPort(server.Listener.Addr().String())
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	if err := errors.Join(err, os.WriteFile(account+"/token", []byte("made-up\n"), 0o600), os.WriteFile(account+"/ca.crt", authority, 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Setenv("KUBERNETES_SERVICE_HOST", host)
	t.Setenv("KUBERNETES_SERVICE_PORT", port)

	if zone, err := Of(t.Context(), "labelled", account); zone != "b" || err != nil {
		t.Errorf("got %q, %v", zone, err)
	}
	for machine, want := range map[string]string{"bare": "has no label", "garbled": "invalid character", "other": "may not"} {
		if zone, err := Of(t.Context(), machine, account); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %q, %v", machine, zone, err)
		}
	}
}
