// Package naming reads the numbers in the name of a file or an object.
package naming

import (
	"fmt"
	"reflect"
)

// Scan is the inverse of fmt.Sprintf: it reports whether the format gives just that name, and fills the values that it takes for that.
// fmt.Sscanf alone would accept any name that merely begins in that way, and so take the "bac" of "backup" for a number.
func Scan(name, format string, pointers ...any) bool {
	if _, err := fmt.Sscanf(name, format, pointers...); err != nil {
		return false
	}
	values := make([]any, len(pointers))
	for i, pointer := range pointers {
		values[i] = reflect.ValueOf(pointer).Elem().Interface()
	}
	return fmt.Sprintf(format, values...) == name
}
