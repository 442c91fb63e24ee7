package kernelroute

import (
	"os"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
)

func TestDeletedGuardFileIsWrittenAgain(t *testing.T) {
	options := createHost(t)
	installer := newTestInstaller(t, options, configtest.New(t, 6))
	installer.Reconcile()
	if err := os.Remove(options.GuardFile); err != nil {
		t.Fatal(err)
	}
	if installer.CheckHost(new(Delivery)); len(installer.hostChanges) == 0 {
		t.Error("CheckHost requested no pass")
	}
	installer.Reconcile()
	if guard, err := loadGuard(options.GuardFile); guard == nil {
		t.Errorf("no guard file after a pass (error %v)", err)
	}
}
