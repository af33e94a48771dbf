package main

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/httpapi"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/model"
	"kilntrace/internal/search/index"
)

const completionTimeout = 2 * time.Second

// registerCompletions adds shell completion of flag values to command and its descendants.
func registerCompletions(command *cobra.Command) {
	for name, complete := range map[string]cobra.CompletionFunc{
		"format":    completeWords("text", "json"),
		"kind":      completeWords(index.KindNames[:]...),
		"captures":  cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs),
		"component": completeNames(func(options *httpapi.FilterOptions) []string { return options.Components }),
		"type":      completeNames(func(options *httpapi.FilterOptions) []string { return options.Types }),
		"host":      completeNames(func(options *httpapi.FilterOptions) []string { return options.CapturedHosts }),
	} {
		if _, isRegistered := command.GetFlagCompletionFunc(name); !isRegistered && command.Flag(name) != nil {
			cobra.CheckErr(command.RegisterFlagCompletionFunc(name, complete))
		}
	}
	for _, child := range command.Commands() {
		registerCompletions(child)
	}
}

func completeWords(words ...string) cobra.CompletionFunc {
	return cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)
}

// completeNames completes from the model that --model or --server, earlier on the command line, names.
func completeNames(selectNames func(*httpapi.FilterOptions) []string) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
		options, err := fetchFilterOptions(command)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		names := slices.DeleteFunc(selectNames(options), func(name string) bool { return render.Escape(name) != name })
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

func fetchFilterOptions(command *cobra.Command) (options *httpapi.FilterOptions, err error) {
	getFlag := func(name string) string {
		value, _ := command.Flags().GetString(name) // empty if the command has no such flag
		return value
	}
	if path := getFlag("model"); path != "" {
		loaded, err := model.Load(path)
		if err != nil {
			return nil, err
		}
		return httpapi.ListFilterOptions(loaded), nil
	}
	client, err := (&serverFlags{getFlag("server"), getFlag("credentials")}).newClient()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	err = client.CallJSON(ctx, http.MethodGet, httpapi.SitePath, nil, &options)
	return options, err
}
