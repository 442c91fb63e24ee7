package settings

import (
	"cmp"
	"path/filepath"
	"regexp"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// scalarFieldPattern matches a comment, or a key and its double-quoted, single-quoted or plain value.
var scalarFieldPattern = regexp.MustCompile(`#.*|(\w+)["']?[ \t]*:[ \t]*(?:"([^"\n]*)"|'([^'\n]*)'|([^,{}\[\]#\n]*))`)

// SalvageGuardSettings returns the paths, Forwarder.Enabled and Forwarder.Device of a settings file that Load refuses,
// even for its syntax, and defaults for those that it does not find. They serve only to install the guard.
func SalvageGuardSettings(path string) *Settings {
	data, _ := limitedfile.Read(path, yamlfile.MaxFileSize) // Load has reported the error.
	return salvageText(string(data), filepath.Dir(path))
}

func salvageText(text, baseDirectory string) *Settings {
	values := make(map[string]string)
	for _, match := range scalarFieldPattern.FindAllStringSubmatch(text, -1) {
		values[match[1]] = cmp.Or(values[match[1]], match[2], match[3], strings.Trim(match[4], "\"' \t\r"))
	}
	s := &Settings{Forwarder: Forwarder{Enabled: strings.EqualFold(values["enabled"], "true"), Device: cmp.Or(values["device"], DefaultDevice)}}
	// The paths that the guard needs are set before any is validated.
	_ = s.setPaths(&fileSpec{
		KeyFile: values["key_file"], GenesisFile: values["genesis_file"], DataDirectory: values["data_directory"],
		Forwarder: Forwarder{GuardFile: values["guard_file"]},
	}, baseDirectory)
	return s
}
