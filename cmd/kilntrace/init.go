package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/model/deployment"
)

func newInitCommand() *cobra.Command {
	var outputDirectory, deploymentPath string
	var request credentials.Request
	command := &cobra.Command{
		Use:   "init --output DIR",
		Short: "Create the credentials of a cluster for mutual TLS",
		Long: `Create a certificate authority and credentials for collectors, an admin, a reader and agents.
Run it again on the same directory to add persons, agents or names; existing credentials stay valid.`,
		Example: `  kilntrace init --output credentials --deployment deployment.yaml --name collector-1.example.net
  kilntrace init --output credentials --reader alice --admin bob`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if deploymentPath != "" {
				site, err := deployment.Load(deploymentPath)
				if err != nil {
					return err
				}
				for index, host := range site.Hosts {
					if host.IsCaptured() && site.FindTap(deployment.HostIndex(index)) == nil {
						request.AgentHosts = append(request.AgentHosts, host.Name)
					}
				}
				request.Taps = map[string][]string{}
				for _, tap := range site.Taps {
					request.Taps[tap.Name] = tap.Hosts
				}
			}
			paths, err := credentials.Initialize(outputDirectory, request)
			for _, path := range paths {
				fmt.Fprintln(command.OutOrStdout(), path)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&outputDirectory, "output", "", "`DIR` for the credentials")
	flags.StringVar(&deploymentPath, "deployment", "", "create agent credentials for each tap and each other captured host of this `FILE`")
	flags.StringSliceVar(&request.AgentHosts, "agent", nil, "create agent credentials for this `HOST` (repeatable)")
	flags.StringArrayVar(&request.Readers, "reader", nil, "create reader credentials for the person with this `NAME` (repeatable)")
	flags.StringArrayVar(&request.Admins, "admin", nil, "create admin credentials for the person with this `NAME` (repeatable)")
	flags.StringSliceVar(&request.ServerNames, "name", nil,
		"DNS `NAME` or IP address at which curl and browsers reach a collector (repeatable)")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}
