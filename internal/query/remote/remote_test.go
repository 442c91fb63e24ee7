package remote

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
)

func TestGetAccess(t *testing.T) {
	for procedure, expected := range map[string]Access{
		pathmeshv1connect.StatusServiceGetHistoryProcedure:         AccessRead,
		pathmeshv1connect.ConfigServiceLookUpEditProcedure:         AccessRead,
		pathmeshv1connect.StatusServiceSetServiceDrainedProcedure:  AccessWrite,
		pathmeshv1connect.ConfigServiceVouchForReplicaProcedure:    AccessLocal,
		pathmeshv1connect.ConfigServiceRestoreReplicasProcedure:    AccessLocal,
		pathmeshv1connect.ConfigServiceAcceptLocalVersionProcedure: AccessLocal,
		pathmeshv1connect.FlowServiceCloseFlowProcedure:            AccessLocal,
		pathmeshv1connect.RemoteServiceCallGatewayProcedure:        AccessLocal,
		"/pathmesh.v1.ConfigService/GetX/../VouchForReplica":       AccessLocal,
		"/pathmesh.v1.StatusService/GetStatus\n":                   AccessLocal,
		"/pathmesh.v1.StatusService/Listen":                        AccessLocal,
	} {
		if access := GetAccess(procedure); access != expected {
			t.Errorf("%q: access %d, expected %d", procedure, access, expected)
		}
	}
}

// A remote call cannot stream, so a streaming method must not have the name of a read method.
func TestEveryRemoteMethodIsUnary(t *testing.T) {
	remoteCount := 0
	for file := range func(yield func(protoreflect.FileDescriptor) bool) {
		protoregistry.GlobalFiles.RangeFilesByPackage("pathmesh.v1", yield)
	} {
		for serviceIndex := range file.Services().Len() {
			service := file.Services().Get(serviceIndex)
			for index := range service.Methods().Len() {
				method := service.Methods().Get(index)
				if GetAccess(fmt.Sprintf("/%s/%s", service.FullName(), method.Name())) == AccessLocal {
					continue
				}
				remoteCount++
				if method.IsStreamingClient() || method.IsStreamingServer() {
					t.Errorf("%s streams, but may be called remotely", method.FullName())
				}
			}
		}
	}
	if remoteCount == 0 {
		t.Error("the API has no remote method")
	}
}
