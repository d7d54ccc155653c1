package peerpb

// MaxTraceParentCount bounds ForwardRequest.TraceParents. The further writes of a message get no spans on the writer.
const MaxTraceParentCount = 256
