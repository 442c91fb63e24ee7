package replica

import (
	"os"
	"testing"

	"pathmesh.example/pathmesh/internal/replication/store"
)

func TestPositionOfThirdReleaseOpensWhole(t *testing.T) {
	file, err := os.ReadFile("../../../cmd/pathmesh/upgrade/testdata/third-release/hub-1/data/" + PositionLogName)
	if err != nil {
		t.Fatal(err)
	}
	storage := store.NewMemory()
	if err := storage.ReplaceFile(PositionLogName, file); err != nil {
		t.Fatal(err)
	}
	if _, last, err := openPositionLog(storage); err != nil || last != (logPosition{term: 3, index: 45}) {
		t.Errorf("position %+v with error %v, expected term 3 and index 45", last, err)
	}
}
