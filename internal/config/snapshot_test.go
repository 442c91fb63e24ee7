package config_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/testing/heaptest"
)

func checkSnapshotRoundTrip(tb testing.TB, original *config.Config) *config.Config {
	tb.Helper()
	decoded, err := config.DecodeSnapshot(original.EncodeSnapshot())
	if err != nil {
		tb.Fatal(err)
	}
	if decoded.Digest() != original.Digest() || !bytes.Equal(decoded.EncodeSnapshot(), original.EncodeSnapshot()) ||
		!reflect.DeepEqual(decoded.Policies.Specs(), original.Policies.Specs()) ||
		!reflect.DeepEqual(slices.Collect(decoded.Sites()), slices.Collect(original.Sites())) ||
		!reflect.DeepEqual(slices.Collect(decoded.Services()), slices.Collect(original.Services())) {
		tb.Fatalf("version %d differs from its decoded snapshot", original.Version)
	}
	return decoded
}

func TestDigestCoversEveryPart(t *testing.T) {
	base := newTestConfig(t)
	operationsByDigest := map[config.Digest]string{base.Digest(): "no edit"}
	for _, operations := range []string{
		"set policy web", "set policy web labels.a=", "set site site-6 relay=true", "set site site-6 uplinks.lte.nat=true",
		"set site site-6 !uplinks.lte.endpoint", "set service edge sites=site-7,site-6", "set operator admin " + unusedKeyField,
		"create carrier dsl network=internet transport=broadband",
	} {
		digest := applyText(t, base, operations).Digest()
		if other, exists := operationsByDigest[digest]; exists {
			t.Errorf("%q and %q give the same digest", operations, other)
		}
		operationsByDigest[digest] = operations
	}
}

func TestDecodeSnapshotRejectsEveryOtherLength(t *testing.T) {
	extended := append(newTestConfig(t).EncodeSnapshot(), 0)
	for length := range len(extended) + 1 {
		if _, err := config.DecodeSnapshot(extended[:length]); (err == nil) != (length == len(extended)-1) {
			t.Errorf("%d bytes of a snapshot of %d: error %v", length, len(extended)-1, err)
		}
	}
}

func TestGenesisFileDetectsDamage(t *testing.T) {
	path, genesis := filepath.Join(t.TempDir(), "genesis.bin"), newTestConfig(t)
	if err := config.WriteGenesisFile(path, genesis); err != nil {
		t.Fatal(err)
	}
	if loaded, err := config.ReadGenesisFile(path); err != nil || loaded.Digest() != genesis.Digest() {
		t.Fatalf("the configuration that was read differs from the one that was written, error %v", err)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, damaged := range [][]byte{bytes.Replace(data, []byte("80ms"), []byte("90ms"), 1), nil} {
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := config.ReadGenesisFile(path); err == nil || !strings.Contains(err.Error(), "checksum mismatch") {
			t.Errorf("damaged file of %d bytes: error %v, expected a checksum mismatch", len(damaged), err)
		}
	}
}

func FuzzDecodeSnapshot(f *testing.F) {
	f.Add(applyText(f, newTestConfig(f), "delete site site-7; delete service service-1; update site site-6 !uplinks.isp").EncodeSnapshot())
	f.Add(applyText(f, newRolloutConfig(f), "update site site-6 uplinks.isp.download_capacity=1Gbit").EncodeSnapshot())
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if decoded, err := config.DecodeSnapshot(snapshot); err == nil {
			checkSnapshotRoundTrip(t, decoded)
		}
	})
}

func BenchmarkConfig(b *testing.B) {
	var creations []string
	for index := range 200 {
		creations = append(creations, fmt.Sprintf("create policy p%d priority=3 match.dst_ports=%[1]d sla.latency=200ms sla.loss=2%% "+
			"cost=latency_ms+%[1]d*latency_stddev_ms+50*loss_percent+200*metered_count", index))
	}
	for _, siteCount := range []int{3000, 30_000} {
		base := applyText(b, configtest.New(b, siteCount), strings.Join(creations, ";"))
		b.Run(fmt.Sprintf("%d_sites/decode", siteCount), func(b *testing.B) { benchmarkDecode(b, base.EncodeSnapshot()) })
		for _, operation := range configtest.ParseOperations(b, "update policy p7 sla.latency=70ms; update site site-9 uplinks.lte.nat=true") {
			edit := configtest.SignEdit(b, base, "id", operation)
			b.Run(fmt.Sprintf("%d_sites/apply_%s_edit", siteCount, operation.Kind), func(b *testing.B) {
				for b.Loop() {
					if _, err := base.Apply(edit); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func benchmarkDecode(b *testing.B, snapshot []byte) {
	var decoded *config.Config
	var err error
	initialHeapSize := heaptest.MeasureLiveSize()
	for b.Loop() {
		if decoded, err = config.DecodeSnapshot(snapshot); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(heaptest.MeasureLiveSize()-initialHeapSize)/1e6, "retained-MB")
	b.ReportMetric(float64(len(snapshot))/1e6, "snapshot-MB")
	runtime.KeepAlive(decoded)
	runtime.KeepAlive(snapshot)
}
