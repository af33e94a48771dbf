package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2/maybe"
	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/frontend/draft"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/packets/capture"
)

type modelDraftOptions struct {
	capturesPath, protocolPath, outputDirectory string
	profilePaths                                []string
	proto                                       draft.ProtoSources
	force                                       bool
}

func newModelDraftCommand() *cobra.Command {
	var options modelDraftOptions
	command := &cobra.Command{
		Use:   "draft --captures DIR --profile FILE... [--proto FILE... | --protocol FILE] --output DIR",
		Short: "Draft deployment.yaml and protocol.yaml from captures and a profile",
		RunE: func(command *cobra.Command, args []string) error {
			for _, path := range args { // a shell pattern after a flag expands to further arguments
				if strings.EqualFold(filepath.Ext(path), ".proto") {
					options.proto.Files = append(options.proto.Files, path)
				} else {
					options.profilePaths = append(options.profilePaths, path)
				}
			}
			options.proto.OutputDirectory = cmp.Or(options.outputDirectory, ".")
			return options.writeDraft(command)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.capturesPath, "captures", "", "`DIR` with one capture file, or one subdirectory of rotated files, per host")
	flags.StringArrayVar(&options.profilePaths, "profile", nil, "profile `FILE` or directory, as for 'model build'; repeatable")
	flags.StringVar(&options.protocolPath, "protocol", "", "protocol description `FILE`; without it, one is drafted for HTTP/1 and gRPC")
	flags.StringArrayVar(&options.proto.Files, "proto", nil, "`FILE` (.proto) with the services of the gRPC ports; repeatable")
	flags.StringArrayVar(&options.proto.ImportPaths, "import-path", nil, "`DIR` in which to find the imports of those files; repeatable")
	flags.StringVar(&options.outputDirectory, "output", "", "`DIR` in which to write the drafts")
	flags.BoolVar(&options.force, "force", false, "replace existing files")
	for _, name := range []string{"captures", "profile", "output"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.MarkFlagsMutuallyExclusive("proto", "protocol")
	command.MarkFlagsMutuallyExclusive("import-path", "protocol")
	return command
}

func (o *modelDraftOptions) writeDraft(command *cobra.Command) (err error) {
	paths := []string{filepath.Join(o.outputDirectory, "deployment.yaml")}
	var description *protocol.Description
	if o.protocolPath == "" {
		paths = append(paths, filepath.Join(o.outputDirectory, "protocol.yaml"))
	} else if description, err = protocol.Load(o.protocolPath); err != nil {
		return err
	}
	for _, path := range paths {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) && !o.force {
			return input.Errorf("%s exists; pass --force to replace it", path)
		}
	}
	captures, err := capture.OpenDirectory(o.capturesPath)
	if err != nil {
		return err
	}
	defer captures.Close()
	drafted, err := draft.Build(command.Context(), captures, o.profilePaths, description, o.proto)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(o.outputDirectory, 0o755); err != nil {
		return input.Errorf("--output: %w", err)
	}
	for index, text := range []string{drafted.Deployment, drafted.Protocol}[:len(paths)] {
		if err := maybe.WriteFile(paths[index], []byte(text), 0o644); err != nil {
			return input.Errorf("--output: %w", err)
		}
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", o.outputDirectory, drafted.Summary)
	return err
}
