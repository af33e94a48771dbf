package infer

import (
	"os"
	"strconv"
)

func tune(name string, value float64) float64 {
	if parsed, err := strconv.ParseFloat(os.Getenv("KT_"+name), 64); err == nil {
		return parsed
	}
	return value
}
