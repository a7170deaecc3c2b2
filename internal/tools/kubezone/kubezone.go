// Package kubezone asks Kubernetes which zone a machine is in. It tells a pod its machine's name, but not that machine's labels.
package kubezone

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Label is the one that gives a machine's zone.
const Label = "topology.kubernetes.io/zone"

const (
	timeout = 20 * time.Second
	// maxReply is above the 1.5 MiB that Kubernetes stores of one object.
	maxReply = 4 << 20
)

// Of returns a machine's zone, by the API server that a pod's environment names. account is the folder of a service account's files.
func Of(ctx context.Context, machine, account string) (string, error) {
	host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
	if host == "" || port == "" {
		return "", errors.New("this is no Kubernetes pod: KUBERNETES_SERVICE_HOST or KUBERNETES_SERVICE_PORT is not set")
	}
	token, tokenErr := os.ReadFile(filepath.Join(account, "token"))
	authority, authorityErr := os.ReadFile(filepath.Join(account, "ca.crt"))
	if err := errors.Join(tokenErr, authorityErr); err != nil {
		return "", err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority) // If it holds none, the handshake says so.

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+net.JoinHostPort(host, port)+"/api/v1/nodes/"+url.PathEscape(machine), nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	client := http.Client{Timeout: timeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}
	response, err := client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	var reply struct {
		// Message is set in a refusal.
		Message  string
		Metadata struct{ Labels map[string]string }
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxReply)).Decode(&reply)
	switch zone := reply.Metadata.Labels[Label]; {
	case response.StatusCode != http.StatusOK:
		return "", fmt.Errorf("the API server answers %s about machine %q: %.300q", response.Status, machine, reply.Message)
	case err != nil:
		return "", fmt.Errorf("the API server's answer about machine %q: %w", machine, err)
	case zone == "":
		return "", fmt.Errorf("machine %q has no label %s", machine, Label)
	default:
		return zone, nil
	}
}
