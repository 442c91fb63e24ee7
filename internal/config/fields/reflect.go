package fields

import (
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

const (
	// nameField is the Go field that identifies a struct. It is not itself a Field.
	nameField = "Name"
	// emptyStruct is the value of a nested struct that is present and has no fields.
	emptyStruct = "{}"
)

// Flatten returns the non-zero fields of the struct source in declaration order.
func Flatten[T any](source T) []Field { return appendMembers(nil, "", reflect.ValueOf(source)) }

func appendMembers(list []Field, prefix string, value reflect.Value) []Field {
	for field, member := range value.Fields() {
		if field.Name != nameField && !member.IsZero() {
			list = appendValue(list, prefix+getTagName(field), reflect.Indirect(member))
		}
	}
	return list
}

func appendValue(list []Field, path string, value reflect.Value) []Field {
	switch {
	case isRecord(value.Type()) && value.IsZero():
		return append(list, Field{Path: path, Value: emptyStruct})
	case isRecord(value.Type()):
		return appendMembers(list, path+".", value)
	case value.Kind() == reflect.Map:
		for _, key := range listSortedKeys(value) {
			list = appendValue(list, path+"."+key.String(), value.MapIndex(key))
		}
		return list
	case value.Kind() == reflect.Slice && isRecord(value.Type().Elem()):
		for _, element := range value.Seq2() {
			list = appendMembers(list, path+"."+element.FieldByName(nameField).String()+".", element)
		}
		return list
	case value.Kind() == reflect.Slice:
		var elements []string
		for _, element := range value.Seq2() {
			elements = append(elements, fmt.Sprint(element))
		}
		return append(list, Field{Path: path, Value: strings.Join(elements, ",")})
	}
	return append(list, Field{Path: path, Value: fmt.Sprint(value)})
}

// Apply makes changes to the struct target in order. It modifies in place the
// maps and nested structs that target references. An error is a *yamlfile.FieldError.
func Apply[T any](target *T, changes []Field) error {
	for _, change := range changes {
		if change.Path == "" || strings.HasSuffix(change.Path, ".") {
			return yamlfile.Errorf(change.Path, "field name is empty or ends with a dot")
		}
		if err := applyChange(reflect.ValueOf(target).Elem(), change.Path, change); err != nil {
			return yamlfile.PrefixPath(change.Path, err)
		}
	}
	return nil
}

// applyChange applies change to the field at subpath of target, or to target if subpath is empty.
func applyChange(target reflect.Value, subpath string, change Field) error {
	switch kind := target.Kind(); {
	case subpath == "" && change.Absent:
		target.SetZero()
		return nil
	case kind == reflect.Pointer && isRecord(target.Type().Elem()):
		return applyToOptionalRecord(target, subpath, change)
	case isRecord(target.Type()):
		return applyToRecord(target, subpath, change)
	case kind == reflect.Map:
		return applyToMap(target, subpath, change)
	case kind == reflect.Slice && isRecord(target.Type().Elem()):
		return applyToElement(target, subpath, change)
	case subpath != "":
		return errors.New("unknown field")
	case strings.TrimSpace(change.Value) == "":
		return errors.New("value is empty; unset the field to remove it")
	case kind == reflect.Slice:
		return parseList(change.Value, target)
	case kind == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
	}
	return yamlfile.ParseScalar(change.Value, reflect.Indirect(target))
}

// applyToOptionalRecord creates the struct on demand, and removes it with its last field.
func applyToOptionalRecord(target reflect.Value, subpath string, change Field) error {
	wasEmpty := !target.IsNil() && target.Elem().IsZero()
	if target.IsNil() {
		target.Set(reflect.New(target.Type().Elem()))
	}
	if subpath == "" && change.Value == emptyStruct {
		return nil
	}
	err := applyToRecord(target.Elem(), subpath, change)
	if target.Elem().IsZero() && !wasEmpty {
		target.SetZero()
	}
	return err
}

func applyToRecord(target reflect.Value, subpath string, change Field) error {
	key, rest, _ := strings.Cut(subpath, ".")
	var validKeys []string
	for field, member := range target.Fields() {
		if field.Name == nameField {
			continue
		}
		if strings.EqualFold(getTagName(field), key) {
			return applyChange(member, rest, change)
		}
		validKeys = append(validKeys, getTagName(field))
	}
	return fmt.Errorf("unknown field %q, expected one of: %s", key, strings.Join(validKeys, ", "))
}

func listSortedKeys(entries reflect.Value) []reflect.Value {
	return slices.SortedFunc(entries.Seq(), func(a, b reflect.Value) int { return strings.Compare(a.String(), b.String()) })
}

// applyToMap changes one entry of a map with string keys. A map of strings holds free text, whose
// keys are case-sensitive. The keys of any other map are names, which are not.
func applyToMap(target reflect.Value, keyText string, change Field) error {
	if keyText == "" {
		return fmt.Errorf("key is missing, expected %s.KEY=VALUE", change.Path)
	}
	element, subpath := reflect.New(target.Type().Elem()).Elem(), ""
	if isRecord(element.Type()) {
		keyText, subpath, _ = strings.Cut(keyText, ".")
	}
	key := reflect.ValueOf(keyText)
	if element.Kind() != reflect.String {
		keys := listSortedKeys(target)
		if index := slices.IndexFunc(keys, func(other reflect.Value) bool { return strings.EqualFold(other.String(), keyText) }); index >= 0 {
			key = keys[index]
		}
	}
	var err error
	switch {
	case isRecord(element.Type()):
		element, err = applyToMapRecord(target.MapIndex(key), element.Type(), subpath, change)
	case change.Absent:
		element = reflect.Value{}
	default:
		err = yamlfile.ParseScalar(change.Value, element)
	}
	if err != nil {
		return err
	}
	if target.IsNil() && element.IsValid() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	target.SetMapIndex(key, element)
	return nil
}

// applyToMapRecord returns a struct in a map after change. Like an optional one, it is created on demand and removed with its last field.
// An invalid value, for current and the result, stands for an absent struct.
func applyToMapRecord(current reflect.Value, recordType reflect.Type, subpath string, change Field) (reflect.Value, error) {
	pointer := reflect.New(reflect.PointerTo(recordType)).Elem()
	if current.IsValid() {
		pointer.Set(reflect.New(recordType))
		pointer.Elem().Set(current)
	}
	err := applyChange(pointer, subpath, change)
	return pointer.Elem(), err
}

// applyToElement changes the element that subpath names, and appends it first if it does not exist.
func applyToElement(target reflect.Value, subpath string, change Field) error {
	name, rest, _ := strings.Cut(subpath, ".")
	index := 0
	for index < target.Len() && !strings.EqualFold(target.Index(index).FieldByName(nameField).String(), name) {
		index++
	}
	switch exists := index < target.Len(); {
	case change.Absent && !exists:
		return fmt.Errorf("%q does not exist", name)
	case change.Absent && rest == "":
		target.Set(reflect.AppendSlice(target.Slice(0, index), target.Slice(index+1, target.Len())))
		return nil
	case !exists:
		target.Set(reflect.Append(target, reflect.Zero(target.Type().Elem())))
		target.Index(index).FieldByName(nameField).SetString(name)
	}
	return applyToRecord(target.Index(index), rest, change)
}

// SplitList returns the elements of "a,b" or "[a, b]", with their white space.
func SplitList(text string) []string {
	if strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") {
		text = text[1 : len(text)-1]
	}
	return strings.Split(text, ",")
}

func parseList(text string, target reflect.Value) error {
	elements := SplitList(text)
	target.Set(reflect.MakeSlice(target.Type(), len(elements), len(elements)))
	for index, element := range elements {
		if err := yamlfile.ParseScalar(strings.TrimSpace(element), target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

// isRecord reports whether valueType is a struct of fields, as opposed to a value with a text form.
func isRecord(valueType reflect.Type) bool {
	return valueType.Kind() == reflect.Struct && !valueType.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

func getTagName(field reflect.StructField) string {
	name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
	return name
}
