package cli

import (
	"strings"

	"github.com/spf13/pflag"
)

// trimmedList is a comma-separated flag. pflag keeps the space after a comma.
type trimmedList struct{ pflag.Value }

func (v trimmedList) Set(text string) error {
	items := strings.Split(text, ",")
	for index, item := range items {
		items[index] = strings.TrimSpace(item)
	}
	return v.Value.Set(strings.Join(items, ","))
}
