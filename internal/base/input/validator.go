package input

import "fmt"

// Validator keeps the first violation found in a decoded document. The zero value is ready for use.
type Validator struct {
	yamlPath string
	message  string
}

// Require records a violation at yamlPath, such as "$.hosts[2].name", unless condition holds.
// It returns condition.
func (v *Validator) Require(condition bool, yamlPath, format string, args ...any) bool {
	if !condition && v.message == "" {
		v.yamlPath = yamlPath
		v.message = fmt.Sprintf(format, args...)
	}
	return condition
}

// Err returns the violation with its YAML path, or nil.
func (v *Validator) Err() error {
	if v.message == "" {
		return nil
	}
	return Errorf("%s: %s", v.yamlPath, v.message)
}

// LocateErr returns the violation with its line in text, the content of the file at path, or nil.
func (v *Validator) LocateErr(path string, text []byte) error {
	if v.message == "" {
		return nil
	}
	return Errorf("%s:%d: %s", path, Locate(text, v.yamlPath), v.message)
}
