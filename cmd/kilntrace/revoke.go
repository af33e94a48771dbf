package main

import (
	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/frontend/render/statustext"
)

func newRevokeCommand() *cobra.Command {
	var request api.RevocationRequest
	command := &cobra.Command{
		Use:   "revoke (FILE | --serial NUMBER) --server ADDRESS",
		Short: "Make every collector refuse the certificate of a reader, an admin or an agent",
		Long: `Revoke the certificate in a .pem file, or the one with a serial number that 'kilntrace audit --format json' shows.
This cannot be undone. To give its holder a new certificate, delete the file and run 'kilntrace init' again.`,
		Example: `  kilntrace revoke credentials/readers/alice.pem --note "lost laptop" --server 127.0.0.1:7400 --credentials credentials/admin.pem`,
		Args:    cobra.MaximumNArgs(1),
	}
	command.Flags().StringVar(&request.Serial, "serial", "", "serial `NUMBER` of the certificate, in hexadecimal")
	command.Flags().StringVar(&request.Note, "note", "", "`TEXT` that says why the certificate is revoked")
	setClientAction(command, func(client *api.Client, args []string) (err error) {
		if (len(args) == 0) == (request.Serial == "") {
			return input.Errorf("give either the FILE of a certificate or --serial")
		}
		if len(args) > 0 {
			if request.Certificate, err = credentials.ReadCertificate(args[0]); err != nil {
				return err
			}
		}
		revocation, err := client.RevokeCertificate(command.Context(), request)
		if err != nil {
			return err
		}
		return statustext.WriteRevocations(command.OutOrStdout(), []api.Revocation{revocation})
	})
	list := &cobra.Command{Use: "list --server ADDRESS", Short: "List the revoked certificates", Args: cobra.NoArgs}
	setReportAction(list, (*api.Client).ListRevocations, statustext.WriteRevocations)
	command.AddCommand(list)
	return command
}
