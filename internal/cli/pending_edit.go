package cli

import (
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
	"pathmesh.example/pathmesh/internal/sys/durable"
)

// getPendingEditPath returns the file, in the user's XDG state directory, that holds the edit with id.
func getPendingEditPath(id string) (string, error) {
	stateDirectory := os.Getenv("XDG_STATE_HOME")
	if stateDirectory == "" {
		homeDirectory, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		stateDirectory = filepath.Join(homeDirectory, ".local", "state")
	}
	return filepath.Join(stateDirectory, "pathmesh", url.PathEscape(id)+".edit"), nil
}

func savePendingEdit(id string, request *pathmeshv1.SubmitEditRequest) error {
	path, pathErr := getPendingEditPath(id)
	edit, parseErr := config.ParseEdit(request.Payload, request.Signature)
	if err := errors.Join(pathErr, parseErr); err != nil {
		return err
	}
	if err := durable.MakeDirectories(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.ReplaceFile(path, edit.Encode(), 0o600)
}

func loadPendingEdit(id string) (*config.Edit, error) {
	path, err := getPendingEditPath(id)
	if err != nil {
		return nil, err
	}
	encoded, err := limitedfile.Read(path, config.MaxEditSize)
	if err != nil {
		return nil, err
	}
	return config.DecodeEdit(encoded)
}

func deletePendingEdit(id string) error {
	path, err := getPendingEditPath(id)
	if err == nil {
		err = os.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
