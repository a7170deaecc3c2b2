//go:build kube

package kube

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
)

func ip(commands ...string) {
	for _, command := range commands {
		must(run(append([]string{"ip"}, strings.Fields(command)...)...))
	}
}

// addPodNetwork makes a pod's network namespace. No address is used twice, and a pod's old one answers nothing.
func addPodNetwork(number int) (name, address string, remove func()) {
	name, address = fmt.Sprint("pod", number), fmt.Sprint("10.244.1.", number)
	inside := "-n " + name + " "
	ip("netns add "+name, "link add "+name+" type veth peer name eth0 netns "+name, "link set "+name+" master pods up",
		inside+"link set lo up", inside+"address add "+address+"/16 dev eth0", inside+"link set eth0 up", inside+"route add default via "+hostAddress)
	return name, address, func() { ip("link delete "+name, "netns delete "+name) }
}

// services plays DNS and kube-proxy, by the EndpointSlices that the real controller writes.
type services struct {
	api *controlPlane
	// etc is every container's /etc. Go reads its file hosts again every 5 s, which stands for a DNS cache.
	etc string

	mu sync.Mutex
	// ready has the addresses behind each Service.
	ready map[string][]string
}

func (s *services) sync() {
	type slice struct {
		Metadata  struct{ Labels map[string]string }
		Ports     []struct{ Port int }
		Endpoints []struct {
			Addresses  []string
			Hostname   string
			Conditions struct{ Ready bool }
		}
	}
	ready, hosts := map[string][]string{}, ""
	for _, slice := range list[slice](s.api, "/apis/discovery.k8s.io/v1/namespaces/"+namespace+"/endpointslices") {
		service := slice.Metadata.Labels["kubernetes.io/service-name"]
		for _, e := range slice.Endpoints {
			if !e.Conditions.Ready {
				continue
			}
			ready[service] = append(ready[service], net.JoinHostPort(e.Addresses[0], strconv.Itoa(slice.Ports[0].Port)))
			if e.Hostname != "" {
				hosts += fmt.Sprintf("%s %s.%s.%s.svc\n", e.Addresses[0], e.Hostname, service, namespace)
			}
		}
	}
	check(os.WriteFile(s.etc+"/hosts.new", []byte(hosts), 0o644))
	check(os.Rename(s.etc+"/hosts.new", s.etc+"/hosts"))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ready = ready
}

// expose returns an address of loopback that leads to a Service. Like kube-proxy, it tries one ready pod for each connection, and no other.
func (s *services) expose(t *testing.T, service string) string {
	return forward(t, "127.0.0.1:0", func() string {
		s.mu.Lock()
		defer s.mu.Unlock()
		if ready := s.ready[service]; len(ready) > 0 {
			return ready[rand.IntN(len(ready))]
		}
		return ""
	})
}

// forward passes each connection on to an address, and returns the one that it listens on.
func forward(t *testing.T, listen string, to func() string) string {
	listener := must(net.Listen("tcp", listen))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			go func() {
				defer in.Close()
				out, err := net.Dial("tcp", to())
				if err != nil {
					return
				}
				go func() {
					_, _ = io.Copy(out, in) // Either end may break off.
					out.Close()
				}()
				_, _ = io.Copy(in, out)
			}()
		}
	}()
	return listener.Addr().String()
}
