package profile

import "testing"

func TestValueOfTheWrongTypeIsNamedByItsKey(t *testing.T) {
	err := decodeJSON([]byte(`{"spans": [{"startTime": 1.5}]}`), new(jaegerTrace))
	expected := "key spans.startTime holds the number 1.5 at byte 28 of the document; expected int64"
	if err == nil || err.Error() != expected {
		t.Errorf("error %v, expected %s", err, expected)
	}
}
