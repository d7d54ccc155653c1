# The agent adds this module to every bundle. A policy that requires
# data.tidemark.valid denies once the agent has stopped renewing the bundle.
package tidemark

import rego.v1

default valid := false

valid if time.now_ns() < data.tidemark.bundle.valid_until_ms * 1000000
