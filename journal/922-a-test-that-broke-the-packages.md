# 922. O36: an expected failure in the Rust SDK broke `make dist`

**How it showed.** In a clean clone, `make dist` stopped at the Rust SDK's package: "no matching package named `epochal-known-bug` found". `make test` builds no packages, and had passed.

**Cause.** The test of [S54](894-a-long-misled-program-undoes-a-renewal.md) took that crate from the workspace's table. A release gives everything in the table a version, so Cargo kept it in the package, and looked for it in the registry.

**Fix.** The SDK names it by its path alone. Cargo leaves such a dependency of tests out of a package.

**Test.** `the_sdks_crates_take_no_unpackaged_sibling_from_the_workspace`, in `testing/tidy`, fails without the fix.

**Cost.** None.
