# K1411: after an unknown change of permissions, the CLI advises `admin voters`

**Found by** a tester, with `admin permissions withdraw`. bde1430 has it too.

**Cause.** Every `admin` command but the schema's shared the advice of the changes of the voters.

**Fix.** The changes of permissions and `admin revoke` name `admin permissions show`. `admin upgrade` and `admin resume-ttls` name `status`.

**Test.** `cli.TestUnknownChangeOfPermissionsAdvisesToShowThem`.
