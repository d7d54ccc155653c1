// Package version identifies the running build.
package version

import "runtime/debug"

// Get returns the module version that the go command stamped into the program:
// a release tag, a pseudo-version that names the commit, or "(devel)".
func Get() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
