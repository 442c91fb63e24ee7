package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

func TestGatewaysSkipVersionsUnderManyEditsAndEndOnTheLast(t *testing.T) {
	t.Parallel()
	const editCount, editInterval, maxAppliedCount = 300, 10 * time.Millisecond, 60
	network := gatewaytest.NewMesh(t, configtest.New(t, 8, policy.Spec{Name: "voice"}))
	network.RunFor(10 * time.Second)
	operator := network.Nodes[7]
	for index := range editCount {
		operation := configtest.NewOperation(t, config.ActionUpdate, config.KindPolicy, "voice", fmt.Sprintf("labels.edit=n%d", index))
		edit := configtest.SignEdit(t, operator.Config(), config.EditID(fmt.Sprint("edit-", index)), operation)
		operator.ConfigPlane().SubmitEdit(network.Now, edit, func(mesh.Time, replication.EditResult) {})
		network.RunFor(editInterval)
	}
	network.RunFor(time.Second)
	for _, node := range network.Nodes {
		appliedCount := 0
		for _, event := range node.Events {
			if event.Kind == gateway.EventVersionApplied {
				appliedCount++
			}
		}
		if version := node.Config().Version; version != 1+editCount || appliedCount > maxAppliedCount {
			t.Errorf("%s applied %d versions and has version %d, expected at most %d and version %d",
				node.Site.Name, appliedCount, version, maxAppliedCount, 1+editCount)
		}
	}
}
