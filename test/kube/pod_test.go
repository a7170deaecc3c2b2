//go:build kube

package kube

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// This file turns a pod, as the API server has it, into folders and sandboxes. It knows only the fields that the chart uses.

type seconds int

func (s seconds) duration() time.Duration { return time.Duration(s) * time.Second }

type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
		Labels                       map[string]string
	}
	Spec struct {
		NodeName, RestartPolicy, ServiceAccountName string
		TerminationGracePeriodSeconds               seconds
		SecurityContext                             struct{ RunAsUser, RunAsGroup, FSGroup int }
		InitContainers, Containers                  []container
		Volumes                                     []volume
	}
}

type container struct {
	Name          string
	Command, Args []string
	Env           []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef        struct{ FieldPath string }
			ConfigMapKeyRef struct{ Name, Key string }
		}
	}
	EnvFrom []struct{ SecretRef struct{ Name string } }
	Ports   []struct {
		Name          string
		ContainerPort int
	}
	VolumeMounts []struct {
		Name, MountPath, SubPath string
		ReadOnly                 bool
	}
	SecurityContext                             struct{ ReadOnlyRootFilesystem bool }
	StartupProbe, LivenessProbe, ReadinessProbe *probe
	Lifecycle                                   struct {
		PreStop struct {
			Sleep struct{ Seconds seconds }
		}
	}
}

type probe struct {
	HTTPGet                                            struct{ Path, Port, Scheme string }
	InitialDelaySeconds, PeriodSeconds, TimeoutSeconds seconds
	FailureThreshold                                   int
}

type volume struct {
	Name                  string
	PersistentVolumeClaim struct{ ClaimName string }
	Secret                struct {
		SecretName  string
		DefaultMode os.FileMode
	}
	Projected struct {
		Sources []struct {
			ServiceAccountToken *struct{ Path string }
			ConfigMap           struct{ Name string }
		}
	}
}

func (p *pod) role() string { return p.Metadata.Labels["app.kubernetes.io/component"] }

func (c *controlPlane) secret(name string) map[string][]byte {
	var secret struct{ Data map[string][]byte }
	check(c.call("GET", inNamespace("secrets", name), nil, &secret))
	return secret.Data
}

func (c *controlPlane) configMap(name string) map[string]string {
	var config struct{ Data map[string]string }
	check(c.call("GET", inNamespace("configmaps", name), nil, &config))
	return config.Data
}

// makeVolumes returns the folder of each of a pod's volumes. Only those of claims outlast it.
func (k *kubelet) makeVolumes(p *pod) map[string]string {
	folders, group := map[string]string{}, p.Spec.SecurityContext.FSGroup
	for _, v := range p.Spec.Volumes {
		claim := v.PersistentVolumeClaim.ClaimName
		dir := filepath.Join(k.dir, cmp.Or(claim, p.Metadata.UID+"-"+v.Name))
		folders[v.Name] = dir
		check(os.MkdirAll(dir, 0o700))
		check(os.Chown(dir, 0, group))
		check(os.Chmod(dir, 0o775|os.ModeSetgid))
		write := func(name string, data []byte, mode os.FileMode) {
			check(os.WriteFile(filepath.Join(dir, name), data, mode))
		}
		if claim != "" {
			check(os.MkdirAll(dir+"/lost+found", 0o700))
		}
		if v.Secret.SecretName != "" {
			for name, data := range k.api.secret(v.Secret.SecretName) {
				write(name, data, v.Secret.DefaultMode)
			}
		}
		for _, source := range v.Projected.Sources {
			if token := source.ServiceAccountToken; token != nil {
				var reply struct{ Status struct{ Token string } }
				check(k.api.call("POST", inNamespace("serviceaccounts", p.Spec.ServiceAccountName, "token"), object{}, &reply))
				write(token.Path, []byte(reply.Status.Token), 0o640)
				continue
			}
			for name, text := range k.api.configMap(source.ConfigMap.Name) {
				write(name, []byte(text), 0o644)
			}
		}
	}
	return folders
}

func (k *kubelet) sandboxOf(p *pod, c container, folders map[string]string) sandbox {
	s := sandbox{
		Root: filepath.Join(k.dir, p.Metadata.UID+"-"+c.Name+"-root"), ReadOnly: c.SecurityContext.ReadOnlyRootFilesystem,
		UID: p.Spec.SecurityContext.RunAsUser, GID: p.Spec.SecurityContext.RunAsGroup,
		Mounts: []mount{{k.binary, "/hushdex", true}, {k.services.etc, "/etc", true}, {"/proc", "/proc", false}, {os.DevNull, os.DevNull, false}},
	}
	for _, m := range c.VolumeMounts {
		s.Mounts = append(s.Mounts, mount{filepath.Join(folders[m.Name], m.SubPath), m.MountPath, m.ReadOnly})
	}
	variables := map[string]string{"KUBERNETES_SERVICE_HOST": hostAddress, "KUBERNETES_SERVICE_PORT": apiPort}
	for _, from := range c.EnvFrom {
		for name, value := range k.api.secret(from.SecretRef.Name) {
			variables[name] = string(value)
		}
	}
	for _, e := range c.Env {
		variables[e.Name] = cmp.Or(e.Value, map[string]string{"metadata.name": p.Metadata.Name, "spec.nodeName": p.Spec.NodeName}[e.ValueFrom.FieldRef.FieldPath])
		if ref := e.ValueFrom.ConfigMapKeyRef; ref.Name != "" {
			variables[e.Name] = k.api.configMap(ref.Name)[ref.Key]
		}
	}
	for name, value := range variables {
		s.Env = append(s.Env, name+"="+value)
	}
	for _, arg := range slices.Concat(c.Command, c.Args) {
		s.Argv = append(s.Argv, reference.ReplaceAllStringFunc(arg, func(name string) string { return cmp.Or(variables[name[2:len(name)-1]], name) }))
	}
	return s
}

var reference = regexp.MustCompile(`\$\(\w+\)`)

// passes asks a container as the kubelet does: on a new connection, and without checking a certificate.
func (c container) passes(p *probe, address string) bool {
	url := ""
	for _, port := range c.Ports {
		if port.Name == p.HTTPGet.Port {
			url = fmt.Sprintf("%s://%s:%d%s", strings.ToLower(p.HTTPGet.Scheme), address, port.ContainerPort, p.HTTPGet.Path)
		}
	}
	client := http.Client{Timeout: p.TimeoutSeconds.duration(), Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	response, err := client.Get(url)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}
