//go:build long

package deploy_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"go.yaml.in/yaml/v2"

	"github.com/tidewater-ledger/tidewater/internal/lab/devnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/test/e2e"
)

type probe struct {
	Get struct{ Path, Port, Scheme string } `yaml:"httpGet"`
}

type podSpec struct {
	Containers []struct {
		Args  []string
		Ports []struct {
			Name   string
			Number int `yaml:"containerPort"`
		}
		Live   *probe `yaml:"livenessProbe"`
		Ready  *probe `yaml:"readinessProbe"`
		Mounts []struct {
			Name string
			Path string `yaml:"mountPath"`
		} `yaml:"volumeMounts"`
	}
}

// pod stands in for a kubelet, with a folder for each volume and an address for each port, by their names.
type pod struct {
	podSpec
	base               string
	volumes, addresses map[string]string
}

func contents(t *testing.T, path string) []byte {
	text, err := os.ReadFile(path)
	must(t, err)
	return text
}

func mounted(t *testing.T, files map[string][]byte) string {
	dir := openFolder(t, 0o755)
	mountSecret(t, dir, files)
	return dir
}

// start runs the first object of a manifest.
func (p *pod) start(t *testing.T, manifest string, variables ...string) *exec.Cmd {
	var workload struct {
		Spec struct{ Template struct{ Spec podSpec } }
	}
	var base struct {
		Generators []struct{ Literals []string } `yaml:"configMapGenerator"`
	}
	must(t, yaml.Unmarshal(contents(t, filepath.Join("kubernetes", manifest)), &workload))
	must(t, yaml.Unmarshal(contents(t, filepath.Join("kubernetes", p.base, "kustomization.yaml")), &base))
	p.podSpec, variables = workload.Spec.Template.Spec, append(variables, base.Generators[0].Literals...)
	var pairs []string
	for _, mount := range p.Containers[0].Mounts {
		if p.volumes[mount.Name] == "" {
			p.volumes[mount.Name] = openFolder(t, 0o777)
		}
		pairs = append(pairs, mount.Path+"/", p.volumes[mount.Name]+"/")
	}
	for _, port := range p.Containers[0].Ports {
		pairs = append(pairs, fmt.Sprint(":", port.Number), p.addresses[port.Name])
	}
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		pairs = append(pairs, "$("+name+")", value)
	}
	place := func(words []string) []string {
		return strings.Split(strings.NewReplacer(pairs...).Replace(strings.Join(words, "\n")), "\n")
	}
	return startAsTheImage(t, "/", place(variables), place(p.Containers[0].Args))
}

func (p *pod) awaitProbes(t *testing.T) {
	kubelet := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}}
	for _, probe := range []*probe{p.Containers[0].Live, p.Containers[0].Ready} {
		url := map[string]string{"": "http://", "HTTPS": "https://"}[probe.Get.Scheme] + p.addresses[probe.Get.Port]
		e2e.Eventually(t, url+probe.Get.Path, func() bool {
			return node.Read(t.Context(), kubelet, url, probe.Get.Path, func(io.Reader) error { return nil }) == nil
		})
	}
}

func TestThePodsFoundANetwork(t *testing.T) {
	n := startNetwork(t) // only for its keys and configurations
	n.Stop()
	network := map[string]string{"network": mounted(t, map[string][]byte{"genesis.json": contents(t, n.Dir.Genesis())})}
	ports, err := devnet.ClaimPorts(devnet.Dir(t.TempDir()), 5)
	must(t, err)
	var pods []*pod
	for i, v := range n.Genesis.Validators {
		id := ledger.ValidatorID(i)
		p := &pod{base: "validator", volumes: maps.Clone(network), addresses: map[string]string{"peers": v.Address, "status": ports[i]}}
		p.volumes["identity"] = mounted(t, map[string][]byte{"key": contents(t, n.Dir.ValidatorKey(id)), "config": contents(t, n.Dir.ValidatorConfig(id))})
		must(t, p.start(t, "founding/job.yaml").Wait())
		if i == 0 {
			if delete(p.volumes, "data"); p.start(t, "founding/job.yaml").Wait() == nil {
				t.Error("a validator that has lost its volume is created again")
			}
		}
		p.start(t, "validator/validator.yaml")
		pods = append(pods, p)
	}

	address, outside := ports[4], &n.Gateways[0]
	chain, key := issueCertificate(t, address)
	gateway := &pod{base: "gateway", volumes: network, addresses: map[string]string{"https": address}}
	gateway.volumes["tls"] = mounted(t, map[string][]byte{"tls.crt": chain, "tls.key": key})
	gateway.volumes["tokens"] = mounted(t, map[string][]byte{"grants": contents(t, n.Dir.GatewayGrants(0))})
	startGateway := func() *exec.Cmd {
		gateway.volumes["identity"] = mounted(t, map[string][]byte{"key": contents(t, n.Dir.ProcessorKey(0))})
		defer gateway.awaitProbes(t)
		return gateway.start(t, "gateway/gateway.yaml", "PROCESSOR=0")
	}
	pay := func(token string) e2e.Result {
		return e2e.Run(t, "transfer", "0:0", "0:1", "1", "--url", "https://"+address, "--token="+strings.TrimSpace(token),
			"--ca", filepath.Join(gateway.volumes["tls"], "tls.crt"), "--wait", "2m")
	}
	first := startGateway()
	for _, p := range pods {
		p.awaitProbes(t)
	}
	pay(outside.Token).Must(t)

	grants := filepath.Join(t.TempDir(), "grants")
	token := e2e.Run(t, "token", "add", "next", "--scopes", "read,pay", "--token-file", grants).Must(t).Stdout
	mountSecret(t, gateway.volumes["tokens"], map[string][]byte{"grants": contents(t, grants)})
	e2e.Eventually(t, "the renewed Secret's token", func() bool { return pay(token).Code == 0 })
	if pay(outside.Token).Code == 0 {
		t.Error("a token that has left the Secret still pays")
	}

	n.Wipe(&outside.Process)
	outside.Command = with(outside.Command, "--standby")
	n.Restart(&outside.Process)
	awaitOK(t, outside.URL+"/readyz")
	e2e.Run(t, "rotate-key", "--url", outside.URL, "--token="+outside.Token, "--wait", "2m").Must(t)
	must(t, first.Process.Kill())
	_ = first.Wait() // it was killed
	startGateway()
	pay(token).Must(t)
}
