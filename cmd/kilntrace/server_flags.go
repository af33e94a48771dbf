package main

import (
	"os"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
)

// serverFlags are the flags of every command that talks to a collector.
type serverFlags struct {
	address         string
	credentialsPath string
}

func (f *serverFlags) registerFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.address, "server", "",
		"`ADDRESS` (HOST:PORT) of any collector; with a comma-separated list, the next is used when one fails")
	addCredentialsFlag(command, &f.credentialsPath)
}

func (f *serverFlags) newClient() (*api.Client, error) {
	if f.address == "" {
		return nil, input.Errorf("--server is required")
	}
	identity, err := credentials.Load(f.credentialsPath)
	if err != nil {
		return nil, err
	}
	addresses := strings.FieldsFunc(f.address, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })
	return api.NewFailoverClient(addresses, identity)
}

func addCredentialsFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "credentials", os.Getenv("KILNTRACE_CREDENTIALS"),
		"`FILE` from 'kilntrace init'; required outside loopback (environment: KILNTRACE_CREDENTIALS)")
}
