package fields

import (
	"reflect"
	"strconv"
	"strings"
)

// GetLevel returns the highest `level` tag on the way to the field at path in the struct type recordType, which may be nil, or 0.
func GetLevel(recordType reflect.Type, path string) int {
	if recordType == nil {
		return 0
	}
	key, rest, _ := strings.Cut(path, ".")
	switch {
	case recordType.Kind() == reflect.Pointer:
		return GetLevel(recordType.Elem(), path)
	case recordType.Kind() == reflect.Slice: // key is the name of an element
		return GetLevel(recordType.Elem(), rest)
	case isRecord(recordType):
		for field := range recordType.Fields() {
			if strings.EqualFold(getTagName(field), key) {
				return max(getTagLevel(field), GetLevel(field.Type, rest))
			}
		}
	}
	return 0
}

// FindHighestLevel returns the name and the `level` tag of the non-zero field of record that has the highest, or level 0.
func FindHighestLevel[T any](record *T) (name string, level int) {
	for field, member := range reflect.ValueOf(record).Elem().Fields() {
		if getTagLevel(field) > level && !member.IsZero() {
			name, level = getTagName(field), getTagLevel(field)
		}
	}
	return name, level
}

func getTagLevel(field reflect.StructField) int {
	tag, hasTag := field.Tag.Lookup("level")
	if !hasTag {
		return 0
	}
	level, err := strconv.Atoi(tag)
	if err != nil {
		panic("level tag of field " + field.Name + ": " + err.Error())
	}
	return level
}
