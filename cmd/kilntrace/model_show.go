package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/frontend/render/describe"
	"kilntrace/internal/model"
)

func newModelShowCommand() *cobra.Command {
	var server serverFlags
	var options describe.Options
	command := &cobra.Command{
		Use:   "show (MODEL | [VERSION] --server ADDRESS)",
		Short: "Print a model's rules, and the paths that its profile never exercised",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			shown, err := readModel(command.Context(), &server, append(args, "")[0])
			if err != nil {
				return err
			}
			return describe.WriteModel(command.OutOrStdout(), shown, options)
		},
	}
	server.registerFlags(command)
	command.Flags().StringArrayVar(&options.Rules, "rule", nil, "print only the rules of this class, trigger or Class/Trigger; repeatable")
	command.Flags().BoolVar(&options.UnexercisedOnly, "unexercised", false, "print only the paths that the profile never exercised")
	return command
}

// readModel loads the file name, or with --server fetches the version name (by default the latest).
func readModel(ctx context.Context, server *serverFlags, name string) (*model.Model, error) {
	if server.address == "" && name == "" {
		return nil, input.Errorf("expected a model file or --server")
	} else if server.address == "" {
		return model.Load(name)
	}
	client, err := server.newClient()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	if name == "" {
		published, err := client.ListModels(ctx)
		if err != nil || len(published) == 0 {
			return nil, cmp.Or(err, input.Errorf("%s has no published model", server.address))
		}
		name = published[len(published)-1].Version
	}
	data, err := client.FetchModel(ctx, name)
	if err != nil {
		return nil, err
	}
	return model.Parse(data)
}
