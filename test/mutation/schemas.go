package main

const (
	schemaOrderFile   = "voter/sequencer/schemas.go"
	schemaOrderTest   = "voter/sequencer.TestOutcomeFollowsFromTheSchemasBeforeTheWrite"
	schemaScannerFile = "model/schema/scan.go"
	schemaScannerTest = "model/schema.TestScannerAcceptsExactlyWhatTheLibraryAccepts"
)

func init() { mutations = append(mutations, schemaMutations...) }

// schemaMutations removes each rule that keeps a write from escaping a schema, or from a refusal under another one.
var schemaMutations = []mutation{
	{
		"schema: accept a write that was validated before a schema was set",
		[]edit{{schemaOrderFile, "rejected != nil || schemas.HasNewerSchema(operation.Key, write.SchemaVersion)", "rejected != nil"}},
		schemaOrderTest,
	},
	{
		"schema: refuse a write under a schema that was deleted",
		[]edit{{schemaOrderFile, "(rejected != nil || schemas.HasNewerSchema", "(schemas.HasNewerSchema"}},
		schemaOrderTest,
	},
	{
		"schema: take the schemas from the writer's store",
		[]edit{{schemaOrderFile, "e.schemas.GetSet(e.builder.GetCluster().State)", "e.schemas.GetSet(e.state.saved.GetHead().State)"}},
		schemaOrderTest,
	},
	{
		"schema: allow any increment",
		[]edit{{schemaOrderFile, "isViolation || !applicable.AllowsSum(sums[0])", "applicable == nil"}},
		schemaOrderTest,
	},
	{
		"schema: refuse a kept value for a version that was replaced",
		[]edit{{schemaOrderFile, "err != nil || metadata.Version == version", "err != nil || metadata.Version >= version"}},
		schemaOrderTest,
	},
	{
		"schema: do not validate a kept value",
		[]edit{{"model/schema/transaction.go", "err != nil || !record.Exists()", "true"}},
		schemaOrderTest,
	},
	{
		"schema: let an outdated validation decide the request ID",
		[]edit{{
			"voter/sequencer/order.go",
			"entry = batch.Entry{Origin: entry.Origin, RequestResult: batch.RequestResult{Outcome: batch.OutcomeSchemaChanged, Cursor: entry.Cursor}}",
			"entry.Outcome = batch.OutcomeSchemaChanged",
		}},
		schemaOrderTest,
	},
	{
		"schema: pass an outdated validation on to the client",
		[]edit{{"serving/service/schemas.go", "const maxValidationCount = 32", "const maxValidationCount = 1"}},
		"serving/service.TestWriteFollowsTheSchemaThatPrecedesItInTheOrder",
	},
	{
		"schema: scan past a missing required property",
		[]edit{{schemaScannerFile, "requiredCount == p.requiredCount", "requiredCount >= 0"}},
		schemaScannerTest,
	},
	{
		"schema: ignore a keyword that the scanner lacks",
		[]edit{{"model/schema/plan.go", "isTuple || !hasOnlyFields(s, plannedFields...)", "isTuple || s.Bool != nil"}},
		schemaScannerTest,
	},
}
