package describe

import (
	"strings"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
)

const expectedRule = `
Front/Get(train=@train)  [static, 10 activations]
  loop up to 2 times; repeats 0% (0 of 9)
    1. call Get(train=@train) to Back after 217µs (217µs)
        on Error: 10% (1 of 10)
          2. reply Error
          return
        on Ok: 90% (9 of 10)
        on timeout at 50ms: 0% (0 of 10)
  choice
    100% (9 of 9)
      3. reply Ok
    0% (0 of 9)
      4. reply Error

`

const expectedPaths = `3 paths never exercised by the profile
  Front/Get/1: repeating call Get
  Front/Get/1: timeout of call Get
  Front/Get/4: the branch to reply Error
`

func TestWriteModel(t *testing.T) {
	m, err := model.Load("../../../model/testdata/site.model")
	if err != nil {
		t.Fatal(err)
	}
	var whole, paths, escaped strings.Builder
	if err := WriteModel(&whole, m, Options{Rules: []string{"front/get/3"}}); err != nil ||
		!strings.HasSuffix(whole.String(), expectedRule+expectedPaths) {
		t.Errorf("got error %v and\n%s", err, &whole)
	}
	if err := WriteModel(&paths, m, Options{UnexercisedOnly: true}); err != nil || paths.String() != expectedPaths {
		t.Errorf("got error %v and\n%s", err, &paths)
	}
	if err := WriteModel(&paths, m, Options{Rules: []string{"Back"}}); !input.IsError(err) {
		t.Errorf("got %v for an unknown rule, expected an input error", err)
	}
	m.Rules[0].Class = "\x1b[2J"
	if err := WriteModel(&escaped, m, Options{}); err != nil || strings.Contains(escaped.String(), "\x1b") {
		t.Errorf("got error %v and a control character in %q", err, &escaped)
	}
}
