package cli

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"
)

// RejectEmpty makes an empty value of the named flags a usage error. It would otherwise switch a filter or a check off,
// as when a shell variable is unset.
func RejectEmpty(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flag := flags.Lookup(name)
		flag.Value = nonEmptyValue{flag.Value}
	}
}

type nonEmptyValue struct{ pflag.Value }

func (v nonEmptyValue) Set(text string) error {
	if strings.TrimSpace(text) == "" {
		return errors.New("the value is empty; omit the flag to do without it")
	}
	return v.Value.Set(text)
}
