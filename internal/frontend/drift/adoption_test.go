package drift_test

import (
	"slices"
	"strings"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/frontend/drift"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

func TestAdoptedFieldsMakeMessagesMoreCertain(t *testing.T) {
	t.Parallel()
	directory := writeWorkload(t)
	adoption, err := drift.AdoptFields(listInputFiles(directory), model.Parameters{}, func(candidate *model.Model) (*drift.Report, error) {
		return checkModel(t, directory, candidate), nil
	})
	testutil.NoError(t, err)
	if adoption.AdoptedCount != 1 || adoption.After.UncertainCount >= adoption.Before.UncertainCount || len(adoption.After.Proposals) > 0 {
		t.Fatalf("%d adopted values leave %d of %d uncertain messages and the proposals %v, expected one value, fewer messages and no proposal",
			adoption.AdoptedCount, adoption.After.UncertainCount, adoption.Before.UncertainCount, adoption.After.Proposals)
	}
	var summary strings.Builder
	testutil.NoError(t, adoption.WriteSummary(&summary))
	for _, location := range adoption.Trials[0].Locations {
		index, _ := adoption.Model.FindType(location.Type)
		if !slices.ContainsFunc(adoption.Model.Types[index].Fields, func(field wire.Field) bool { return field.Name == "route" }) ||
			!strings.Contains(summary.String(), location.Type) {
			t.Errorf("the model or the summary lacks the field route of %s:\n%s", location.Type, &summary)
		}
	}
}
