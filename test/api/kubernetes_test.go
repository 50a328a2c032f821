package api_test

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/dorellpay/onelog/internal/testkit/devtest"
)

type probe struct {
	HTTPGet struct {
		Path string
		Port int
	} `yaml:"httpGet"`
}

type container struct {
	Args           []string
	LivenessProbe  probe `yaml:"livenessProbe"`
	ReadinessProbe probe `yaml:"readinessProbe"`
}

func loadContainer(t *testing.T) container {
	file, err := os.Open("../../deploy/kubernetes.yaml")
	require.NoError(t, err)
	defer file.Close()
	for decoder := yaml.NewDecoder(file); ; {
		var object struct {
			Kind string
			Spec struct {
				Template struct {
					Spec struct{ Containers []container }
				}
			}
		}
		require.NoError(t, decoder.Decode(&object))
		if object.Kind == "StatefulSet" {
			return object.Spec.Template.Spec.Containers[0]
		}
	}
}

func TestKubernetesManifest_RunsANodeWhoseProbesNeedNoCertificate(t *testing.T) {
	var c commandLine
	pod, s, directory := loadContainer(t), newServerProcess(t), t.TempDir()
	c.requireStatus(t, 0, "cert", "ca", "--dir", directory)
	c.requireStatus(t, 0, "cert", "node", "node", "--dir", directory, "--host", "*.onelog.onelog.svc", "--host", "127.0.0.1")
	caPath, certificatePath, keyPath := filepath.Join(directory, "ca.crt"), filepath.Join(directory, "node.crt"), filepath.Join(directory, "node.key")
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	require.NoError(t, err)
	require.NoError(t, certificate.Leaf.VerifyHostname("onelog-0.onelog.onelog.svc"))

	probes := &serverProcess{httpAddress: devtest.ReserveAddresses(t)[0]}
	require.Equal(t, pod.LivenessProbe.HTTPGet.Port, pod.ReadinessProbe.HTTPGet.Port)
	replacer := strings.NewReplacer("$(ZONE)", "zone-a", "$(POD_NAME).onelog.onelog.svc", "127.0.0.1", "/var/lib/onelog", s.dataDirectory,
		"/etc/onelog", directory, "0.0.0.0:7401", s.clientAddress, "0.0.0.0:7402", s.httpAddress, "0.0.0.0:7403", s.peerAddress,
		fmt.Sprint("0.0.0.0:", pod.LivenessProbe.HTTPGet.Port), probes.httpAddress)
	arguments := strings.Split(replacer.Replace(strings.Join(pod.Args, "\n")), "\n")
	require.NotContains(t, strings.Join(arguments, " "), "0.0.0.0", "the test listens only on loopback")
	s.startProcess(t, c, append(arguments, "--cpus", "2", "--memory-budget", "300MiB", "--log-segment-size", "1MiB"))

	kubelet := probes.newHTTPClient(nil)
	kubelet.RequireStatus(t, 200, "GET", pod.LivenessProbe.HTTPGet.Path, "")
	requireTransientStatus(t, kubelet, 503, "GET", pod.ReadinessProbe.HTTPGet.Path, "")
	c.requireStatus(t, 0, "init", "--shards", "2", "--replicas", "1", s.clientAddress, "--tls-ca", caPath, "--tls-cert", certificatePath, "--tls-key", keyPath)
	kubelet.RequireStatus(t, 200, "GET", pod.ReadinessProbe.HTTPGet.Path, "")
	for _, path := range []string{"/", "/metrics", "/debug/pprof/", "/v1/kv/key"} {
		kubelet.RequireStatus(t, 404, "GET", path, "")
	}
	s.stopProcess(t)
}
