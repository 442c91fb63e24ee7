package budget

import (
	"os"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestUsageOfThirdReleaseOpensWhole(t *testing.T) {
	file, err := os.ReadFile("../../../cmd/pathmesh/upgrade/testdata/third-release/client/data/metered-usage.json")
	if err != nil {
		t.Fatal(err)
	}
	const now, downtime, storedDayAge = mesh.Time(24 * time.Hour), time.Hour, 63550083708 * time.Nanosecond
	storedDate := time.Date(2027, 1, 10, 21, 8, 56, 655412554, time.UTC)
	stored := openLedger(now, Options{Storage: &fixture{file: file}, StartDate: storedDate.Add(downtime)}).stored
	if expected := (usage{dayStartTime: now.Add(-storedDayAge - downtime), spentBytes: [mesh.MaxUplinks]int64{1: 10414}}); stored != expected {
		t.Errorf("usage %+v, expected %+v", stored, expected)
	}
}
