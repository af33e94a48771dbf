package dissect

import "kilntrace/internal/model/wire"

// MaxSettledDoubt is the wire.Event.TypeDoubt up to which a codec seeks no more evidence, and no cause considers another type.
const MaxSettledDoubt = wire.MaxTypeDoubt / 200
