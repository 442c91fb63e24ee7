package report

import (
	"flag"
	"path/filepath"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
)

var runDirectory = flag.String("run-directory", "", "the output `directory` of the run that BenchmarkStoredRun analyzes")

func BenchmarkStoredRun(b *testing.B) {
	if *runDirectory == "" {
		b.Skip("no -run-directory was given")
	}
	historyDirectory := filepath.Join(*runDirectory, historyDirectoryName)
	h, err := history.Read(historyDirectory)
	if err != nil {
		b.Fatal(err)
	}
	runStep := func(name string, step func() error) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := step(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	runStep("Build", func() error { _, err := Build(h); return err })
	runStep("Write", func() error { return h.Write(b.TempDir()) })
	runStep("Read", func() error { _, err := history.Read(historyDirectory); return err })
}
