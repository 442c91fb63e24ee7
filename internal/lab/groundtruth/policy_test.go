package groundtruth

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
)

func TestEditChangesItsPolicyInAnyLetterCase(t *testing.T) {
	for _, name := range []string{"payment", "PAYMENT"} {
		builder := fixture.NewBuilder(t, "{at: 20s, action: edit, via: east-1, policy: {name: "+name+", sla: {latency: 70ms}}}")
		builder.AddEdit("a", 20, 21, history.EditAcknowledged, 2)
		model, err := NewModel(builder.Build())
		if err != nil {
			t.Fatal(err)
		}
		for seconds, expected := range map[float64]time.Duration{20.9: 80 * time.Millisecond, 21: 70 * time.Millisecond} {
			if current, _ := model.GetPolicy("payment", fixture.At(seconds)); current.SLA.Latency != expected {
				t.Errorf("edit of %q: latency limit %v at %v s, expected %v", name, current.SLA.Latency, seconds, expected)
			}
		}
	}
}
