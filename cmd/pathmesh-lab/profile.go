package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"

	"github.com/spf13/cobra"
)

// profileFlags name the pprof files of the lab's own process, which in a simulation contains the gateways.
type profileFlags struct {
	cpuProfilePath    string
	memoryProfilePath string
}

func addProfileFlags(command *cobra.Command) *profileFlags {
	flags := &profileFlags{}
	command.Flags().StringVar(&flags.cpuProfilePath, "cpu-profile", "", "write a CPU profile of the lab's process to this `file`")
	command.Flags().StringVar(&flags.memoryProfilePath, "memory-profile", "",
		"write a heap and allocation profile of the lab's process to this `file`")
	return flags
}

// runProfiled calls run and writes the requested profiles.
func (f *profileFlags) runProfiled(run func() error) (err error) {
	if f.memoryProfilePath != "" {
		file, createError := createFile(f.memoryProfilePath)
		if createError != nil {
			return fmt.Errorf("create the memory profile: %w", createError)
		}
		defer func() { err = errors.Join(err, pprof.WriteHeapProfile(file), file.Close()) }()
	}
	if f.cpuProfilePath != "" {
		file, createError := createFile(f.cpuProfilePath)
		if createError != nil {
			return fmt.Errorf("create the CPU profile: %w", createError)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return run()
}

// createFile also creates the file's directory, which may be an output directory that does not exist yet.
func createFile(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	return os.Create(path)
}
