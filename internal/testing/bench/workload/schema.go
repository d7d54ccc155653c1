package workload

// PolicySchema is a JSON Schema that constrains every field of the generated JSON policies.
const PolicySchema = `{
  "type": "object",
  "required": ["revision", "rules"],
  "additionalProperties": false,
  "properties": {
    "revision": {"type": "string", "minLength": 8, "maxLength": 8},
    "signature": {"type": "string"},
    "rules": {"type": "array", "items": {"$ref": "#/$defs/rule"}}
  },
  "$defs": {
    "rule": {
      "type": "object",
      "required": ["id", "effect", "principal", "methods", "path", "weight"],
      "additionalProperties": false,
      "properties": {
        "id": {"type": "string", "minLength": 32, "maxLength": 32},
        "effect": {"enum": ["allow", "deny", "audit"]},
        "principal": {"type": "string", "pattern": "^spiffe://"},
        "methods": {"type": "array", "minItems": 1, "items": {"enum": ["GET", "HEAD", "POST", "PUT", "DELETE", "*"]}},
        "path": {"type": "string", "pattern": "^/"},
        "weight": {"type": "integer", "minimum": 0, "maximum": 100}
      }
    }
  }
}`
