package timespec

import "testing"

// FuzzParseDuration checks that an accepted duration is in range, and that its Go spelling gives it again.
func FuzzParseDuration(f *testing.F) {
	for _, seed := range []string{"15m", "1d12h", "2 min", "9999d", "1d-5h", "1.5H", "0"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		duration, err := ParseDuration(text)
		if err != nil {
			return
		}
		if again, err := ParseDuration(duration.String()); err != nil || again != duration || duration <= 0 || duration > maxDuration {
			t.Errorf("%q gives %v, which gives %v with error %v", text, duration, again, err)
		}
	})
}
