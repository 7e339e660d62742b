// Package kubernetes_test holds the manifests to the schemas of Kubernetes.
package kubernetes_test

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
	networking "k8s.io/api/networking/v1"
	policy "k8s.io/api/policy/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"sigs.k8s.io/kustomize/api/krusty"
	"sigs.k8s.io/kustomize/kyaml/filesys"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func decode(text []byte) (runtime.Object, error) {
	scheme, groups := runtime.NewScheme(), runtime.NewSchemeBuilder(apps.AddToScheme, batch.AddToScheme, core.AddToScheme, networking.AddToScheme, policy.AddToScheme)
	if err := groups.AddToScheme(scheme); err != nil {
		return nil, err
	}
	return runtime.Decode(serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer(), text)
}

// build returns the objects of a user's folder, in which each file that the overlay names has some text.
func build(t *testing.T, overlay string) (objects []runtime.Object) {
	root := t.TempDir()
	own := filepath.Join(root, "own")
	must(t, errors.Join(os.CopyFS(root, os.DirFS(".")), os.Mkdir(own, 0o700), os.WriteFile(filepath.Join(own, "kustomization.yaml"), []byte(overlay), 0o600)))
	for _, file := range regexp.MustCompile(`=([\w-]+\.\w+)`).FindAllStringSubmatch(overlay, -1) {
		must(t, os.WriteFile(filepath.Join(own, file[1]), []byte("text"), 0o600))
	}
	built, err := krusty.MakeKustomizer(krusty.MakeDefaultOptions()).Run(filesys.MakeFsOnDisk(), own)
	must(t, err)
	for _, resource := range built.Resources() {
		object, err := decode([]byte(resource.MustYaml()))
		must(t, err)
		objects = append(objects, object)
	}
	return objects
}

func all[T any](objects []runtime.Object) (found []T) {
	for _, object := range objects {
		if one, ok := object.(T); ok {
			found = append(found, one)
		}
	}
	return found
}

func need[T meta.Object](t *testing.T, objects []runtime.Object, name string) {
	t.Helper()
	if !slices.ContainsFunc(all[T](objects), func(object T) bool { return object.GetName() == name }) {
		t.Errorf("there is no %T %s", *new(T), name)
	}
}

// running checks what the pods refer to, and returns the arguments of those that would run.
func running(t *testing.T, objects []runtime.Object) (commands []string) {
	set := all[*apps.StatefulSet](objects)[0]
	need[*core.Service](t, objects, set.Spec.ServiceName)
	pods := slices.Repeat([]core.PodSpec{set.Spec.Template.Spec}, int(*set.Spec.Replicas))
	for _, job := range all[*batch.Job](objects) {
		pods = append(pods, job.Spec.Template.Spec)
	}
	for _, pod := range pods {
		container := pod.Containers[0]
		commands = append(commands, container.Image+" "+strings.Join(container.Args, " ")+";")
		need[*core.ConfigMap](t, objects, container.EnvFrom[0].ConfigMapRef.Name)
		for _, volume := range pod.Volumes {
			if volume.Secret != nil {
				need[*core.Secret](t, objects, volume.Secret.SecretName)
			} else if volume.PersistentVolumeClaim != nil {
				need[*core.PersistentVolumeClaim](t, objects, volume.PersistentVolumeClaim.ClaimName)
			}
		}
	}
	if service := all[*core.Service](objects)[0]; !labels.Equals(service.Spec.Selector, set.Spec.Template.Labels) {
		t.Errorf("the Service selects %v, and the pod has %v", service.Spec.Selector, set.Spec.Template.Labels)
	}
	return commands
}

func TestTheExamplesFollowTheSchemas(t *testing.T) {
	guide, err := os.ReadFile("README.md")
	must(t, err)
	examples := regexp.MustCompile("(?s)```yaml\n(.*?)```").FindAllStringSubmatch(string(guide), -1)
	founder, gateway := examples[0][1], examples[1][1]
	validator := strings.Replace(founder, "components: [../founding]\n", "", 1)
	for want, overlay := range map[string]string{
		"node create;": founder, "node;": validator, "node mark-restored;": strings.Replace(founder, "founding", "restoring", 1), "gateway ": gateway,
	} {
		if got := running(t, build(t, overlay)); len(got) != 1 || !strings.HasPrefix(got[0], "registry.example/tidewater:v0.1.0 "+want) {
			t.Errorf("in place of %q, these would run: %q", want, got)
		}
	}

	text, err := os.ReadFile("budget.yaml")
	must(t, err)
	budget, err := decode(text)
	must(t, err)
	pod := all[*apps.StatefulSet](build(t, validator))[0].Spec.Template
	for _, selector := range []*meta.LabelSelector{budget.(*policy.PodDisruptionBudget).Spec.Selector, pod.Spec.TopologySpreadConstraints[0].LabelSelector} {
		parsed, err := meta.LabelSelectorAsSelector(selector)
		if must(t, err); !parsed.Matches(labels.Merge(pod.Labels, labels.Set{"app.kubernetes.io/instance": "second"})) {
			t.Errorf("%v does not select every validator", parsed)
		}
	}
}

func TestTheSchemasRefuseMistakes(t *testing.T) {
	text, err := os.ReadFile("founding/job.yaml")
	must(t, err)
	for right, wrong := range map[string]string{"batch/v1": "batch/v1beta1", "readOnly:": "readonly:", "backoffLimit: 0": "backoffLimit: none"} {
		if _, err := decode([]byte(strings.Replace(string(text), right, wrong, 1))); err == nil {
			t.Errorf("%q passes", wrong)
		}
	}
}
