package apiserver_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

// This test is not parallel: between fork and exec, a child process holds the directory locks
// and sockets of every gateway in this process, so a gateway that restarts then fails to start.
func TestDocumentedCurlAndGrpcurlCommandsOpenFlows(t *testing.T) {
	page, err := os.ReadFile("../../../docs/guide/flow-api.md")
	if err != nil {
		t.Fatal(err)
	}
	examples := regexp.MustCompile("(?s)```sh\n((curl|grpcurl) .*?)```").FindAllStringSubmatch(string(page), -1)
	if len(examples) < 3 {
		t.Fatalf("found %d examples, expected at least 3", len(examples))
	}
	gateway := daemontest.StartMesh(t, 5, paymentPolicy)[2]
	runScript := func(script string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), "sh", "-c", script)
		command.Env = append(os.Environ(), "PATHMESH_SOCKET="+gateway.Settings.APISocket)
		return command.CombinedOutput()
	}
	for _, example := range examples {
		script, program := strings.ReplaceAll(example[1], `"payments"`, `"service-1"`), example[2]
		t.Run(program, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skipf("%s is not installed", program)
			}
			var response pathmeshv1.OpenFlowResponse
			output, err := runScript(script)
			if err != nil || protojson.Unmarshal(output, &response) != nil || response.Flow.GetPolicy() != "payment" ||
				response.Flow.Decision.Path == nil {
				t.Errorf("output %s and error %v, expected a payment flow with a path", output, err)
			}
			if output, _ := runScript(strings.Replace(script, `'{`, `'{"misspelled": 1, `, 1)); !strings.Contains(string(output), "misspelled") {
				t.Errorf("output %s, expected an error that names the unknown field", output)
			}
		})
	}
}
