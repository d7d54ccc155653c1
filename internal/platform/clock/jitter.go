package clock

import (
	"math/rand/v2"
	"time"
)

// AddJitter returns a random duration within half of mean, so that processes do not act in step.
func AddJitter(mean time.Duration) time.Duration { return mean/2 + rand.N(mean) }
