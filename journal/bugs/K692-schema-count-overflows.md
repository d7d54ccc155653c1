# K692: a count of 2^63 or more in a schema overflows

**Found by** an independent model tester.

**How it showed.** `{"maxItems": 18446744073709551616}` refused `[1]` with "got 1, want 0". `{"minLength": 18446744073709551615}` accepted `"a"`.

**Cause.** The library keeps the low 64 bits of such a keyword's number.

**Fix.** `admin schema set` refuses the schema, and names the keyword. The check goes by a member's name, so it also refuses such a member within a `const` or an example.

**Test.** `schema.TestInvalidSchemaIsRefused`.
