package chart

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// These types hold the parts of a v1 Pod that the test runs. JSON matches their fields without regard to case.
type (
	podObject struct {
		Metadata struct {
			Name, Namespace, UID string
			Labels               map[string]string
		}
		Spec struct {
			ServiceAccountName         string
			InitContainers, Containers []container
			Volumes                    []volume
		}
	}
	container struct {
		Name, Image string
		Args        []string
		Env         []struct {
			Name      string
			ValueFrom struct{ FieldRef struct{ FieldPath string } }
		}
		Ports []struct {
			Name          string
			ContainerPort int
		}
		VolumeMounts                                []struct{ Name, MountPath string }
		StartupProbe, LivenessProbe, ReadinessProbe *probe
	}
	probe  struct{ HTTPGet endpoint }
	volume struct {
		Name string
		volumeSource
		PersistentVolumeClaim *struct{ ClaimName string }
		Projected             struct{ Sources []volumeSource }
	}
	endpoint     struct{ Path, Port, Scheme string }
	volumeSource struct {
		Secret, ConfigMap   *objectReference
		ServiceAccountToken *struct{ Path string }
	}
	objectReference struct {
		Name, SecretName string
		Optional         bool
		Items            []struct{ Key, Path string }
	}
)

// localPortPattern matches a wildcard or loopback address in an argument or a configuration file.
var localPortPattern = regexp.MustCompile(`(["=/])(?:127\.0\.0\.1)?(:\d+)`)

// kubelet runs the containers of pods as processes. It changes their arguments and files in three ways only: a mount path
// becomes a temporary directory, a local address gets the pod's own loopback address, and a Service's name gets that of one of its pods.
type kubelet struct {
	*apiServer
	// programs maps each image to its program.
	programs map[string]string
	// subnet holds the pods' addresses, so that their fixed ports collide with no other test.
	subnet       string
	addressCount int
	pods         []*runningPod
}

type runningPod struct {
	podObject
	kubelet   *kubelet
	ip        string
	directory string
	processes map[string]*exec.Cmd
}

func newKubelet(server *apiServer, programs map[string]string) *kubelet {
	return &kubelet{apiServer: server, programs: programs, subnet: fmt.Sprintf("127.%d.%d.", 100+rand.N(100), rand.N(256))}
}

func (k *kubelet) allocateIP() string {
	k.addressCount++
	return fmt.Sprint(k.subnet, k.addressCount)
}

// startPod creates a pod from the template of a workload, as its controller would, and starts its containers.
func (k *kubelet) startPod(namespace, kind, workloadName, podName, ip string) *runningPod {
	var workload struct {
		Spec struct {
			Template             struct{ Metadata, Spec map[string]any }
			VolumeClaimTemplates []struct{ Metadata struct{ Name string } }
		}
	}
	k.getObject(&workload, namespace, kind, workloadName)
	template := workload.Spec.Template
	template.Metadata["name"] = podName
	for _, claim := range workload.Spec.VolumeClaimTemplates {
		source := map[string]any{"claimName": claim.Metadata.Name + "-" + podName}
		template.Spec["volumes"] = append(template.Spec["volumes"].([]any), map[string]any{"name": claim.Metadata.Name, "persistentVolumeClaim": source})
	}
	created := k.createObjects(namespace, map[string]any{"apiVersion": "v1", "kind": "Pod", "metadata": template.Metadata, "spec": template.Spec})
	p := &runningPod{kubelet: k, ip: ip, directory: k.t.TempDir(), processes: map[string]*exec.Cmd{}}
	require.NoError(k.t, json.Unmarshal([]byte(created), &p.podObject))
	volumePaths := map[string]string{}
	for _, v := range p.Spec.Volumes {
		volumePaths[v.Name] = p.prepareVolume(v)
	}
	for _, c := range p.listContainers() {
		p.startContainer(c, volumePaths)
	}
	k.pods = append(k.pods, p)
	return p
}

func (p *runningPod) listContainers() []container {
	return slices.Concat(p.Spec.InitContainers, p.Spec.Containers)
}

func (k *kubelet) getClaimPath(namespace, name string) string {
	return filepath.Join(k.directory, "claims", namespace, name)
}

// readFiles returns the files of a secret or a config map.
func (k *kubelet) readFiles(namespace string, source volumeSource) map[string][]byte {
	reference, files := cmp.Or(source.Secret, source.ConfigMap), map[string][]byte{}
	switch name := cmp.Or(reference.Name, reference.SecretName); {
	case source.Secret != nil:
		k.getObject(&struct{ Data *map[string][]byte }{&files}, namespace, "secret", name)
	case !reference.Optional || k.runKubectl("", "get", "--namespace", namespace, "configmap", name, "--ignore-not-found") != "":
		var configMap struct{ Data map[string]string }
		k.getObject(&configMap, namespace, "configmap", name)
		for key, text := range configMap.Data {
			files[key] = []byte(text)
		}
	}
	if len(reference.Items) == 0 {
		return files
	}
	selected := map[string][]byte{}
	for _, item := range reference.Items {
		require.Contains(k.t, files, item.Key)
		selected[item.Path] = files[item.Key]
	}
	return selected
}

func (p *runningPod) prepareVolume(v volume) (path string) {
	k, namespace := p.kubelet, p.Metadata.Namespace
	path = filepath.Join(p.directory, v.Name)
	if claim := v.PersistentVolumeClaim; claim != nil {
		k.getObject(&struct{}{}, namespace, "persistentvolumeclaim", claim.ClaimName)
		path = k.getClaimPath(namespace, claim.ClaimName)
	}
	require.NoError(k.t, os.MkdirAll(path, 0o700))
	for _, source := range append(v.Projected.Sources, v.volumeSource) {
		if token := source.ServiceAccountToken; token != nil {
			writeFile(k.t, filepath.Join(path, token.Path), []byte(k.runKubectl("", "create", "token", "--namespace", namespace, p.Spec.ServiceAccountName)))
		}
		if source.Secret != nil || source.ConfigMap != nil {
			for name, content := range k.readFiles(namespace, source) {
				writeFile(k.t, filepath.Join(path, name), content)
			}
		}
	}
	return path
}

func (p *runningPod) startContainer(c container, volumePaths map[string]string) {
	k := p.kubelet
	fields := map[string]string{"metadata.name": p.Metadata.Name, "metadata.uid": p.Metadata.UID, "status.podIP": p.ip}
	host, port, _ := net.SplitHostPort(k.address)
	environment := []string{"KUBERNETES_SERVICE_HOST=" + host, "KUBERNETES_SERVICE_PORT=" + port, "HOME=" + p.directory}
	var replacements []string
	for _, variable := range c.Env {
		value := fields[variable.ValueFrom.FieldRef.FieldPath]
		environment, replacements = append(environment, variable.Name+"="+value), append(replacements, "$("+variable.Name+")", value)
	}
	for _, mount := range c.VolumeMounts {
		replacements = append(replacements, mount.MountPath, volumePaths[mount.Name])
	}
	replacer := strings.NewReplacer(append(replacements, p.resolveServices(c)...)...)
	localizeText := func(text string) string {
		return replacer.Replace(localPortPattern.ReplaceAllString(text, "${1}"+p.ip+"${2}"))
	}

	configurationPaths, err := filepath.Glob(filepath.Join(p.directory, "*", "*.toml"))
	require.NoError(k.t, err)
	for _, path := range configurationPaths {
		content, err := os.ReadFile(path)
		require.NoError(k.t, err)
		writeFile(k.t, path, []byte(localizeText(string(content))))
	}
	command := exec.CommandContext(k.t.Context(), k.programs[c.Image])
	for _, argument := range c.Args {
		command.Args = append(command.Args, localizeText(argument))
	}
	logFile, err := os.Create(filepath.Join(p.directory, c.Name+".log"))
	require.NoError(k.t, err)
	defer logFile.Close()
	command.Env, command.Dir, command.Stdout, command.Stderr = environment, p.directory, logFile, logFile
	require.NoError(k.t, command.Start())
	p.processes[c.Name] = command
	k.t.Cleanup(func() {
		_ = command.Wait() // The end of the test's context has killed it.
		if output, _ := os.ReadFile(logFile.Name()); k.t.Failed() {
			k.t.Logf("the output of %s/%s ends with:\n%s", p.Metadata.Namespace, p.Metadata.Name, output[max(0, len(output)-2048):])
		}
	})
}

// resolveServices returns pairs of the address of a Service that c names, and that of its first pod.
func (p *runningPod) resolveServices(c container) (replacements []string) {
	for _, match := range regexp.MustCompile(`=([a-z][a-z-]+):(\d+)\b`).FindAllStringSubmatch(strings.Join(c.Args, " "), -1) {
		var service struct {
			Spec struct {
				Selector map[string]string
				Ports    []struct{ Port, TargetPort json.Number }
			}
		}
		p.kubelet.getObject(&service, p.Metadata.Namespace, "service", match[1])
		for _, other := range p.kubelet.pods {
			for _, port := range service.Spec.Ports {
				if other.Metadata.Namespace == p.Metadata.Namespace && other.hasLabels(service.Spec.Selector) && port.Port.String() == match[2] {
					replacements = append(replacements, match[0], "="+net.JoinHostPort(other.ip, port.TargetPort.String()))
				}
			}
		}
	}
	return replacements
}

func (p *runningPod) hasLabels(selector map[string]string) bool {
	labels := maps.Clone(p.Metadata.Labels)
	maps.Copy(labels, selector)
	return maps.Equal(labels, p.Metadata.Labels)
}

// findPort returns the number of a named port, or 0.
func (p *runningPod) findPort(name string) int {
	for _, c := range p.listContainers() {
		for _, port := range c.Ports {
			if port.Name == name {
				return port.ContainerPort
			}
		}
	}
	return 0
}

func (p *runningPod) fetchText(scheme string, port int, path string, tlsConfig *tls.Config) (string, error) {
	client := http.Client{Timeout: testnode.Timeout, Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
	response, err := client.Get(fmt.Sprintf("%s://%s:%d%s", strings.ToLower(cmp.Or(scheme, "http")), p.ip, port, path))
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", path, response.Status, body)
	}
	return string(body), err
}

// checkProbes sends each probe without a certificate, and verifies none, as a kubelet does.
func (p *runningPod) checkProbes() error {
	for _, c := range p.listContainers() {
		for _, probe := range []*probe{c.StartupProbe, c.LivenessProbe, c.ReadinessProbe} {
			if probe == nil {
				continue
			}
			target := probe.HTTPGet
			if _, err := p.fetchText(target.Scheme, p.findPort(target.Port), target.Path, &tls.Config{InsecureSkipVerify: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *runningPod) killContainer(name string) {
	require.NoError(p.kubelet.t, p.processes[name].Process.Kill())
	require.Error(p.kubelet.t, p.processes[name].Wait())
}

// reportStatus sets the pod's phase, and the state of each container from its process.
func (p *runningPod) reportStatus(phase string, conditions ...map[string]string) {
	listStatuses := func(containers []container) (statuses []map[string]any) {
		for _, c := range containers {
			state := map[string]any{"running": struct{}{}}
			if p.processes[c.Name].ProcessState != nil {
				state = map[string]any{"terminated": map[string]int{"exitCode": 137}}
			}
			statuses = append(statuses, map[string]any{"name": c.Name, "state": state})
		}
		return statuses
	}
	patch, err := json.Marshal(map[string]any{"status": map[string]any{
		"phase": phase, "conditions": conditions, "initContainerStatuses": listStatuses(p.Spec.InitContainers), "containerStatuses": listStatuses(p.Spec.Containers),
	}})
	require.NoError(p.kubelet.t, err)
	p.kubelet.runKubectl("", "patch", "--namespace", p.Metadata.Namespace, "pod", p.Metadata.Name, "--subresource=status", "--type=merge", "--patch", string(patch))
}

func (p *runningPod) deleteObject() {
	p.kubelet.runKubectl("", "delete", "--namespace", p.Metadata.Namespace, "pod", p.Metadata.Name, "--force")
}
