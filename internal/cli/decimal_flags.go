package cli

import (
	"errors"
	"math/big"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimalValue is an integer flag in base 10. pflag takes a leading zero for base 8.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	number, isValid := new(big.Int).SetString(text, 10)
	if !isValid {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(number.String())
}

// requireDecimalFlags wraps every integer flag and comma-separated list of command and of its descendants.
func requireDecimalFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int32", "int64", "uint", "uint32", "uint64":
			flag.Value = decimalValue{flag.Value}
		case "stringSlice":
			flag.Value = trimmedList{flag.Value}
		}
	})
	for _, child := range command.Commands() {
		requireDecimalFlags(child)
	}
}
