# K970: `apply --prune` deletes the keys of a submodule that is not checked out

**Found by** a reader of the code, on bde1430.

**How it showed.** A clone without `--recurse-submodules` has an empty directory for each submodule. `--prune` deleted that directory's keys, unless they were over half of the prefix.

**Cause.** An empty directory was taken for a directory whose files were deleted.

**Fix.** An empty directory that the checkout's `.gitmodules` names is an error.

**Review.** A tester lost the keys in a tree from `git archive`, and after a failed `git submodule update`. Every ancestor's `.gitmodules` now counts, and a directory with only `.git` is empty.

**Test.** `filetree.TestListRefusesASubmoduleThatIsNotCheckedOut`.

**Second fix.** A tester read that an ignored file, such as `.DS_Store`, made the directory count as checked out. The check now disregards ignored files, so it also refuses a submodule that has no others.
