package config

// LogDirectoryName is the subdirectory of a data directory that holds the log. Only a voter has it.
const LogDirectoryName = "wal"
