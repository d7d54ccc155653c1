package batch

// MinRunningFormatVersion is the oldest version in which nodes run. A writer converts an older journal to it.
const MinRunningFormatVersion = FormatVersion3
