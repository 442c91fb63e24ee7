package fields

import (
	"reflect"
	"testing"
)

func TestGetLevelFollowsPathsAsApplyDoes(t *testing.T) {
	type element struct {
		Name string `json:"name"`
		Old  int    `json:"old"`
		New  int    `json:"new" level:"3"`
	}
	type record struct {
		Elements []element         `json:"elements"`
		Nested   *element          `json:"nested" level:"2"`
		Labels   map[string]string `json:"labels"`
	}
	for path, expected := range map[string]int{
		"elements.new": 0, "elements.a.old": 0, "elements.a.new": 3, "ELEMENTS.a.New": 3,
		"nested": 2, "nested.old": 2, "nested.new": 3, "labels.new": 0, "unknown.new": 0, "": 0,
	} {
		if level := GetLevel(reflect.TypeFor[record](), path); level != expected {
			t.Errorf("path %q: level %d, expected %d", path, level, expected)
		}
	}
	if name, level := FindHighestLevel(&element{Old: 1}); level != 0 {
		t.Errorf("unset field: %q at level %d, expected level 0", name, level)
	}
	if name, level := FindHighestLevel(&element{New: 1}); name != "new" || level != 3 {
		t.Errorf("set field: %q at level %d, expected \"new\" at level 3", name, level)
	}
}
