package apiserver

import (
	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/settings"
)

// Settings lists the settings in effect.
type Settings interface {
	ListSettings() []Setting
}

// Setting is the state of one setting.
type Setting struct {
	settings.Value
	Err error // why the value is not in effect
}

func encodeSettings(source Settings) (messages []*pathmeshv1.Setting) {
	if source == nil {
		return nil
	}
	for _, setting := range source.ListSettings() {
		message := &pathmeshv1.Setting{Name: setting.Name, Value: setting.FormatValue(), Source: setting.Source, MaskedSource: setting.MaskedSource}
		if setting.Err != nil {
			message.Error = setting.Err.Error()
		}
		messages = append(messages, message)
	}
	return messages
}
